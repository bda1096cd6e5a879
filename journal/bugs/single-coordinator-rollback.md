# A host from the time of a single coordinator forked the log

Found by reading, by a model that did not write the code.

- **Symptom:** A cluster grew from one coordinator to three, and the first host's whole directory was restored from before that. It elected itself. In the reproduction it then
  followed the new leader without an error, and lacked a committed entry for good: its own term and index matched the leader's.
- **Cause:** A log with one voter is quarantined only if the file `coordinators` lists more, and that file was restored too. An only voter has no peer for `RejoinGuard` to ask.
- **Fix:** The others know its address, and call it every 50 to 100 ms. `RollbackDetector` stops an only voter at a request from a voter that its directory does not name, before Ratis sees the request.
  A status request now says whether its caller votes, because one that is being added proves nothing. A directory that is a copy appends nothing for its first 3 s.
- **Rejected:** That delay at every start of a single coordinator, which is the usual development setup. Following the caller at once: the request has no addresses, and the operator may want the old state.
- **No possible fix:** If no later coordinator can reach the node, its disk and all that it receives equal those of a legitimate restore of a single coordinator.
- **Test:** `RaftNodeTest.directoryOfASingleMemberStopsWhenALaterVoterCalls` and `copyOfASingleMemberWaitsForLaterVotersBeforeItCommits`; `RestoreBesideOriginalTest`.
- **Cost:** 3 s at the first start of a restored single coordinator.
