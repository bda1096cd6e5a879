# collect_list ignored the order of a left join's right input

Found by a model that did not write the code (optimizer-21).

- **Symptom:** `[1, 10]` instead of `[10, 1]`.
- **Cause:** `RowOrders.orderPairs` derived that order only for inner joins.
- **Fix:** It does so for left joins too.
- **Test:** `SparkCompatibilityTest`, section "A lateral join keeps its condition below order-dependent functions and collections" of
  `spark-jobs.txt`.
- **Cost:** None.
