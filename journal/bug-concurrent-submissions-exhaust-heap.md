# Concurrent submissions of short scripts exhausted every coordinator

Found by a model that did not write the code (xcore-3), around [an earlier fix](bug-queued-text-exhausts-heap.md).

**Symptom.** 96 scripts of 62 KB, each with 9 million characters as jobs, ended coordinators with 512 MB of heap.

**Cause.** The limit counted only logged runs, and none that were being split or proposed.

**Fix.** A submission reserves an upper bound of its jobs' text, from before the split until it is applied. Those on one coordinator
share a quarter of the limit, and a larger one runs alone.

**Test.** `CoordinatorLimitsTest.concurrentSubmissionsOfShortScriptsWithLongJobsKeepTheLimit`.

**Cost.** Large submissions to one coordinator take turns.
