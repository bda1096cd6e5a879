# A cancellation outlives its run's id

Found by a model that did not write the code, by reading. A test of the submitter with shifted log times confirmed it; real processes would need 30 days.

- **Status:** open. No fix was built.
- **Symptom:** The cluster forgets the id of a cancelled run after 30 days and about 41,000 later runs. A new run with that id is still refused with "Cancelled by request". Nothing runs, so no data changes.
- **Cause:** The registers of `FenceTable` have no time, and leave only after 100,000 later ones. For the same reason a script's cancellation can end early, after that many failed or cancelled requests.
- **Left to try:** Store each register's log time, which changes the snapshot format. Ignoring the register of an unknown id is wrong: a script that is cancelled before its first write has no run either.
- **Test:** `JobSubmitterTest.idOfACancelledRunIsUsableAfterItsRetention` is expected to fail.
