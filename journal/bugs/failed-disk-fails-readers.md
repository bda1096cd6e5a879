# A job failed while the only copies were on a disk that was out

Found by a model that did not write the code (ucore-3).

- **Symptom:** "Every copy ... is lost or corrupt", although the table was complete when the disk returned.
- **Cause:** A worker with a disk out counted as proof that it had no copy.
- **Fix:** The job waits, as for a worker that is down.
- **Test:** `DiskFaultTest.readerWaitsForADiskThatHoldsTheOnlyCopy`
- **Cost:** If the file is really lost, the job waits until the disk is replaced or removed from the settings.
