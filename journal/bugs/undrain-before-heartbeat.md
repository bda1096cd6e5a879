# A new host inherited a drain if its worker had sent no heartbeat yet

Found by `LauncherTest#newHostDoesNotInheritTheDrainOfItsPredecessor` on a loaded machine.

- **Symptom:** After the first `cluster up` of a host with the name of a removed one, its worker was `up, drained` and got no tasks.
- **Cause:** `cluster up` waits until each worker is up, and then undrained those whose load says `draining`. A worker is up once it has registered, but has a load only after its first heartbeat. This race was found by reading the code, and was not reproduced.
- **Fix:** A new worker is undrained unless its load shows that it is not draining. `--no-wait` now uses the same code.
- **Test:** The test above, and `ClusterUpCommandTest#workerWithoutAHeartbeatMayBeDraining`.
- **Cost:** One log entry for each worker that lacks a heartbeat at its host's first start.
