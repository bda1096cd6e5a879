# Two spellings of one key in grouping sets lost their label

Found by a model that did not write the code (asql-2).

- **Symptom:** `GROUPING SETS ((year(d), id), (extract(YEAR FROM d)))` gave NULL as the year of each subtotal.
- **Cause:** [An earlier fix](equal-grouping-keys.md) told keys of equal value apart by the size of their syntax trees.
- **Fix:** `GroupingKey` counts only the operations that binding removes and the analyzer of Spark keeps, such as a cast to the same type.
  Keys with one `CanonicalForm` are merged. The position of a struct field is a key of its own, as in Spark. Of 92 queries over 46 pairs of
  spellings, 37 differed from Spark before, and none does now.
- **Test:** `SparkCompatibilityTest`, section "Spellings that Spark resolves to one expression are one grouping key" of `spark-jobs.txt`.
- **Cost:** Above grouping sets, a subexpression is bound once more for each level above it.
