# Empty partition values turned into NULL after an upgrade

Found by a model that did not write the code (operator-9).

- **Symptom:** A compaction or a `DELETE` rewrote the rows with `p = ''` as NULL, and dropping that partition dropped the NULL one.
- **Cause:** Every write to a managed table stored the empty string as NULL, as Spark does, although version 0.1 kept it.
- **Fix:** While a table has such a partition, the writer keeps the two values distinct. The planner turns new values into NULL, and
  refuses the empty string in a partition clause.
- **Test:** `FormerRulesTest.emptyPartitionValueStaysDistinctFromNull`
- **Cost:** One pass over a table's segments for each write.
