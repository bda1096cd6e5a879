# Patterns and JSON keys ended a worker

Found by a model that did not write the code (memory-8, K29).

- Symptom: Keyword lists, 3,000 groups, `(?U)`, computed `LIKE` patterns and paths, long JSON keys and a large partition value exhausted the heap.
- Cause: None was in a heap budget. SafeRE's state cache grows with the square of the alternatives: 1.7 MB for 300 keywords, 13 MB for 1,000 and 153 MB for 4,000.
- Fix: Admission counts a pattern by its length. `RegexBudget` estimates the states and groups; a pattern that does not fit the lease uses the JDK's matcher. Large parsed arguments are leased and softly referenced. The other sizes are checked before allocation.
- Cost: Lists above about 500 keywords (256 MB) or 950 (2 GB) backtrack, as in Spark. SafeRE has no setting for its cache.
- **Status:** open for such a list on a text above 1 MB, which now fails with a limit (xsql-5; `longKeywordListSearchesALargeText` is expected to fail). The former matcher could end the worker, so the fix stays.
- Test: `MemoryLimitsTest.expressionCommitsOrNamesItsLimit`, `hugePartitionValueFailsOnlyItsJob`.
