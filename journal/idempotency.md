# Idempotency keys and retries

## A script under a used id

The last statement of a script took the request's id and the others `id#index`. A longer script under the same id therefore ran its first statement under a new key, and
got status 409 only afterwards. Now the first statement that writes takes the id, with a hash of the whole script, so a mismatch is found before any effect.

## Keeping ids

100,000 expired ids were kept as strings, and statements from the command line shared that list. The target of 60,000 jobs a night can mean 1.8 million ids in 30 days.

| Option | Heap for 1.8 million | |
|---|---|---|
| Strings in a linked set | About 250 MB, estimated | |
| A Bloom filter | About 10 MB at an error rate of 10^-9, computed | Cannot expire, and is hardly smaller |
| **Sorted segments of 64-bit hashes** | 14 MB | Segments are immutable, so snapshots share them and expiry drops whole ones |

A collision refuses a new id, about once in 400,000 years at that rate. At the cap new ids are refused, because forgetting one could commit twice. Ids that clients
generate start with `auto-` and have a list of their own. Finished runs have three budgets, so that queries cannot displace a run that may be retried.

With 140,000 one-job runs, the live heap was 53.6, 58.6, 62.1 and 57.1 MB after each 35,000, and 54.6, 58.1, 61.2 and 64.5 MB in a second run, and 58.3 to 67.1 MB in a third. The rise is in byte arrays,
probably Ratis's cached segments, since the first run's fell when its log shrank; no longer run has confirmed that. The first id was still refused. Of the three histories in [soak.md](soak.md#what-grows-on-a-coordinator), worker usage moved to disk and ids became hashes.
Stage profiles are unchanged: at most 250,000, about 60 MB by estimate.

## Retries

A retry must accept corrected SQL, so it cannot be a flag on the stored jobs. Matching jobs by table and position would repeat a committed INSERT if a statement were added
before it. Jobs are matched by a hash of their text, counting equal ones. An unmatched committed job beside an unmatched new one for the same table may be an edit, so it is refused.

The command carries an attempt number and applies only to the finished attempt before it. It needs no key of its own: repeating it can run failed jobs again, but no committed one.

`bench/faults/operations.py retries` retries 40 INSERTs from two clients at once while their tables appear two at a time, and kills the leader, the first coordinator or all three. Two runs
had 21 and 25 attempts and 28 kills each, and every row was there once.

## Unconfirmed copies

After a restart of the cluster with one erased worker, polling showed 0 under-replicated files, then 303. A worker's copies now count only after the log says that its current process
has listed them, and the figure is null without a leader. The same polling shows null, then 305.
