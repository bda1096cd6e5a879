# A partial copy of the log refuses the only possible leader (open)

Found on real processes by a model that did not write the code.

- **Symptom:** After a growth from one coordinator to three, the first got an empty disk and was cut off during the copy. The third then died. After the cut, the two that ran elected no leader. No data was lost.
- **Cause:** Ratis votes only for a member of the last configuration in the voter's log (`VoteContext.checkConf`). The partial log ends before the candidate was added. Raft itself has no such rule.
- **Remedy:** Start the third coordinator. Of only two, restart the first, which then discards its partial log.
- **Test:** `RaftNodeTest.memberWithAPartOfTheLogVotesForItsIntactPeer`, expected to fail.

No option was built:

| Option | Why not |
|---|---|
| Grant the vote in our transport | Ratis would store neither the term nor the vote, so it could vote again in that term, or acknowledge an earlier leader |
| Discard the partial log and reopen the server | The node would forget acknowledgements again, so `RejoinGuard` would need the third coordinator's report |
| Replace Ratis's configuration by reflection | Ratis also derives its own candidacy and its stored configuration from it |
| Start every copy with a snapshot of the current voters | The most promising. It needs a snapshot on demand and a log appender that sends it although the log is not purged; Ratis also returns to an earlier configuration when entries follow a snapshot |
