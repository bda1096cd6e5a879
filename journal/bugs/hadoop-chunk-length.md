# A small Snappy file exhausted the heap

Found by a model that did not write the code (memory-15, and the Snappy cases of memory-7).

- **Symptom:** Three reads of raw Snappy files ended a coordinator, and again after each restart.
- **Cause:** The library's stream allocated the length that the file stated.
- **Fix:** `HadoopBlockInputStream` checks it first, for LZ4 too.
- **Test:** `TextFilesTest.checksTheLengthOfAHadoopChunkBeforeAllocatingIt`.
- **Cost:** A chunk may have 4 MB, 16 times Hadoop's default.
