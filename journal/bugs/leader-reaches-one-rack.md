# A leader that cannot reach the second rack commits every file in one

Found on real processes by a model that did not write the code.

- **Symptom:** Both racks were up, but the leader's host was cut off from the workers of one. A table was committed in the leader's rack, nothing repaired it, and the loss of that rack lost it.
- **Cause:** Each coordinator decides from its own connections whether a second rack is up. Jobs and the leadership moved only away from one that reached at most half of the workers.
- **Fix:** In its reachability report, a coordinator that reaches one of several racks counts its workers half. That is always a shortfall against a peer that also reaches a second rack, and keeps the ratios if none does, so the log's format stays.
  A commit waits until the second rack has been missing for 15 s, which outlasts that move and the restart of a worker.
- **Rejected:** Waiting for the rack without a limit, since the loss of one of two racks would stop every job. A file that is committed while only one rack is up is therefore in one, and the status counts it.
- **Test:** `RackSimulationTest.leaderThatAloneReachesOneRackCommitsNothingThere`.
- **Cost:** Commits pause once for 15 s when the second-to-last rack fails. While one rack is up, each coordinator logs a report every 2 s.
- **Failed first:** The report counted every reachable rack, so a third rack without disk space hid the partition. The report and the commit now use one predicate.
