# The catalog off the heap

## Problem

At 53 bytes per file and about 600 per commit, 60,000 jobs a night fill the default heap of every coordinator within weeks. Each snapshot
encoded the whole catalog: 16 s for 10 million files.

## The store

| Option | Verdict |
|---|---|
| MVStore, which has the history | Pure Java, but one mutable file: no incremental snapshot or backup |
| Evict whole idle tables | Keeps the old code, but one large table would still fill the heap, and stall the loop when it is loaded |
| RocksDB as the durable state, with the applied index in it | Two recovery paths that must agree, beside a Raft directory whose repair was hard to get right |
| **RocksDB as a disposable copy of a snapshot's files** | Chosen. Only the log and the snapshots are durable, as before |

A checkpoint's files become [attachments](large-runs.md) by hard link. A crash at any step leaves at most files that no snapshot lists.

Flushing for each snapshot would stop the log for as long as the flush and the hashing take. So changes collect in a buffer that the
snapshot includes, and a thread flushes it at 8 MB. That also means that a full disk cannot fail an apply, and that a small cluster
never loads the native library. `RocksDB.resume` has no Java binding; on a filled tmpfs the database resumed by itself.

Three kinds of records need only point lookups: a manifest, a job's manifest ids, and a page of up to 128 segments. A bitset of job ids
on the heap replaces range scans.

## Reference counts

A file is deleted when no retained version has it. Versions share pages, and a manifest counts the pages with each file. An append copies
its table's last page, which would read and write 128 manifests, and again when the original is released.

| Option | Verdict |
|---|---|
| Birth and death versions, with lists of dead segments as in ZFS | Exact and cheap, but a restore of a version and a drop each need their own rules |
| **Count a copied page's references on the heap, until the original's release cancels them** | Chosen. Beyond 16,384 segments the oldest are written |

The simulation found one mistake at once: a listener read a commit's files before the end of the step had stored their manifest.

## Result

`bin/bench catalog DIR 5000 1000`: one replica's state without Raft, 10 files per commit, 400 workers, a heap of 2 GB, a busy machine, one run.
It predates the cache of decoded pages, which adds up to about 50 MB.

| Commits | Heap, MB | Snapshot file, MB | Store, MB |
|---|---|---|---|
| 500,000 | 25 | 4 | 106 |
| 2,500,000 | 34 | 7 | 446 |
| 5,000,000 | 38 | 8 | 872 |

Each 500,000 commits left 120 to 160 MB of new files. Verifying and restoring the last snapshot took 0.65 s, with the files in the page cache and the
optimizing compiler. The slowest of 100 listings of one day's files took 39 ms, and of 100 replacements 24 ms.

## 200 million files

`bin/bench catalog DIR 20000 1000`, one run of 38 minutes on 32 cores at a load of 70 to 170. It now commits table by table: day by day, the last pages of 20,000
tables missed the cache, and it made under 5,000 commits a second.

| Commits | Heap, MB | Snapshot file, MB | Store, MB |
|---|---|---|---|
| 500,000 | 56 | 3 | 82 |
| 7,000,000 | 77 | 11 | 1,180 |
| 12,500,000 | 87 | 14 | 2,113 |
| 20,000,000 | 110 | 23 | 3,382 |

The heap is not flat: it grows by about 3 bytes per commit, for the page summaries and the block digests. The slowest of 100 listings of one day took 231 ms, and of
100 replacements 122 ms. Both are the catalog's part alone, without a plan or the log.

I then put that snapshot and its attachments into the Raft directories of three real coordinators with TLS and the default heap. No worker was up, so the leader
found every file lacking a copy. On 16 cores of the same machine, at a load of 150, three rounds:

| | Target | Measured |
|---|---|---|
| From the leader's kill to an answered request | 10 s | 2.0, 2.0, 1.9 s |
| `restart-node` | 10 s | 20.4, 19.1, 19.2 s. With an empty catalog 14.2, 15.8, 16.1 s |
| Heap after a collection | Flat | 114 to 118 MB on a follower, 152 to 167 MB on the leader |

The restart misses its target on that machine, also with an empty catalog. The catalog adds about 4 s, as in the benchmark: a start hashes all 3.4 GB before it
opens the log. Its restore blocked the loop for up to 5.4 s. Verifying in the background would let a damaged replica vote, so I left it. An idle machine was not tried.

### A repair of the whole catalog

The repairer kept every manifest for which its queue had no room. The loss of one rack of ten affects 27% of the files, and so nearly every manifest of ten files:
several GB at this size, on each leader in turn. `ManifestQueue` now keeps 15 MB of them, and one bit for each further job. Pausing the scan instead would have delayed
the files with a single copy, which it finds first. The old behavior follows from the code, and was not run at this size.

## What is left

- While a worker is down, the repair scan and the status read every manifest, now from the store. A count of the files by their number of copies
  avoids that only if all workers are up and on different hosts. An index by worker in the store would avoid it always.
- The check of disks on one host keeps the manifests of all affected files on the heap.
- An overwrite and a plan read all pages of their table. Bounds of the partition values in each page's summary would skip most.
- Finished jobs are still compressed on the heap, up to their fixed limits. Their history was already on disk.
- Job ids above 2^31 do not fit the bitset.
