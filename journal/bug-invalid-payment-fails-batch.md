# One invalid payment failed the concurrent calls of the TypeScript client

**Found by.** The third client review (a model).

**Symptom.** Beside a payment with a `bigint` amount or a long extra field, nine valid ones expired, or got
`malformed`.

**Cause.** The callers' objects were serialized together, and each call got the error of the whole request.

**Fix.** Each call copies the six fields of its payment, and fails alone unless they are short and need no
escapes. The Rust client's types already ensure that.

**Cost.** Six matches of a regular expression for each submission; not measured.

**Test.** "an invalid payment does not fail the others of its request".
