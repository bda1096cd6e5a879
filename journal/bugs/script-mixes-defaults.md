# A resumed script used two time zones

Found by a model that did not write the code (eviews-2).

- **Symptom:** A `willow sql` script that continued across `cluster up --set spark.sql.session.timeZone=...` stored rows of both zones, and exited with 0.
- **Cause:** Each write of a request to `/queries` is a run of its own, which [recorded the current defaults](unfinished-job-takes-new-defaults.md).
  A finished run dropped them.
- **Fix:** The first write of a script with later statements keeps its defaults after it has finished. `QueryRunner` gives them to the later writes and
  queries. The mark is a parameter's value, so the format is unchanged and earlier logs replay as before.
- **Limit:** Each statement of a JDBC connection is a request of its own, and takes the current defaults.
- **Test:** `ScriptTest.resumedScriptKeepsTheClusterDefaultsOfItsFirstWrite`.
- **Cost:** One copy of the defaults for each retained script.
