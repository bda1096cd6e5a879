# Tasks on an overloaded host counted as long, and their CPU time was five times too high

Found by a model that did not write the code, on 800 workers of 256 MB that shared 80 processors.

- **Symptom:** Two jobs over a billion rows discarded 567 attempts as `LONG_TASK`, and their reports had five times the `cpu_seconds` that the hosts had.
- **Cause:** A task's CPU time was its time on one of the worker's cores. With 160 such cores on 4 processors, most of that is spent in the kernel's run queue.
  So cheap rows seemed expensive enough for phases, and short tasks long enough for checkpoints.
- **Fix:** `CpuShareMeter` scales that time by the process's CPU time over all its tasks' time on a core. The rest counts as queueing. See [the measurements](../overloaded-hosts.md).
- **Test:** `TaskExecutorTest.timeOnACoreWithoutAProcessorIsNoCpuTime` and `CpuShareMeterTest`.
- **Cost:** One system call every 200 ms. The ratio includes the process's other threads, so a task's CPU time can still be up to about twice its own.
