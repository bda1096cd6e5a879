# The test of the page reserve raced with the spill writer

Found by a failure of `bin/test` on a busy machine.

- **Symptom:** `PageReserveTest` got three pages from the reserve instead of four.
- **Cause:** The reserve is kept only while a write is in progress, and the test could fill the pool before a writer thread had run.
- **Fix:** The test waits for the first write; its assertion is unchanged. On four busy cores it failed 23 of 100 runs before, and none after.
- **Test:** The corrected `PageReserveTest`.
- **Cost:** None; the product is unchanged.
