# One JSON date ended every worker

Found by a model that did not write the code (functions-1).

- **Symptom:** `from_json` of `{"day":"-7654321"}` as a `DATE` ended each worker that ran it with SIGSEGV.
- **Cause:** `JsonReader` parses in place. `Numbers.tryWriteInteger` stored a value before its range check, which overwrote the length of the string view. The next attempt took the inline characters for a pointer.
- **Fix:** `tryWriteInteger` and `Decimals.tryStore`, which had the same order, store only values that fit. The other callers of both make one attempt per address.
- **Test:** The `from_json` case with that value in `spark-functions.txt`.
- **Cost:** None.
