# NOT of a flag kept the rows whose IN subquery is unknown

Found by a model that did not write the code (optimizer-10).

- **Symptom:** `WHERE NOT flag` and `(x IN (...)) = false` gave 5 rows instead of none.
- **Cause:** An unknown `IN` became false before the negation. Spark inlines the flag first.
- **Fix:** `Negations` follows a flag to its subquery and binds `NOT IN`. One difference remains: a select list that uses the flag several
  times keeps Spark from inlining it, and its `NOT flag` is then true. The SQL standard gives NULL, and Willow false, as Spark does for one
  use.
- **Second fix:** 900 random queries against Spark showed that the search for the flag stopped at `flag = true`, at the join of a scalar
  subquery, at an `explode` and at a sort. It now passes them. A union, an aggregation or an outer join hides the operands, so a conjunct
  `NOT flag` also filters below them.
- **Status:** open for such a hidden flag inside a larger condition, as in `NOT flag OR x > 9`, which is true for an unknown `IN`. A fix
  must move the whole condition, which was not tried. `spark-known-differences.txt` has the case.
- **Test:** `SparkCompatibilityTest`, section "NOT reaches an IN subquery through a flag or a comparison" of `spark-jobs.txt`.
- **Cost:** A second mark join for each negated flag.
