# Large plans were admitted, and then failed with an internal error

Found by a model that did not write the code (memory-11).

**Symptom.** A plan of 170 windows, or a `VALUES` of 150,000 rows, failed on the workers.

**Cause.** Planning did not know the depth and size limits of a worker's messages.

**Fix.** `StagePreparation` measures each stage against both, before it allocates the encoding, and names the limit.

**Test.** `MemoryLimitsTest.planThatNoWorkerCanReceiveNamesTheLimit`.

**Cost.** Each stage is traversed once more.
