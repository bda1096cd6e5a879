# A function with state was not refused after `repartition`

- **Status:** fixed
- **Symptom:** In Spark, `df.repartition("key")` gives all rows of a key to one instance of a function, which can then count or deduplicate them. Willow dropped the
  repartitioning, so such a function returned other values without an error. A `REPARTITION(key)` hint and `DISTRIBUTE BY` a constant did the same.
- **Cause:** `RowOrders.hasRequestedOrder` found only a sort.
- **Fix:** `RowOrders.markRepartitioned` adds an unused constant column, which the optimizer prunes, and the function is [refused](../user-functions.md#state-across-rows).
  A sort as the mark would cost one in the usual `repartition(key).write`, and a new kind of relation would need a case in every rule. The table of a cache or checkpoint keeps
  the mark in a property. `repartition(n)` with n above 1 is not marked: Spark deals out its rows arbitrarily too.
- **Test:** `JavaFunctionTest.functionWithStateIsRefusedOverOrderedRows`, and `test_state_is_refused_after_a_repartitioning_by_key`.
