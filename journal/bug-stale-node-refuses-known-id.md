# Open: a stale node refuses an id that it has acknowledged

**Found by** the check of the clients' record (a model): 7 times in two runs of commit e07008f.

**Cause.** The submission route answers `no_finality` before it asks the pool, as it did at 51dd9d3. Every such payment was finalized. The documents say that the pool never refuses a known id, and that a stale node refuses only new submissions.

**Test.** None yet.
