# The web UI shows false states and figures

Found by a model that did not write the code (other-2), in ten cases.

- **Status:** open for the estimate and the spilled bytes.
- **Fixed:** Cached node states are dimmed on every page. The banner counts workers that are down, and a run has no finish time without workers. A mostly cancelled run is no previous night. The wait reason mentions drains. A refresh replaces a link instead of retargeting it, and the cancel dialog names its job or run.
- **Retries:** A retry replaced the run's submission time. `Run.earlierAttempts` now keeps it, so the summary and the critical path span all attempts, and a committed job keeps its times.
- **Cancellations:** A cancellation logs no counters, since only the driver has them. The driver now logs `SaveCounters` afterwards, and the run's record is written again.
- **A coordinator's state:** Without a quorum it listed itself as down, because `down` means "not ready" in the API. The UI and `cluster status` now show one that answers as `waiting`. The API and the metrics keep their two states, on which the launcher and alerts rely.
- **The timeline:** Samples were saved once a minute, so `cluster down` after a night lost its end. They are now also saved when the last run ends, at most every 10 s. A coordinator that stops during a run still loses up to a minute of its own copy.
- **Still open, not attempted:** A running task's remainder is its driver's prediction, even if the previous night was shorter; trusting that night would be wrong when the input has grown. Coordinators differ on a run's spilled bytes,
  since each counts the spill after a task's end from the heartbeats that it has seen. One value needs that count in the log.
- **Test:** `OperatorTasksTest` for the dimming, the banner and `waiting`, and `HistoryTest.previousNightIsFoundByJobNamesBehindOtherRuns`. `RunControlTest.retriedRunKeepsItsStartTime` and `runReportCountsTheTasksOfACancelledJob`. `WorkerTelemetryTest.timelineIsSavedWhenTheLastRunEnds`.
  `FinishEstimatorTest.longTaskEndsAsOnThePreviousNightIfItsDriverPredictsMore` and `WorkerTelemetryTest.restartedCoordinatorReportsTheWholeSpillOfARun` are expected to fail. The finish time without workers, the wait reason of a drain, the replaced link and the dialog's text have no test.
- **Cost:** A field and a command in format 7. A cancelled job's counters appear one log entry after its state. If over 64 runs end between the two, the new record has the workers' totals instead of their usage during the run.
