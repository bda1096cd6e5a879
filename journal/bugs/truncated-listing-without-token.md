# A truncated S3 listing without a token started again

Found by reading, by a model that did not write the code.

- **Symptom:** A server without `ListObjectsV2` made a listing repeat its first page.
- **Cause:** The empty token also meant the first page.
- **Fix:** Such a reply is an error that names the cause.
- **Test:** `S3FileStoreTest#refusesATruncatedListingWithoutAToken`.
- **Cost:** None.
