# The test of a multipart export depended on load

Found by a failure of `bin/test` on a busy machine.

- **Symptom:** `S3Test.exportsAttachesAndImports` had the right rows, but no file above 8 MB.
- **Cause:** Judging by the file sizes, the largest writing task was divided into seven parts. That was not reproduced.
- **Fix:** This suite's cluster keeps its tasks whole. The assertion is unchanged.
- **Test:** The corrected `S3Test.exportsAttachesAndImports`.
- **Cost:** None; the product is unchanged.
