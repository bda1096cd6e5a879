# A run missed a view that was redefined while it was ordered (core-7)

Found by a model that did not write the code.

- **Symptom:** A large run read the new view, but did not wait for the job that filled its table, and committed incomplete rows.
- **Cause:** Only the first attempt of a small run checked for jobs that were submitted after its definitions were loaded. Seals, second attempts and retries did not.
- **Fix:** The state keeps the latest 8,192 names that a job may define: views, functions, renames and tables with files. Those submissions go through `DefinitionFence`, and are ordered again if one of their names is among them and now reaches another table or location.
  A seal has too many names for a log entry, so any new definition stops it. The coordinator then compares the names itself, and repeats only the entry.
- **Rejected:** The existing check matches any writer, so concurrent inserts into one table would starve a large run. Fence registers for hashed names give a large run a false conflict with every definition, and one register for each name would evict cancellations.
- **First attempt:** It ordered the run again after every such job. A tester starved a run of 6,000 jobs with a script that repeated `CREATE TABLE IF NOT EXISTS`.
- **Test:** `SubmissionTest.runLocksTheTablesOfAViewThatIsRedefinedWhileItIsOrdered`.
- **Cost:** A command and a part of the snapshot at level 9. Of several concurrent submissions that define one name, one wins in each round trip.
