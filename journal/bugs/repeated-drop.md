# A repeated DROP hid the next table

Found by a model that did not write the code (iceberg-28).

- **Symptom:** The first rename of a DROP got 503 with `Retry-After` and arrived after the name was reused.
- **Cause:** Iceberg's HTTP client repeated it silently, so nothing fenced the original.
- **Fix:** `CatalogTransport` stops repetitions after a 5xx. The library rejects `max-retries=0` and has no hook, so it is
  installed by reflection. A proxy's silent repetition remains undetectable, but `SHOW TABLES` now lists a real table under a
  temporary name.
- **Test:** `IcebergCommitTest#dropThatIsToldToRetryFencesItsFirstRequest`.
- **Cost:** One more log entry per drop or rename, and a dependency on a private field of the library.
