# The disk alert ignored a linked volume

**Found by** a tester (a model): with `blocks/` and `staged/` on another volume, that one filled without an alert.

**Cause.** The metrics described only the file system of `data_dir` itself.

**Fix.** They describe each further file system of its subdirectories and of `audit_log`, with the label `volume`. The series of `data_dir` is unchanged.

**Cost.** About 25 system calls for each scrape. `reserved-space` is still only on the volume of `data_dir`.

**Test.** `each_linked_file_system_is_listed_once`.
