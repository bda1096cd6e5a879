# A paused worker delayed planning by 20 s

Found by a model that did not write the code (dcore-3).

- **Symptom:** A query that started just after a worker froze took 20 s, although the worker was suspected after 2.5 s.
- **Cause:** The planner read a footer from that worker. A suspicion aborted only the transfers between workers.
- **Fix:** It also closes the coordinator's reads of stored files, which continue at another copy.
- **Test:** `ClusterSimulationTest.coordinatorAbortsItsReadsOnlyFromASuspectedWorker`. It covers the failure detector; `BlockFile`'s part was checked on real processes.
- **Cost:** A wrong suspicion repeats one read. The read of a query's result is not aborted, so a worker that freezes then still delays it by 20 s.
