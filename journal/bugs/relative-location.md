# Relative locations named files in a node's directory

Found by a model that did not write the code (files-21, clients-14, leads-10).

- **Symptom:** Output at `'out/report'` or `'hdfs:///x'` was lost at a failover, and an overwrite of `''` deleted the coordinator's configuration.
- **Cause:** `LocalFileStore.normalizeLocation` used the process's working directory.
- **Fix:** A location is an absolute path or an S3 URI. A partition's relative `LOCATION` is beneath its table, as in Spark.
- **Test:** `DirectoryTableTest.locationMustBeAbsolute`.
- **Cost:** The files of a table that was created at a relative location must be moved out of `nodes/`.
