# `pay --draft` sent money beside `--expiry-slot`, and other flags were ignored

**Found by** a tester (a model). With `--expiry-slot`, `pay --draft` paid and `--genesis` was not read. `pay --uri --expiry-slot` paid at each
repetition if the URI had no reference.

**Cause.** clap waives a `requires` whose target conflicts with a present flag. The code then selected a path by a few flags, and did not read the others.

**Fix.** `select_mode` destructures all arguments once into a mode, and refuses each flag that this mode does not use. These rules have left clap.
More `conflicts_with` would have closed the three known cases only. Listing each mode showed further ones: `--timeout-s` and `--wait` beside `--draft` or
`--dry-run`, `--valid-hours` and `--signer` beside `--dry-run`, and `--timeout-s` beside `--expiry-slot` without a wait.

**Cost.** Those command lines now exit with 2. So do several keys without `--from`, and a URI without any amount, which exited with 1.

**Test.** `flag_pairs.rs` adds each pair of the flags in `--help` to 14 commands, and looks for each flag's effect in the requests, the draft and
the output. It fails for a flag that it does not know.
