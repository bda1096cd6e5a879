# A new host inherited the drain of a removed one

Found by a model that did not write the code (vops-9).

- **Symptom:** One of two hosts was drained with `--force` and replaced under its name. `cluster up` printed "Ready", but every file kept one copy.
- **Cause:** A drain belongs to a worker id, and outlives the worker.
- **Fix:** A host's first `cluster up` ends the drains of its workers. With `--no-wait` it tries once, so `cluster undrain` is still needed if the coordinators are unavailable then.
- **Not chosen:** Ending a drain when a worker registers with an empty disk. A supervisor restarts a drained worker whose disk the operator is removing.
- **Test:** `LauncherTest.newHostDoesNotInheritTheDrainOfItsPredecessor`.
- **Cost:** None.
