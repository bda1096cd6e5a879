# A drain whose files did not fit waited without a reason

Found by a model that did not write the code.

- **Symptom:** The copies filled the other workers' disks, and `cluster drain` printed nothing.
- **Cause:** The status had no wait reason for a drain.
- **Fix:** `cluster drain` and `cluster status` name the workers without space. Repair still uses the free space, and writes then wait.
- **Test:** `DiskFaultTest.drainNamesTheWorkersThatHaveNoSpaceForItsFiles`
- **Cost:** None.
