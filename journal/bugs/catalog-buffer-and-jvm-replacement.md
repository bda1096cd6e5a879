# Two memory bounds that do not hold

Found by a model that did not write the code (N46 and N48), by reading the manual. Both are open; no fix was attempted.

| Case | Why it is open | Test that is expected to fail |
|---|---|---|
| A worker replaces its JVM when minimum reservations do not fit beside it. That ends all its tasks, and the second time fails a job | Minimums cannot be revoked, so the alternative is the kernel's kill. Admission knows neither the width of computed rows nor the JVM's later size | `ResidentLimitTest.jobIsRefusedOrCommitsWithoutLosingItsTasks` |
| While the catalog's store cannot be written but the log can, as under `noexec`, its buffer on the heap grows | A replica must apply each committed entry. A bound needs the leader to hold back commits for any replica's store, or that replica to stop | `CatalogStoreTest.bufferIsBoundedWhileTheDiskFails` |
