# Online backups

## Problem

A backup needed `cluster down` on every host and a copy of each directory, and its restore the same hosts and paths. At 400 hosts and hundreds of TB that
is no procedure. The goal: a consistent, incremental copy while jobs run, and a new cluster of another shape from it.

## Options

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What is stored | The state snapshot without members, and the catalog store's manifests and pages as parts without replicas | The Raft snapshot with its RocksDB files, the earlier plan. It is incremental by hash, but every replica list names the old workers, and an expiry would have to open a database for each backup. A list of tables only: it loses run ids, so a scheduler's repeated `run --id` would insert twice, and the running job that has the last copy of a dropped table |
| Where a restore runs | Through the log of a running, unused cluster | Seeding each coordinator's Raft directory: one step for each host, file systems on the command line's class path, and a second bootstrap path beside `RejoinGuard` |
| Who copies | Workers, one request per file on the data port, chosen by the leader among the replicas | A job with tasks: the scheduler's retries for free, but it needs a plan node, takes table locks, and would count as unfinished in its own snapshot |
| What "unchanged" means | A file with the block's id, checksum and length exists | The previous backup's list saves a request per file, but never notices a lost file, and forgets what an interrupted backup copied |
| After a failover | A new snapshot; the copied files are reused | Keeping the snapshot needs the captured state in the replicated state, and lets a chain of failovers retain files for ever |
| Order of a restore | Records, then files, then tables | Files first: garbage collection needs an exception, and progress a record of its own. With referenced files, the replica lists are the progress |

## Traps found while designing

- **Block ids repeat** after a restore of the coordinators' disks, with other content. The file name therefore has the checksum.
- **Disk marks.** A worker with blocks of job 9,000 is refused by a catalog whose next job is 1. The restore skips the job ids first, and each request carries the history.
- **A directory that is not shared** would give a complete backup whose files are on 400 local disks. Each worker must find the leader's marker before it writes.
- **A frozen former leader** could delete a file that the next backup has just found present. An expiry deletes only blocks that have left the catalog, which is final.
  It could also write its manifest after an expiry. A tombstone takes the manifest's name first.
- **Failing a restored job** makes every coordinator delete its output directory, which the original may have committed. The backup omits that directory and the pending commit.

## Found by an independent test

- **A cluster that was rolled back to a copy of its directories** has the original's id. Its `backup --keep 1` succeeded and expired the only backup with the later commits.
  The manifest now has the latest epoch, and a cluster whose history lacks the newest backup's epoch or job ids is refused. A new id for every copy was rejected: a move to another disk would cost a full backup.
  A copy that backs up first is [refused until it is confirmed](bugs/restored-cluster-deletes-shared-files.md).
- **`INSERT OVERWRITE DIRECTORY` on a parent of the location** deleted all backups, although it refuses nested Iceberg tables; so would `remove_orphan_files`. Both now look for the file `willow-backups`,
  which also protects another cluster's backups.
- **A repeated `restore` without `--backup`** completed the backup that had begun, although the location had a newer one. A new request is now refused; a new leader still continues.
- Nothing was lost in 10 backups of about 620 files with `--keep 1` during overwrites, updates and drops. The faults: the leader frozen while copying, and three times inside the expiry while its successor took
  two backups; the leader killed or removed; all nodes killed; a worker erased or drained; a cancellation. Each location was restored, and had every earlier commit.
- One night with all three coordinators replaced, a rolling upgrade to the next level and 15 backups: no job failed. Five backups were restored with every earlier commit, and the last one's 60 outputs matched DuckDB.

## Measurements

Two workers of 256 MB and 2 cores, one disk for everything, load average 60 to 100 on 32 cores. Three runs each; `cp` and `--verify` once. Each restore had the original's row hash.

| Files | `cp`, `sync` | Backup | Unchanged | `--verify` | Restore, 2 copies | Worker's peak RSS in the restore | Catalog |
|---|---|---|---|---|---|---|---|
| 23, 554 MB | 0.6 s | 1.6, 1.4, 1.3 s | 0.1, 0.0, 0.0 s | 0.4 s | 2.5, 2.6, 3.0 s | 99 MB | 24 KB |
| 20,012, 5.6 MB | 13.2 s | 16.0, 19.0, 19.1 s | 3.6, 4.0, 4.0 s | 5.2 s | 34.5, 37.6, 29.8 s | 104 MB | 336 KB |

Large files run at 40% of `cp`, with direct I/O and two checksum passes. Small files are near the disk's rate of syncs. Nothing was tuned.
The leader handles every file, at 5,000 a second here; its limit on an idle machine is unknown. At that rate 1.5 million files of 128 MB take 5 minutes, but 200 million take 11 hours.
Requests with several files, and trusting the previous list, are the next steps.

## Fault runs

8,003 files, three coordinators, a 20 KB catalog buffer and a snapshot every 64 entries. During the backup, with partition overwrites running: the leader killed, a worker killed,
a worker frozen and the leader frozen for 7 s. During the restore on four workers: the same, and a worker's disk erased. Each took three attempts (19 s and 29 s), no job failed, and the hashes matched, also after a restart.
A sealed run of 1,100 inserts, backed up after 334, ended with 1,100 distinct rows after `--retry-failed` on the restored cluster.

**A wrong guess:** deleting an interrupted attempt's marker would free enough space for its tombstone. On a full 12 MB tmpfs, an attempt had failed before its marker,
so the expiry failed with ENOSPC, just when it was needed. It now deletes the expired catalogs first, and a failed start removes its empty directories.
