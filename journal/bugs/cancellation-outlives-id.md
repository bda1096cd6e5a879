# A cancellation outlives its run's id

Found by a model that did not write the code, by reading. A test of the submitter with shifted log times confirmed it; real processes would need 30 days.

- **Status:** fixed for cancellations since feature level 8
- **Symptom:** The cluster forgets the id of a cancelled run after 30 days and about 41,000 later runs. A new run with that id is still refused with "Cancelled by request". Nothing runs, so no data changes.
- **Cause:** The registers of `FenceTable` have no time, and leave only after 100,000 later ones. For the same reason a script's cancellation can end early, after that many failed or cancelled requests.
- **Fix:** The value of a cancellation's register is now its time and 20 random bits. A submission expects 0 there, or else the value that it has read, if that is over 30 days older than
  the last log entry. Only submitters interpret the value, so neither the snapshot format nor any replay changes. Values of earlier releases are negative and never expire.
- **Considered:** Ignoring the register of an unknown id is wrong: a script that is cancelled before its first write has no run either.
- **Unchanged:** A register still leaves after 100,000 later ones.
- **Test:** `SubmissionTest.idOfACancelledRunIsUsableAfterItsRetention`
