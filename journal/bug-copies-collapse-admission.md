# Sending each payment to several nodes collapsed admission

**Found by** the pool review (a model): at 3,000 tx/s with four copies, 9,373 of 168,000 payments were refused for 4 slots beside blocks 5% full.

**Cause.** Copies counted as backlog, and as payments that a block had omitted, which lowered the block size of admission.

**Fix.** The backlog, omissions and block selection count distinct ids. Copies and unproposable payments can be the same ones, so only one of the two is subtracted. Memory still counts copies.

**Cost.** One more index look-up for each stored payment.

**Test.** `copies_at_every_node_use_neither_backlog_nor_block_space`.
