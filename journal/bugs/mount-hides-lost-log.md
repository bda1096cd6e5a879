# Mounting a missing disk made empty logs count as intact

Found by a model that did not write the code (uops-1).

**Symptom.** The coordinators waited because `data/` was not mounted. After the mount they elected a leader with an empty
catalog, and wrote its log into the real directory.

**Cause.** A node looked for its loss marker at each report, and the mount hid that file while Ratis kept the empty log.

**Fix.** `RaftDirectory` remembers what it opened. If the marker disappears before the node has applied anything, the node reopens
its log, and so finds the real one. Keeping the loss in memory alone was safe, but left the coordinators waiting until a restart.

**Test.** `RaftNodeTest.membersThatWaitForTheirLogsLoadThemAfterAMount` and `RaftDirectoryTest.logStaysLostWhenAMountHidesItsMarker`.

**Cost.** One `stat` every 100 ms while the log is lost.
