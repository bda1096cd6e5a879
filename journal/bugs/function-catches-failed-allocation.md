# A function that lacked native memory committed NULLs

Found by a model that did not write the code.

- **Symptom:** A function with `catch (Throwable)` or `except Exception` returned NULL when a direct buffer, a `Deflater` or `hashlib.scrypt` did not fit its process: up to 1,000 of 1,000 rows. If it wrapped the error, the job failed although the worker had room.
- **Cause:** The limit made allocations fail, and only some failures were recognized: the JVM's heap and metaspace, and a list of Python exceptions. A library may turn a failed `malloc` into anything.
- **Fix:** No allocation fails without a trace. The seccomp filter ends a process that asks for more than its whole size at once. `RLIMIT_DATA` is one such size above the limit, so the kernel refuses only a process that has already passed the limit. `MemoryLimit` reads the kernel's peak sizes before any reply counts, and the batch is repeated in a larger process. The JVM counts direct buffers itself, so it aborts at every `OutOfMemoryError`.
- **Test:** `FunctionFaultTest.caughtLackOfNativeMemoryGivesNoWrongResult`; `test_caught_native_failure_gives_no_wrong_result` in `test_functions.py`.
- **Cost:** Between two samples a child can touch memory above its limit, at most its size again, so a busy child is sampled every 2 ms instead of 10. Each reply costs one read of `/proc/PID/status`. The kernel keeps no peak of private data, so a file that was mapped and unmapped counts as data and can cause a larger process. A Python function that allocates without end passed its size by at most 5 MB in 18 processes, on a machine with three times as much load as cores. [Timings](function-sandbox.md#cost).

| Rejected without a trial | Why |
|---|---|
| No `RLIMIT_DATA`, only samples | The children of a paused worker would have no limit |
| A seccomp notification for each `mmap` and `brk` | A signal interrupts the wait, and `malloc` sees `EINTR`. The node would need `pidfd_getfd`, which needs the right to trace |
| `RLIMIT_AS`, for which `VmPeak` is exact | It counts libraries and reservations without access |
| No limit on direct buffers | That limit starts the collection that frees unused buffers |
| A memory cgroup for each child | It needs a delegation that many hosts deny |
