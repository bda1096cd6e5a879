# Managed tables with millions of files

## Problem

A stored file cost 550 to 870 bytes on each coordinator, and every commit copied and counted the table's whole list: with
1.5 million files, one append blocked the event loop for 0.55 s. A commit's files were one log entry, and repair, listings
and the status walked all files in one turn. Jobs were ordered per table, and appended files were never merged.

## Where the file list lives

| Option | Verdict |
|---|---|
| Iceberg manifests in the block store, and a pointer in the log | Not built. Every commit would write and sync three more replicated files, DDL would need workers, and Iceberg has no TINYINT, interval or row order. Repair and garbage collection need an entry per block anyway |
| **Packed, immutable manifests in the replicated state** | Chosen. The heap still grows with files, but by a tenth |

A manifest has up to 4,096 files of one job in arrays: 32 bytes of data, 12 of replicas, 4 for lookup and references. A
version is a list of shared segments, each one partition's run in a manifest, so commits and pruning cost time per segment.
A large commit logs one manifest per entry. Walks over files take 16,384 files per turn, and the repair queue is bounded.

Replicas that upgrade from different snapshots get different manifest ids, because a released snapshot omits dead files.
So the command that replaces files names them by their position in the table, which is equal everywhere.

`bin/bench large-table managed`: one JVM with a 4 GB heap and ZGC, the real control plane and planner, a log that is encoded
but not written, 400 absent workers (every file is under-replicated), load 40 on 24 cores, one run.

| 10,000,270 files over 365 days | Median | Maximum | Slowest turn, CPU / with pauses |
|---|---|---|---|
| Append one day | 201 ms | 740 ms | 35 / 50 ms |
| Replace one day | 207 ms | 212 ms | 22 / 22 ms |
| Plan one day | 127 ms | 504 ms | 12 / 12 ms |
| Encode a snapshot | 16 s | 18 s | 12 / 46 ms |
| Drop the table | 58 ms | | 40 / 49 ms |

The heap was 532 MB, or 53 bytes per file. The surprise was the snapshot. It is cheap on the event loop, but Ratis applies
no entry while it waits for one, so every job would have stalled for 16 s. An encoding that exceeds 100 ms now continues on
its own thread, and a later request stores it. Writing the file and restoring a snapshot still block for seconds at this size.

Still proportional to segments: a commit to a table with a million one-file partitions copies a million references.

## Order by partition

Locks are taken at submission, when the table may not exist yet, so they come from the text: the constants of `PARTITION`,
and comparisons with constants above a table. A scope need not name a partition column; disjoint rows suffice. Types are
unknown too, so `'01'` overlaps `1`, and digit strings are ordered only at equal length. Planning first and locking
afterwards would be exact, but needs every earlier job's output.

A job compares itself with at most 128 earlier ones, which keeps a run of 10,000 backfills linear.
In `bench/lake/measure_tables.py`, the last of seven backfills started after 0.02 s and the first ended after 1.6 s.

## Compaction

The leader submits a job when a partition ends with 32 appends below 8 MB each. Only a tail is rewritten, which keeps the
row order. Counting small *files* instead would rewrite a large append of many small files again and again. Its failure
skips no other job.

10,000 appends of 100 rows in one run (366 s, load 90) were compacted once, after the last of them, to 21 files. They then
scanned in a median of 125 ms against 104 ms for the same rows written once (15 alternating runs; maxima 541 and 160 ms).
The scan before compaction was not measured. A table whose queue of writers never empties is never compacted.

## Tags

A tag in the log or in a message is the hash of a variant's name, which forbade renames. Numbering every variant would
have changed all stored data for no gain, so `@Tag` keeps the old name where a class is renamed.
