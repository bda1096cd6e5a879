# A Python function with a cache was refused as having state

Found by a model that did not write the code.

- **Symptom:** After `repartition("key")`, a function failed if it loaded a table or model on its first call, or used a memo, a `defaultdict`, a `cached_property`, an `enum.Flag` or a `decimal.Context`. No result depended on another row.
- **Cause:** Any change of the function's pickle or of its modules counted as state.
- **Fix:** After a change, `StateCheck` evaluates the batch twice more in reverse order. With the changed variables, the results must be equal and nothing may change, which excludes counters and ranks.
  With the initial variables, the results must be equal too, which excludes the first value of a key and assigned ids.
- **Wrong guess:** The first version restored a module's variables from before the batch, and missed assigned ids in its test. Batches can have a single row, so it now restores those from before the first change, and refuses a task in which it has repeated only one row.
- **Rejected:** Accepting any change during the first row. That misses a function that remembers its first argument.
- **Test:** `test_cache_is_not_taken_for_state` and `test_state_that_resembles_a_cache_is_refused` in `test_functions.py`.
- **Cost:** None without a change. Otherwise each checked batch is evaluated three times, and a lazily loaded model is loaded again for it. Not timed.
