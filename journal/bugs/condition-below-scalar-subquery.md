# A condition ran before the scalar subquery that guards it

Found by a model that did not write the code (asql-4).

- **Symptom:** `WHERE day = (SELECT max(day) FROM t) AND int(v) > 2` failed on a value of an old partition.
- **Cause:** The first conjunct becomes a join, and the second was pushed below it.
- **Fix:** `ScalarGuard` joins a scan with such subqueries first, and applies the later conditions that can fail above that join and below all others.
  A condition stays in the scan if it reads a partition column, or if a projection or comparison that can fail may rely on it.
- **Regression:** A later condition on a partition column ran before its deferred guard (csql-2). Nothing is deferred then, so that form keeps the
  [documented order](../../docs/sql.md). See `SparkCompatibilityTest.conditionOnAPartitionColumnKeepsItsGuardAfterAScalarSubquery`.
- **Rejected:** Guarding each later conjunct in the binder, which would hide join keys and partition filters.
- **Test:** `SparkCompatibilityTest`, section "A comparison with a scalar subquery guards the conditions after it" of `spark-jobs.txt`.
- **Cost:** Such a condition no longer runs in the scan. Not measured.
