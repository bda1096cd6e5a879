# Two first(x, true) calls returned values of different rows

Found by a model that did not write the code (optimizer-4).

- **Symptom:** The calls disagreed in 10 of 10 groups, although no value was NULL.
- **Cause:** `RowAlignment` aligned only calls with one filter, and `IGNORE NULLS` gives each call its own.
- **Fix:** Calls with different filters share one order of the rows. Beyond four values it ends in a hash of all values, since a struct of
  all values for each call would be quadratic.
- **Test:** `SparkCompatibilityTest`, section "Order-dependent calls agree on their rows" of `spark-jobs.txt`.
- **Cost:** Each such call keeps a struct of up to five values instead of one value.
