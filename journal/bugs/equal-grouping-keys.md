# Two columns of equal value counted as one in ROLLUP and PIVOT

Found by a model that did not write the code (optimizer-7).

- **Symptom:** The detail row came twice instead of a subtotal, and `PIVOT` merged groups.
- **Cause:** A key was identified by its bound value.
- **Fix:** `GroupingKey` also holds how the key is written. As real Spark showed, an alias or position is a key of its own. A column list
  gives each name its own column.
- **Test:** `SparkCompatibilityTest`, section "A grouping key replaces only the expression that is written like it" of `spark-jobs.txt`.
- **Cost:** None.
