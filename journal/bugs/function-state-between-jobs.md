# A job's rows depended on the jobs before it

Found by a model that did not write the code, by reading the manual.

- **Symptom:** A function that keeps its first argument in a static field returned the argument of an earlier job.
- **Cause:** An idle child served all jobs of its user that had the same jars.
- **Fix:** A worker's child serves one job or one Spark Connect session. Those are the units that Spark runs as one application. The session's id is appended to the user name in the plan, which a worker of feature level 8 only compares, so no format changes.
- **Test:** `FunctionFaultTest.jobDoesNotSeeTheStateOfAnEarlierOne`, and `test_session_does_not_see_the_state_of_another` in `test_functions.py`. Two tests replace `laterJobsReuseProcesses`, which demanded the sharing.
- **Tried:** One job for each child, also in a session. The second night of `bench/speed/user_functions.py` took 67.5 and 98.2 s instead of 28.3 and 24.2 s, since each JVM compiles Hive's classes again. Spark does not pay that within an application.
- **Rejected:** A class loader for each job. It leaves system properties, the default time zone, threads and files shared, and a JNI library cannot be loaded twice.
- **Cost:** A SQL job outside a session starts its own children. A night of short SQL jobs with Java functions can so be about three times as slow, as in that trial; it was not timed itself. [Sessions](function-sandbox.md#cost) keep their warm processes.
