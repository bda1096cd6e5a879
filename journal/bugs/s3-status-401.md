# Status 401 was retried as an outage

Known by reading.

**Status:** fixed

- **Symptom:** With wrong keys on a store that answers 401 instead of 403, each request was repeated for 600 s.
- **Cause:** `S3Client` took every status that it did not know for an outage.
- **Fix:** The fifth 401 of one request is `PERMISSION_DENIED`, after about 1 s. Failing at the first would break commits behind a gateway that answers 401 once, after it has applied the request (`S3CommitTest`, `APPLIED_401`).
- **Test:** `S3FileStoreTest#persistentStatus401IsAWrongKey`.
