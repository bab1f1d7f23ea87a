# `writeLane` paid a draft's rows, and confirmed the caller's

**Found by** a tester (a model): a row was corrected after the signing. TypeScript paid the old recipient, and resolved.

**Cause.** The writer trusted its signer to sign the offered operations, and TypeScript's draft matched them only by count. The shared cases then
showed the same kind in Rust, whose draft compared the operations but not the lane: a draft of another name paid, and the call succeeded.

**Fix.** Each writer checks the lane position and the operations of every transaction that its signer returns, before it sends it. That covers a user's own signer too.

**Cost.** TypeScript hashes each operation once more.

**Test.** `a draft does not pay in place of other rows` and `a draft does not pay in another lane`, in `clients/lane-writer-cases.json`.
