# A query fails beside a slow commit, or beside constant appends to two directories

What remains of two bugs that a model that did not write the code found (xlake-7): [overwrites](query-fails-beside-overwrite.md) and [appends](appends-starve-directory-reader.md).

- **Status:** open; no fix was tried. The query fails with an error and can be repeated.
- **Symptom:** A query that starts during an overwrite's commit of over 30 s can fail on a deleted file. A join of two directories that both get appends during each of 12 attempts at planning fails with "has committed".
- **Cause:** A query waits for a commit for at most 30 s after the exclusion's timeout, so that failing storage does not block it forever.
  A job pins the logs of its tables one after another. If the second has a commit that may follow an append that the first scan omits, the job is planned again.
- **Possible fixes:** A commit could renew its exclusion while it makes progress. A job could pin all logs again until none has changed, before it lists any files.
- **Test:** `ExternalCommitSimulationTest.queryWaitsForASlowOverwriteOfItsDirectory` and `HiveConnectorTest.joinIsPlannedBesideConstantAppendsToBothTables`, which are expected to fail.
