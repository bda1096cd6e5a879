# A full output file system suspended other jobs

Found by a model that did not write the code (files-22).

- **Symptom:** The writer retried without end, and unrelated jobs were suspended for "full spill disks".
- **Cause:** A worker reported every `ENOSPC` as a full disk of its own.
- **Fix:** `OutputSpace` fails the job unless the file is on the device of one of the worker's data directories, where suspension does free space.
- **Test:** `LocalOutputFileTest#fullFileSystemFailsTheJobUnlessTheWorkerSpillsToIt`. A real full file system needs root.
- **Cost:** None.
