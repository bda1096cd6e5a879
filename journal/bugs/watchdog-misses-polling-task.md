# The watchdog missed a task that polled beside working ones

Found by a model in a design review (K38).

**Symptom.** By reading: such a hang was never reported.

**Cause.** The watchdog compared the progress of all tasks together.

**Fix.** It also reports one task that has held a core for the timeout without using scratch or pinning a page. Time spent waiting
does not count.

**Test.** `TaskExecutorTest.watchdogReportsATaskThatPollsBesideAWorkingOne`.

**Cost.** One map entry per task.
