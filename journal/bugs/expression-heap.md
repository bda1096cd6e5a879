# Patterns and JSON keys ended a worker

Found by a model that did not write the code (memory-8, K29).

- Symptom: Keyword lists, 3,000 groups, `(?U)`, computed `LIKE` patterns and paths, long JSON keys and a large partition value exhausted the heap.
- Cause: None was in a heap budget. SafeRE's state cache grows with the square of the alternatives: 1.7 MB for 300 keywords, 13 MB for 1,000 and 153 MB for 4,000.
- Fix: Admission counts a pattern by its length. SafeRE's states [have a limit](regex-state-cache.md), after estimates of them failed. Large parsed arguments are leased and softly referenced. The other sizes are checked before allocation.
- Cost: Long lists of keywords backtrack, as in Spark.
- Test: `MemoryLimitsTest.expressionCommitsOrNamesItsLimit`, `hugePartitionValueFailsOnlyItsJob`.
