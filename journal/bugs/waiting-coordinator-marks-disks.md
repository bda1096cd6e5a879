# A waiting coordinator wrote its abandoned epoch to the workers' disks

Found by a model that did not write the code (vops-4).

- **Symptom:** After a restore that one coordinator had missed, all workers were refused at the next start.
- **Cause:** That coordinator accepted workers, and sent them its history, before its log was verified.
- **Fix:** A coordinator accepts no worker until it has applied an entry of its own process.
- **Test:** `ClusterSimulationTest.coordinatorAcceptsNoWorkerUntilItHasCaughtUp`
- **Cost:** Until the first election, `cluster status` shows the workers as down.
