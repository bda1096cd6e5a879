# One full disk kept a worker from starting

Found by a model that did not write the code (aops-3).

- **Symptom:** "pages.spill: No space left on device", although another disk was healthy.
- **Cause:** The worker created each disk's spill file at its start. A full XFS, or a file system without inodes, refuses that.
- **Fix:** Such a file is created by its first write.
- **Test:** `SpillFileTest.fileIsCreatedOnceAFullDiskHasRoom`
- **Cost:** None.
