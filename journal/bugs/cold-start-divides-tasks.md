# A cold JVM's first rows made a task look long

- **Found by:** a model that did not write the code, as the collapse of large jobs on 800 small workers.
- **How it showed:** most reducers were discarded as `LONG_TASK`, and their parts overloaded the hosts.
- **Cause:** `MeteredInput` divided a task after 200 ms if a row took over 50 µs. A cold worker's first steps are that slow.
- **Fix:** that rule is deleted. [The measurements](../overloaded-hosts.md#the-rule-that-discarded-the-reducers) have the attempt that failed.
- **Cost:** a task with very slow rows on a busy cluster discards 2 s instead of 0.2 s, once.
- **Test:** `MeteredInputTest.coldStartDiscardsNoTask`, which failed without the fix.
