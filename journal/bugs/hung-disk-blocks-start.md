# One hung data disk kept every node of its host from starting

Found by a model that did not write the code (uops-7).

- **Symptom:** `cluster up` printed nothing and held the launcher's lock.
- **Cause:** The launcher rewrote each disk's owner file, and the worker probed its disks in turn without a timeout.
- **Fix:** The launcher writes only an owner file that differs. The worker probes concurrently, and leaves out a disk after 30 s. A disk on which even reads hang still blocks the launcher.
- **Test:** `LauncherTest.hungDiskDoesNotPreventAStart`
- **Cost:** None.
