# A gateway's 404 counted as a deletion

Found by a model that did not write the code (tlake-6).

- **Symptom:** An overwrite committed and kept its old rows.
- **Cause:** `S3Client` took every 404 for a missing object.
- **Fix:** A 404 without an S3 error code is retried.
- **Test:** `S3FileStoreTest.repeatsADeletionAfterA404WithoutAnErrorCode`.
- **Cost:** An endpoint that is not S3 and answers 404 is retried until `s3.retry-timeout-seconds`.
