# Jobs that were writing to a hung disk never ended

Found by a model that did not write the code (ucore-1, uops-12).

- **Symptom:** The disk was reported as failed, but its writers kept their task slots until it answered again.
- **Cause:** Tasks and receivers waited without limit for system calls, which cannot be interrupted.
- **Fix:** Each write of a block runs on a thread of its disk. The caller stops waiting once the disk is out of use, and its attempt runs again. The
  abandoned call only reads the caller's buffer. [Reads and spilling](hung-disk-blocks-readers.md) have their own fix.
- **Test:** `BlockStoreTest.writeStopsWaitingForAHungDiskOnceItIsOutOfUse`
- **Cost:** One more change of thread for each write, and a second pool of threads for each disk. Not measured.
