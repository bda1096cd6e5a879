# Names in finished jobs exhausted every coordinator

Found by a model that did not write the code (xcore-4), around [an earlier fix](retained-parameters.md).

**Symptom.** 47 runs with a job name of 4 MB ended coordinators with 512 MB of heap.

**Cause.** A finished job kept its name, its target and all its inputs, at any length.

**Fix.** A submission with a job or table name above 1,024 characters is refused, and a finished job keeps 8 KB of its inputs.

**Test.** `CoordinatorLimitsTest.longNameOfAJobIsRefused` and `ClusterStateTest.finishedJobKeepsOnlyItsFirstInputs`.

**Cost.** The report of a finished job with more than about 130 inputs omits the later dependencies.
