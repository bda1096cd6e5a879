# A stage of 140 windows disconnected a worker for good

Found by a model that did not write the code (memory-3).

**Symptom.** The worker kept running but never reconnected to one coordinator.

**Cause.** `Stage.findNodes` nested a stream per operator and overflowed the stack, and the reconnect loop caught only
`RuntimeException`.

**Fix.** The traversal is iterative, and the loop also survives stack overflows, assertion and linkage errors.

**Test.** `DeepStageTest`.

**Cost.** None.
