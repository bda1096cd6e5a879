# Two timestamps shared one partition directory

Found by a model that did not write the code (aops-6).

- **Symptom:** In `Europe/Berlin`, a partitioned export and import turned 01:00Z of 2026-10-25 into 00:00Z. Directory tables did the same.
- **Cause:** A directory name has the local time, as in Spark, and that hour is repeated.
- **Fix:** `HivePartitions.formatPath` adds the offset to the later of the two instants. All other names are unchanged.
- **Test:** `DirectoryTableTest.timestampPartitionsOfARepeatedHourStayApart`.
- **Regression:** Willow then inferred `STRING` for such a column (blake-8). It now ignores an offset among local times; see `HiveConnectorTest.offsetOfARepeatedHourKeepsTheTypeOfLocalTimes`.
- **Cost:** Spark infers `STRING` for such a column. `SHOW PARTITIONS` prints both partitions by their local time.
