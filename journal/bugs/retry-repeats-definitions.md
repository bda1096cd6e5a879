# A retry ordered its jobs as if a committed rename ran again

Found by a model that did not write the code (vcore-2).

- **Symptom:** After a committed rename of a view or directory table, the retry ran a reader before its writer.
- **Cause:** `JobOrdering` applied every statement to definitions that already included the committed ones.
- **Fix:** It first asks `RetrySelection` which statements have committed. Those change no definition.
- **Test:** `RunControlTest.retryOrdersJobsByTheViewThatItsRunHasRenamed`.
- **Cost:** A retry matches its statements twice.
