# A refused coordinator kept the others from restarting

Found by a model that did not write the code.

- **Symptom:** One of five coordinators missed a restore after 130 elections, and was refused. After their next restart the others elected no leader.
- **Cause:** Its history was too recent to contradict theirs, so its term and last entry became their lower bounds.
- **Fix:** A coordinator that has not rejoined and is that far ahead of a majority counts as one that does not answer.
- **Tried:** Counting its log as lost would let two old disks of three outvote the only current one.
- **Test:** `RejoinGuardTest.refusedMemberThatIsFarAheadDoesNotPreventAnElection`
- **Cost:** One more field in the status that coordinators exchange. Of three coordinators, the other two wait for the operator, and say why.
