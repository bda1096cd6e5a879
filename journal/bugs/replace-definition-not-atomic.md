# A replaced table's files and definition changed separately

Found by a model that did not write the code (files-3, files-4).

- **Symptom:** After a kill between the two, the job ran again on its own output and failed. A concurrent query read new files with old columns.
- **Cause:** The commit record decided only the files.
- **Fix:** The definition is written to `.willow/definitions/REPLACED_ID/VERSION.COMMIT.definition` before the record. Recovery installs it, and a job that holds the replaced entry adopts it.
- **Rejected:** Holding back new queries during the commit would deadlock a client that has one result open and starts another.
- **Test:** `DirectoryWriteTest.commitRecordOfAReplacementAlsoDecidesItsDefinition`.
- **Cost:** A new kind of file, and one more listing for each read of a table that Willow has written. An intent that 1bff178b logged has no definition, so that job still runs again.
