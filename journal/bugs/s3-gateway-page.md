# A gateway's page counted as an S3 reply

Found by a model that did not write the code (tlake-16).

- **Symptom:** A maintenance page with status 200 was an empty listing and a stored file.
- **Cause:** `S3Client` accepted any document and any body.
- **Fix:** A document must be an S3 result, and a reply without an ETag must be empty. Others are retried.
- **Test:** `S3FileStoreTest.repeatsRequestsThatAGatewayAnswersWithAPage`.
- **Cost:** None.
