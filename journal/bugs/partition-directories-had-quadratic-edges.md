# A run that writes thousands of partition directories took minutes to order

Found by the model that fixed [the scans of lock queues](lock-queues-were-scanned.md), with a benchmark of 24 shapes of runs at two sizes. It called `JobOrdering` directly, without a cluster.

- **Symptom:** 2,000 jobs of `INSERT OVERWRITE DIRECTORY '/t/p=N'` and 2,000 readers of the table took 18 to 20 s of CPU time to order, and 500 of each 1 s.
  1,200 files that write such a directory and then `ADD PARTITION` took 85 s, and 300 took 2 s.
- **Cause:** Each directory is a name of its own, so its writers form no chain. Every user of the table compared its location with each of them, and got an edge from each.
  For each later writer it also intersected the earlier ones, and each optional edge searched all jobs that follow.
- **Fix:** A lock that several jobs hold finds its overlaps once. `JoinChains` adds two vertices for each writer, so one edge stands for those from all earlier or to all later writers.
  `AcyclicEdges` proves most optional edges acyclic from one topological order.
- **Result:** 4,000 writers and 4,000 readers take 0.2 to 0.5 s in each shape.
- **Check:** 20,000 random runs were ordered by the classes before and after. The 16,809 without a cycle had the same order and priorities.
  The other 3,191 had a cycle in both. In 321 of them the result differed, because the search finds another of several cycles first.
- **What failed:** The first version joined only the earlier writers. `ADD PARTITION` reads its table's location, and so follows the later ones too; that shape stayed cubic.
- **Tests:** `JobOrderingTest.writersOfPartitionDirectoriesAreOrderedWithLinearWork`, `LocationOrderingModelTest`.
- **Remaining:** Readers that each have another glob over those directories (`readersOfDifferentGlobsAreOrderedWithLinearWork`; 50 s for 2,000 of each).
  By reading, also directories that have several writers each, and readers of the whole table before writers whose directories are nested or also written through the table.
