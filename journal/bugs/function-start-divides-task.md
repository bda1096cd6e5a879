# A task with a Java function was divided hundreds of times

Found by a model that did not write the code.

- **Symptom:** On a worker of 256 MB with 4 cores, a `GROUP BY` over 3 million rows with a trivial function was unfinished after 93 s, with about 300 tasks.
- **Cause:** Only one task fitted, so cores were always idle and the running task was asked to end. The JVM's start fell into its first step and counted as time per row. So each part predicted a long remainder, and was divided again.
- **Fix:** The first call of each function in a run counts as setup, which a continuation must be worth. The job now takes 14 to 18 s on a loaded machine, with 12 to 21 tasks.
- **Test:** `InputCursorTest.startOfAProcessIsNotTakenForTimePerRow`.
- **Cost:** A task whose function has a slow first batch is divided later.
