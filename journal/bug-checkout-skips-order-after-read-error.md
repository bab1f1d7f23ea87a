# After one failed read of an order, `checkout.ts` never released it

**Found by** a tester (a model), with one EIO. The shop logged "no order has its reference", and its cursor passed the block.

**Cause.** `existsSync` is false for every error. The same call could make a shop or a webhook start as new, and overwrite its state.

**Fix.** Both read the file. It is absent only after ENOENT in a directory that exists; anything else ends the process before the cursor moves.

**Cost.** A shop without an `orders` directory exits at its first payment.

**Test.** `the checkout passes no payment whose order it cannot read`.
