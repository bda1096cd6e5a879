# A dynamic overwrite duplicated the empty partition of version 0.1

Found by a model that did not write the code (ystore-1).

- **Symptom:** Repeating an overwrite after the upgrade duplicated the rows with `p = ''`, and could delete those with `p IS NULL`.
- **Cause:** New rows store the empty string as NULL, so they replaced the NULL partition and [left the former one](empty-partition-value-rewritten.md).
- **Fix:** The job fails before its commit if it wrote the NULL counterpart of such a partition. The error names the `UPDATE` that merges them.
- **Tried:** Keeping the empty string would duplicate the rows that a later release has stored as NULL. Refusing at planning would also refuse overwrites of other partitions.
- **Test:** `FormerRulesTest.emptyPartitionValueStaysDistinctFromNull`
- **Cost:** One pass over the table's segments for each dynamic overwrite.
