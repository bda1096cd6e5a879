# One malformed byte made a whole JSON document NULL

Found by a model that did not write the code (functions-4).

- **Symptom:** A Latin-1 byte in any string nulled all fields.
- **Cause:** Jackson parsed the bytes, where Spark decodes first.
- **Fix:** The JSON functions parse decoded characters.
- **Failed attempt:** The first fix lost the chunked decoding of strings above 1 MB, which used byte offsets. `MemoryLimitsTest.functionsAcceptLargeValues` showed it.
- **Test:** Five cases in `spark-function-queries.txt`.
- **Cost:** A decoding pass per document that the in-place scanner does not handle; not measured.
