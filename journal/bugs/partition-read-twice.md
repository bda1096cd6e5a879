# Files were read twice or under another partition

Found by a model that did not write the code (files-1, files-2).

- **Symptom:** `ADD PARTITION (month = 01) LOCATION '.../month=01'` returned each row four times.
- **Cause:** The directory was listed as a child and as an added root. Kept listings carried the first root's values. `SplitPlanner` gave each occurrence of a file the splits of all.
- **Fix:** An added partition is listed only as a root, listings keep plain entries, and splits are grouped by file, format and partition.
- **Test:** `DirectoryTableTest.eachPartitionReadsItsLocationOnce`.
- **Cost:** None.
