# After one failed write, a coordinator never wrote again

Found by a model that did not write the code (memory-2, history-13).

**Symptom.** Long after space was freed, requests got 503 while all coordinators were reported as up.

**Cause.** Ratis fails its log for good but stays alive. After a failed write of its vote it likewise remains a candidate that
asks for no votes.

**Fix.** `RaftNode` closes the server, reports the error as its wait reason, and opens a new one once a probe file can be synced.
The new server rejoins as after a restart, and skips the entries that the state already has. Exiting was rejected: on one host all
coordinators share the disk, and nothing may be there to restart them. Five failures in a row on a writable disk still end the
process.

**Test.** `RaftNodeTest.membersResumeAfterAFailedLogWrite` and `membersElectALeaderAfterAFailedVoteWrite`.

**Cost.** Two checks every 100 ms.
