# The web UI shows false states and figures

Found by a model that did not write the code (other-2), in ten cases.

- **Status:** open in part.
- **Fixed:** Cached node states are dimmed on every page. The banner counts workers that are down, and a run has no finish time without workers. A mostly cancelled run is no previous night. The wait reason mentions drains. A refresh replaces a link instead of retargeting it, and the cancel dialog names its job or run.
- **Open, not attempted:** A retry replaces its run's start, duration and critical path. A cancelled job has other figures on its run's page. The estimate ignores running tasks. Coordinators differ on a run's spilled bytes. A restart loses the last minute of the memory timeline. Without a quorum, a coordinator lists itself as down.
- **Test:** `OperatorTasksTest` for the dimming and the banner, and `HistoryTest.previousNightIsFoundByJobNamesBehindOtherRuns`. `RunControlTest.retriedRunKeepsItsStartTime` is expected to fail. The other cases have no test.
- **Cost:** None.
