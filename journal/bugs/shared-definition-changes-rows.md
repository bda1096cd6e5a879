# Sharing a deep chain of CTEs changed the rows of other CTEs

Found by a model that did not write the code.

- **Symptom:** If only one query of an `UPDATE`, `MERGE` or multi-insert read such a chain, their sources differed: rows were skipped, lost or repeated. An unrelated CTE lost its row order and its file names.
- **Cause:** The chain made its query store every definition with two references inside. A stored result has other column ids, by which ties are broken, and hides the table that `rand` hashes.
- **Fix:** A definition whose copy is no larger than its text is never stored, nor is one that only selects from files. Below ties and random values a definition is stored only if it is exponential itself, which is the same in every query. A stored result's name says if its rows are literals. A deterministic user function no longer prevents sharing.
- **Rejected:** Storing only exponential definitions, or never those of literals. The seventh level then has 128 copies of the first, and a query of literal joins took 10 s instead of 0.3 s on a loaded machine.
- **Test:** `SharedDefinitionTest`, and `SparkCompatibilityTest.sharingADefinitionChangesNoResult`.
- **Cost:** A statement of several queries has those 128 copies if each level breaks ties. Its nested views break ties by all their columns, as the outermost ones did.
- **Regression of the fix,** found the same way: A final `LIMIT` made six levels over a union of 31 branches exceed 10,000 operators. If the copies below ties exceed a limit, a statement of one query is now bound again without them. Never copying there would be faster (0.2 s instead of 1.2 s with 12 branches), but two statements that split one view could then draw different values. Test: `SharedDefinitionTest.tiesAboveAChainOfALargeSourceRun`.
- **The same in a statement of several queries:** There only some queries might share, and rows would be lost. So the choice depends on the operator alone: it reads stored results if the copies below it exceed the limit by themselves, which no query could run. A query that also needs a copy of one of these inputs is refused. Counting the size into `isExponential` would have made large stacks of views share, which are right as copies. Test: `multiInsertWithTiesAboveAChainOfALargeSourceRuns`.
- **Second fix:** Three cases remained. One query copied an exponential source while another stored it, if only the first used its row order or called a nondeterministic function. Two statements differed if only one exceeded the limit. A multi-insert that exceeded it only as a whole was refused. Instead of making all queries choose alike, the choice now has no effect, and the modes and size rules above are deleted:
  - A scan's columns get their ids in the order of the definition's, so ties need no copy.
  - A copy of an exponential definition has the columns of a scan, and a random value sees it as one.
  - Any other definition below a seeded value is bound as a copy. `CopyMerger` then replaces the unchanged copies by scans with the same column ids.
- **Rejected for it,** without building them: Binding all definitions that are not exponential as copies, which a stack of a hundred views would take beyond 20,000 references. Hashing the outputs of every definition that can be shared, which would change the seeded samples of small queries and evaluate unread columns.
- **Its tests:** `clausesSelectTheSameRowsOfALongChainIfOneUsesItsOrder`, `twoStatementsSplitAChainOfALargeSourceAlike`, `multiInsertWithTiesAndOtherReadersOfAChainRuns` and `sharingChangesNoTieOrRandomValue`.
- **Its cost:** Seeded values above an exponential definition that was copied differ from those of the previous release. A seeded value above definitions that are not exponential, but expand to over 20,000 references, is refused.
