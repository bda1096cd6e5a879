# A coordinator whose log write failed could deadlock

Found when `RaftNodeTest` hung at a load average of 120.

- **Status:** fixed
- **Symptom:** After a failed write the coordinator never reopened its log, and did not stop.
- **Cause:** In Ratis 3.3.1, `SegmentedRaftLog.close` takes the write lock and joins the cache eviction thread. That thread takes the same lock,
  uninterruptibly. A new segment both wakes it and is the likely first write to fail on a full disk. Willow's supervisor then blocked on the read lock.
- **Fix:** While a log has failed or is closing, `LogCloseWatchdog` interrupts a thread that is in that join at two checks 2 s apart.
- **Rejected:** An interrupt from `notifyLogFailed` would reach Ratis's file channels in every failure. Stopping the eviction thread first needs reflection, and
  would wait for an appender that holds the lock while the writer's queue is full.
- **Test:** `LogCloseWatchdogTest` builds the cycle from Ratis's own `AwaitToRun`. The race inside a real server was seen once, in a thread dump, and is not reproduced.
