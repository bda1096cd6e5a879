# Workers on one file system each counted all of its free space

Found by reading, in a review of the journal (K52).

**Symptom.** A suspended job's wait reason overstated the free space, and the job could resume too early.

**Cause.** `DiskPressurePolicy` summed the workers' reports.

**Fix.** It counts each device of a host once.

**Test.** `DiskPressurePolicyTest.fileSystemThatWorkersShareCountsOnce`.

**Cost.** None.
