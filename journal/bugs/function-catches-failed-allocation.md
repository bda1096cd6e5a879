# A function that lacked native memory committed NULLs

Found by a model that did not write the code.

- **Symptom:** A function with `catch (Throwable)` or `except Exception` returned NULL when a direct buffer, a `Deflater` or `hashlib.scrypt` did not fit its process: up to 1,000 of 1,000 rows. If it wrapped the error, the job failed although the worker had room.
- **Cause:** The limit made allocations fail, and only some failures were recognized: the JVM's heap and metaspace, and a list of Python exceptions. A library may turn a failed `malloc` into anything.
- **Fix:** No allocation fails without a trace. The seccomp filter ends a process that asks for more than its whole size at once. `RLIMIT_DATA` is one such size above the limit, so the kernel refuses only a process that has already passed the limit. `MemoryLimit` reads the kernel's peak sizes before any reply counts, and the batch is repeated in a larger process. The JVM counts direct buffers itself, so it aborts at every `OutOfMemoryError`.
- **Test:** `FunctionFaultTest.caughtLackOfNativeMemoryGivesNoWrongResult`; `test_caught_native_failure_gives_no_wrong_result` in `test_functions.py`.
- **Cost:** Between two samples a child can touch memory above its limit, at most its size again, so a busy child is sampled every 2 ms instead of 10. Each reply costs one read of `/proc/PID/status`. A Python function that allocates without end passed its size by at most 5 MB in 18 processes, on a machine with three times as much load as cores. [Timings](function-sandbox.md#cost).
- **Found by a tester of the fix:** Closing a mapped file of 600 MB failed the job, and so did mimalloc's first reservation of 1 GB (v-sandbox-2, 3).
  - Two environment variables make mimalloc reserve its address space without access (`test_mimalloc_reserves_only_what_it_uses`).
  - The kernel keeps no peak of private data, so whatever was unmapped counts as data. This is open (`PythonFunctionTest.unmappedFileNeedsNoMemory`).
  - An attempt repeated such a batch with `RLIMIT_DATA` raised by twice the unmapped size. A second model then had a child reach 1,252 MB on a paused worker of 512 MB. That is worse than a failed job, so the attempt is undone (`test_unmapped_file_raises_no_kernel_limit`).
- **Open:** A function gets NULL from `malloc`, frees its untouched buffers and maps a large file, all between two samples. The mapping returns `VmPeak - VmSize` to 0, so the wrong result counts (`PythonFunctionTest.mappingHidesNoFailedAllocation`). Counting all growth of the address space as data fixes that test, but libraries and reservations then count too: on a worker of 384 MB, a plain function that imports pandas failed, and so did one that uses mimalloc.

| Rejected without a trial | Why |
|---|---|
| No `RLIMIT_DATA`, only samples | The children of a paused worker would have no limit |
| A seccomp notification for each `mmap` and `brk` | A signal interrupts the wait, and `malloc` sees `EINTR`. The node would need `pidfd_getfd`, which needs the right to trace |
| `RLIMIT_AS`, for which `VmPeak` is exact | It counts libraries and reservations without access |
| No limit on direct buffers | That limit starts the collection that frees unused buffers |
| A memory cgroup for each child | It needs a delegation that many hosts deny |
