# Header reads bypassed the queue of their client

**Found by:** the API tester (a model).

**Symptom:** Beside one client's header reads, another's old block took 2 s. It is now 20 ms.

**Cause:** `read_header` entered the shared queue directly.

**Fix:** It takes its client's permit first.

**Cost:** One client has two header or old-block reads at a time.

**Test:** `slow_disk::a_backlog_of_header_reads_does_not_precede_another_client_s_read`.
