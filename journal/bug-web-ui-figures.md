# The web UI shows false states and figures

Found by a model that did not write the code (other-2), in ten cases.

- **Status:** open in part.
- **Fixed:** Cached node states are dimmed on every page. The banner counts workers that are down, and a run has no finish time without workers. A mostly cancelled run is no previous night. The wait reason mentions drains. A refresh replaces a link instead of retargeting it, and the cancel dialog names its job or run.
- **Retries:** A retry replaced the run's submission time. `Run.earlierAttempts` now keeps it, so the summary and the critical path span all attempts, and a committed job keeps its times.
- **Cancellations:** A cancellation logs no counters, since only the driver has them. The driver now logs `SaveCounters` afterwards, and the run's record is written again.
- **Open, not attempted:** The estimate ignores running tasks. Coordinators differ on a run's spilled bytes. A restart loses the last minute of the memory timeline. Without a quorum, a coordinator lists itself as down.
- **Test:** `OperatorTasksTest` for the dimming and the banner, and `HistoryTest.previousNightIsFoundByJobNamesBehindOtherRuns`. `RunControlTest.retriedRunKeepsItsStartTime` and `runReportCountsTheTasksOfACancelledJob`. The other cases have no test.
- **Cost:** A field and a command in format 7. A cancelled job's counters appear one log entry after its state. If over 64 runs end between the two, the new record has the workers' totals instead of their usage during the run.
