# A commit retries a permanent error of the metastore's database

- **Status:** open

Found by a model that did not write the code.

- **Symptom:** `INSERT INTO t VALUES (1, 'a b'), (2, 'a b ')`, with the second column as the partition, runs until it is cancelled. `willow job list` shows "One or more instances could not be made persistent". The files are committed, but their partitions are not registered.
- **Cause:** Derby ignores trailing spaces, so the two names violate a unique index. The metastore reports that, like an outage, as a `MetaException`.
- **Possible fix:** End the job with `COMMIT_OUTCOME_UNKNOWN` once the same request has failed several times while reads succeed.
