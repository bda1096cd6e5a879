# A cold JVM's first rows made a task look long

- **Found by:** a model that did not write the code, as the collapse of large jobs on 800 small workers.
- **How it showed:** most reducers were discarded as `LONG_TASK`, and their parts overloaded the hosts.
- **Cause:** `MeteredInput` divided a task after 200 ms if a row took over 50 µs. A cold worker's first steps are that slow.
- **Fix:** that rule is deleted. [The measurements](../overloaded-hosts.md#the-rule-that-discarded-the-reducers) have the attempt that failed.
- **Cost:** a task with very slow rows on a busy cluster discards 2 s instead of 0.2 s, once.
- **Regression:** a second model found that a drain then waited for reducers of 15 to 45 s, which only the deleted rule had divided. A drain now divides a task with slow rows that has two thirds of its work left, and otherwise waits up to 30 s for it.
- **Test:** `MeteredInputTest.coldStartDiscardsNoTask`, which failed without the fix.
