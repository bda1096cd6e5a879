# A coordinator that was reported as added cannot vote yet

Found by a model that did not write the code, when `RaftNodeTest.directoryOfASingleMemberStopsWhenALaterVoterCalls` failed in one of three runs on a loaded machine.

- **Symptom:** The leader stopped just after a third voter was added. The other two elected no leader: the new one answered each vote request with "current state is STARTING". No data was lost.
- **Cause:** A Ratis server that joins votes only after a request without the `initializing` flag. The leader clears the flag after it has appended the joint configuration, and the previous voters can commit the whole change alone.
- **Fix:** `VoterChanger` reports the change as complete only once each added member has the final configuration, whose request never has the flag. It only delays the report, so it cannot lose a commit.
- **Rejected:** Clearing the flag in our transport. The member may not have received any request since the change began.
- **Still open:** The leader is lost during the change, or the new member does not answer for 10 s and the leader is lost before it does. The former leader must then return.
- **Test:** `RaftNodeTest.addedMemberVotesOnceTheChangeIsReportedAsComplete`. The test that failed is unchanged.
- **Cost:** One status request for each added coordinator, or a wait of 10 s if it has just failed.
