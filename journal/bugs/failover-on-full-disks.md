# Jobs deadlocked if their driver was replaced while the disks were full

Found by a model that did not write the code (xcore-2), around [an earlier fix](suspended-jobs-keep-files.md).

**Symptom.** Every job waited for a worker with free disk space, and none was suspended.

**Cause.** Only a driver that had started a task could be suspended, and it deleted only the files of attempts that it knew.

**Fix.** A later driver counts as holding files until its first suspension. An attempt's number now has its driver's epoch, so a
worker can delete the stage's files of all earlier epochs. A late deletion still cannot reach those of a later driver.

**Test.** `ClusterSimulationTest.newDriverOnFullDisksReleasesTheFilesOfEarlierDrivers`.

**Cost.** After a failover, full disks can suspend a job once although it has no files. An attempt's number has 27 random bits
instead of 39.
