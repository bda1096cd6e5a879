# PIVOT grouped by the columns of WITHIN GROUP

Found by a model that did not write the code (csql-5).

- **Symptom:** `PIVOT (percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FOR ...)` returned a row for each `x`, so each median was one input value.
- **Cause:** `Pivots` removed only the columns of an aggregate's arguments from the grouping columns.
- **Fix:** It also removes those of the sort keys, as Spark does.
- **Test:** `SparkCompatibilityTest.pivotDoesNotGroupByTheSortKeysOfItsAggregates`.
- **Cost:** Such a pivot no longer has the sort column, so a query or stored view that selects it must change.
