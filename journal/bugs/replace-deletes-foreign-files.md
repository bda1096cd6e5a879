# CREATE OR REPLACE emptied a directory that was not the table's

Found by a model that did not write the code (files-8).

- **Symptom:** With a mistaken `LOCATION`, the statement deleted the other tables beneath it.
- **Cause:** Any existing table of that name allowed the deletion of all files.
- **Fix:** `DirectoryWrite.listOwnedFiles` requires each file to be one that the replaced table reads at that location.
- **Test:** `DirectoryTableTest.replacementDeletesOnlyTheFilesOfTheReplacedTable`.
- **Cost:** More listings of the replaced table.
