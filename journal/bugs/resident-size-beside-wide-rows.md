# A 256 MB worker exceeds its resident limit

Found by a model that did not write the code (memory-16, K28).

- Symptom: After many different jobs, a task with five values of 8 MB took the worker's peak to 274,020 KiB.
- Cause: The JVM had grown above 152 MB, and the task's minimum of up to 104 MB cannot be revoked. The pool also has a floor of 52 MB. One peak had 98 MB of pool, 45 of heap, 35 of class archive, 15 of the JVM's library and 14 of compiler memory.
- Fix: The pool has no floor. While minimums keep it from shrinking, the worker trims the JVM, and replaces it if that is not enough. See [resident size](../resident-size.md#a-minimum-beside-a-grown-jvm).
- Failed attempts: Clearing soft references at each full collection gave 272,756 KiB. Dropping the read-only pages of the library and the archive with `madvise`, up to ten times a second, gave 264,420 and 267,272 KiB, because the archive's pages returned at once.
- **Status:** fixed.
- Test: `ResidentSizeFloorTest.poolAndJvmStayWithinTheLimit`, `JvmTrimmerTest`, `ResidentLimitTest`
