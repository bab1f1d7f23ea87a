# A new query parameter shifted the arguments of generated clients

**Found by** CI (`tests/openapi/run.sh`).

**Symptom.** The program that calls a client generated from `/openapi.json` no longer compiled.

**Cause.** Generators turn query parameters into positional arguments, in the order of the schema. The statement's
`credits` was added before `limit` and `cursor`, and the test's call was not updated.

**Fix.** `credits` is the last parameter, so earlier arguments keep their positions. The test passes it, with both values.

**Cost.** A Rust program that regenerates its client adds one argument. Clients that were generated earlier work unchanged.

**Test.** `tests/openapi/generated_client.rs`.
