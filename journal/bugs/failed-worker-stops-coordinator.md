# One failed disk kept a stopped cluster from starting

Found by a model that did not write the code (vops-2, vops-3).

- **Symptom:** A host's `cluster up` stopped its healthy coordinator, for which the others waited. Repeating the command did not replace a refused worker.
- **Cause:** A failure stopped every node that the command had started, and no other.
- **Fix:** After the first start, a failure leaves the nodes running. A refusal stops them, except coordinators with peers on other hosts.
  `cluster up` restarts workers that run but are refused.
- **Test:** `LauncherTest.workerThatCannotStartLeavesTheOtherNodesRunning`, `startReplacesAWorkerThatRunsButIsRefused`
- **Cost:** One status request if nodes already run.
