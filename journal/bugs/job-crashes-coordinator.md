# A job that crashed a coordinator did so after every restart

Found by a model that did not write the code (memory-4, memory-15).

**Symptom.** Planning one job exhausted the heap. The job stayed in the log, so each new process planned it again.

**Cause.** Nothing recorded what a coordinator was planning when it crashed.

**Fix.** A planner thread's name carries its job, and the JVM's error report lists all threads. After a crash, `PlanningCrashes`
plans those jobs alone, and fails one that crashes the coordinator again. A kill writes no report and blames nobody. Each
coordinator decides for itself, so a job can crash each of them twice.

**Test.** `PlanningCrashesTest`, with processes that really run out of heap. On a real cluster with a heap of 256 MB, a union of 100
JSON files with 3.6 MB of keys each crashed the coordinator twice and then failed, and other jobs ran.

**Cost.** Two renames of a thread per job. After a crash, other planning pauses while a suspect is planned. The node's directory
gains `last-crash.log` and `crashed-jobs`.
