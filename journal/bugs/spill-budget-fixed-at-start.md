# A worker that started on a full disk could never spill

Found by a model that did not write the code (memory-9).

**Symptom.** After space was freed, jobs that spill were still retried for ever.

**Cause.** `SpillFile` computed its budget once.

**Fix.** A failed allocation computes it again, from the free space and the bytes in use.

**Test.** `SpillFileTest.budgetGrowsWhenSpaceIsFreed`.

**Cost.** Two system calls per failed allocation.
