# An open result set kept a suspended job waiting

Found by a model that did not write the code (acore-6).

- **Symptom:** A job that was suspended for disk space waited beside empty spill disks until a client closed an older result set.
- **Cause:** `DiskPressurePolicy` resumes a job that is the oldest, has twice its need free, or would run alone. The finished query counted as running.
- **Fix:** A query whose result is complete does not keep its coordinator from being idle. While other jobs keep that coordinator busy, the suspended job still waits.
- **Test:** `ClusterSimulationTest.suspendedJobResumesBesideAnUnreadResult`.
- **Cost:** None.
