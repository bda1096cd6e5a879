# An unmounted disk was reported as healthy

Found by a model that did not write the code (operator-16).

- **Symptom:** Repair filled the file system beneath the mount point.
- **Cause:** The disk's device was known only in memory.
- **Fix:** The launcher records each disk's mount point. A disk that has fallen back to an enclosing file system stays out of use until its directory
  appears.
- **Test:** `LauncherTest.diskThatIsNotMountedStaysOutOfUse`
- **Cost:** The cluster directory has the file `mount-points`.
