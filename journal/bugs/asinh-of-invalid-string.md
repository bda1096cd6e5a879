# asinh of an invalid string was -Infinity

Found by a model that did not write the code (one case of functions-14).

- **Symptom:** `asinh('x')` outside ANSI mode was not NULL.
- **Cause:** The macro tested its argument before the cast.
- **Fix:** It tests the cast value.
- **Test:** A case in `spark-function-queries.txt`.
- **Cost:** None.
