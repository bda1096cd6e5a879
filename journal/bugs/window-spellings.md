# Two spellings of one sliding window multiplied the rows twice

Found by a model that did not write the code (a lead beside optimizer-13).

- **Symptom:** `window(ts, '10 minutes', '5 minutes')` beside `window(ts, '600 seconds', '5 minutes')` gave 1,200 rows instead of 600.
- **Cause:** Calls were told apart by the text of their durations.
- **Fix:** They are compared in microseconds.
- **Test:** The case with `600 seconds` in `spark-function-queries.txt`.
- **Cost:** None.
