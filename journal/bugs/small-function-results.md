# Small wrong results and refusals of single functions

Found by a model that did not write the code (functions-14, functions-15).

- **Symptom:** `translate` to NUL, `%x` of a negative `TINYINT`, an upper-case escape of `ILIKE`, a sigma at byte 16,384, the hash of a calendar interval, an overflow in `make_interval`, a NULL group of `regexp_instr` and a quote in a date pattern of `to_json` gave other results than Spark. `try_add` of a zero interval, a `DOCTYPE` and 400 KB of XML text failed the job.
- **Cause:** Each function missed a detail of Spark's. The heap of an XML document was estimated as if it were all markup.
- **Fix:** Each follows Spark. Spark has two hashes of an interval: 951634692 for `make_interval(id, 2, 3, 4)` with `id` 1, and 1978471148 for the same constant, which it interprets. Willow has the first. A `DOCTYPE` loads nothing, and its entities expand to at most 16,384 characters.
- **Test:** The cases of these functions at the end of `spark-function-queries.txt`, and `SparkCompatibilityTest.doctypeLoadsNoFileAndExpandsWithinALimit`.
- **Cost:** None.
