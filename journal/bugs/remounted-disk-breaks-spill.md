# Spilling failed without end after a disk was mounted again

Found by a model that did not write the code (aops-10).

- **Symptom:** The only disk was "in use again", but every job that spilled retried with "Input/output error".
- **Cause:** The spill file stayed open on the dead file system.
- **Fix:** After a failed write, the next one opens the path again if it names another file.
- **Test:** `SpillFileTest.writeAfterAFailureUsesTheFileThatThePathNowNames`
- **Cost:** None.
