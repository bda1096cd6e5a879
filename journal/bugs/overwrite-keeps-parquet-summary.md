# Spark read an overwritten directory with its old columns

Found by a model that did not write the code (leads-9 (summary)).

- **Symptom:** After `INSERT OVERWRITE DIRECTORY`, Spark read the old columns as NULL and missed the new ones.
- **Cause:** The overwrite kept hidden files, and Spark takes the schema from `_common_metadata` or `_metadata`.
- **Fix:** A commit that may change the columns deletes those two files with the data files.
- **Test:** `DirectoryWriteTest#overwriteDeletesTheParquetSummariesOfTheReplacedFiles`.
- **Cost:** Two lookups.
