# Concurrent submissions of short scripts exhausted every coordinator

Found by models that did not write the code (xcore-3, ystore-2, ystore-5), around [an earlier fix](queued-text-exhausts-heap.md).

**Symptom.** 96 scripts of 62 KB, each with 9 million characters as jobs, ended coordinators with 512 MB of heap.

**Cause.** The limit counted only logged runs, and none that were being split or proposed.

**Fix.** Splitting a script yields the length of each job without keeping its text. Every submission reserves that length before it
builds the text, until it is applied. Those on one coordinator share a quarter of the limit, and a larger one runs alone. A query
builds one statement at a time.

**Tried.** Estimating the length from the number of semicolons missed multi-inserts, and queries reserved nothing.

**Test.** The three `CoordinatorLimitsTest.concurrent...` tests.

**Cost.** Large submissions to one coordinator take turns.
