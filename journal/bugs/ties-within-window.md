# The calls of one window used different orders of tied rows

Found by a model that did not write the code (optimizer-19, optimizer-27).

- **Symptom:** Under `n = 1` the first row had a predecessor. Two `lag` calls with a subquery between them read different rows.
- **Cause:** A rank limit or a join made the later call sort again, by other columns.
- **Fix:** A rank limit no longer takes a call out of a group that shares its ties. A later call follows the earlier one's row number
  (`WindowAligner`).
- **Test:** `SparkCompatibilityTest`, section "The copies of a limit or window, and the calls of one window, break ties alike" of
  `spark-jobs.txt`.
- **Cost:** A row number is computed where two such calls are not adjacent.
