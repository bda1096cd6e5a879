# Concurrent commits to one directory were slower than serial ones

Found by a model that did not write the code.

- **Symptom:** 300 overwrites of different partitions took 81 s and 140 s of the coordinator's CPU time, against 37 s and 16 s with `--max-jobs 1`.
- **Cause:** Up to 128 jobs raced for each version. Every loser listed its partition, logged its intent and helped to apply the winner's commit.
- **Fix:** A coordinator's jobs take a `CommitLease` of the directory in turn. It only saves work, and expires after 2 s, so a job that hangs stops no other.
  An overwrite of a table in Willow's own catalog no longer waits for an earlier job that only writes other partitions; it never waited for a later one.
- **Result:** 11 s and 9 s of CPU time, against 22 s and 14 s with `--max-jobs 1` in the same run.
  With three coordinators and 200 jobs, their CPU time fell from 152 to 15 s for new partitions, from 149 to 12 s for appends, and from 23 to 16 s for replaced partitions.
  Jobs that also read the table wait for each other as before, and took 36 s in both releases. Each was run once.
- **Trap:** An overwrite waits for earlier readers, which may need the lease for their own commit. So a job that would wait releases it first. The same holds for a metastore commit that delays queries.
- **What failed:** The first lease was keyed by the directory alone. The fault tests model two processes by two stores in one JVM, so it removed their interleavings and made them six times slower. The key now includes the store.
- **Tests:** `CommitContentionTest`, `CommitLeaseTest`.
- **Remaining:** The coordinators race with each other. Each commit lists the directory's log, which on a local disk reads all its names.
