# A 256 MB worker exceeds its resident limit

Found by a model that did not write the code (memory-16, K28).

- Symptom: After many different jobs, a task with five values of 8 MB took the worker's peak to 269,392 KiB.
- Cause: The JVM had grown above 152 MB, and the task's minimum of up to 104 MB cannot be revoked. The pool also has a floor of 52 MB.
- Fix: None. A smaller guaranteed pool would lower the documented row sizes, and failing the task would make its outcome depend on the worker's past. Neither was built.
- **Status:** open.
- Test: `ResidentSizeFloorTest` is expected to fail; it shows the floor, not the pinned minimum.
