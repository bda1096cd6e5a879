# A large run overtook an earlier job

- **Found by:** a model that did not write the code, before the release.
- **Symptom:** a job of 3.7 s was unfinished after 31 s, behind a later run of 129 equal jobs. With 128 it ended first.
- **Cause:** the jobs of a large run [rank by their start](../many-small-jobs.md). They got no shift for their size, while every other job kept its own.
- **Fix:** they all get the shift of a job of 10^9 ms of CPU time, which is 150 s. A small job that is submitted within that time after the run now precedes all of its jobs.
- **Test:** `AdmissionQueueTest.jobOfALargeRunRanksAfterAnEarlierJob`.
