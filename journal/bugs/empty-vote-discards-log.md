# An election on a full disk discarded every intact log

Found by a model that did not write the code (memory-12).

**Symptom.** After a restart all coordinators reported a lost log, and `--force-rejoin` started an empty catalog.

**Cause.** Ratis renames `raft-meta` into place even after its write has failed. Any invalid file quarantined the whole directory.

**Fix.** `RaftDirectory` repairs each file alone. An invalid vote is rebuilt from the log's last term, and a marker keeps the node
from counting towards a partial set of reports until it has caught up. With reports from all members no vote is needed: each
running candidate reports its own term. A corrupt segment loses only the entries from the damage on, and none if a snapshot covers
it. A directory that an earlier release quarantined for an auxiliary file is moved back. The same reading showed that a received
snapshot that was never installed made the start delete the log; only installed ones count now.

**Test.** `RaftNodeTest.fileThatAFullDiskEmptiedOnEveryMemberLosesNoCommit`, `logsThatWereQuarantinedForAnEmptyVoteAreRestored`
and `receivedSnapshotThatWasNotInstalledDoesNotSupersedeTheLog`.

**Cost.** The marker file `raft-vote-lost`, and one byte in a status report.
