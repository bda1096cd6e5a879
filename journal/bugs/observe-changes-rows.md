# observe() changed the rows of its action

Found by a model that did not write the code.

- **Symptom:** With `observe` above a nondeterministic Python function, `input_file_name()` was empty, two parts of `randomSplit` shared 422 of 2,000 rows, and an equal DataFrame in the same plan got the observed one's values.
- **Cause:** [An earlier fix](dataframe-listings-and-seeds.md#later-fixes) stored the observed rows in a cache, so that the metrics would describe them. A cache matches equal plans by their digest, and has neither the files nor the dropped columns of its rows.
- **Fix:** That fix is undone, since wrong rows are worse than wrong metrics.
- **Cost:** The metrics' query calls the function again, and describes other values. A complete fix needs metrics from the action's own tasks. `PythonFunctionTest.observedMetricsDescribeTheWrittenRows` is expected to fail.
- **Open:** For the same reason, the metrics of `observe(...).cache()` read the source at each action. `PythonFunctionTest.cacheAboveObserveNeedsNoSource` is expected to fail.
- **Test:** `test_observe_changes_no_rows` in `test_functions.py`.
