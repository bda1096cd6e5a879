# Jobs on nested locations ran in another order than listed

Found by a model that did not write the code (wdisk-1, wdisk-2).

- **Symptom:** A reader between the writers of a table and of its partition's directory ran after both. If the second read its output, the run failed as
  a cycle, which 1bff178b did not. Two writers of a hidden subdirectory under two names swapped, which erased an insert.
- **Cause:** `JobOrdering` fixed a reader's position only by an equal location, and dropped all edges between the writers of a hidden output.
- **Fix:** `LocationOrdering` has one relation: two jobs write one table if their locations are equal, or one writes a partition directory that the other may write.
  Such writers keep their order, and a reader of that table between them keeps its position. Any other move is dropped if it would close a cycle, unless the input has no earlier writer.
- **Failed attempts:** Letting any earlier writer that may overlap fix the position made readers miss their only writer (wcore-2). Equal locations alone caused this bug.
- **Regressions of the first fix** (blake-4, 6, 7, 9): An overwrite that deletes a plain subdirectory could run after that subdirectory's later writer; that order is now mandatory. A move across a plain subdirectory, or behind a writer of the reader's own target, no longer closes a cycle.
  `runOnNestedLocationsKeepsItsValidOrder` and `overwriteThatWouldDeleteALaterJobsOutputFailsAsACycle` show them.
- **Also:** The model test showed that `INSERT OVERWRITE DIRECTORY` locked its inputs whole despite a `WHERE` clause, which gave false cycles. It still does across a `USING` join.
- **Test:** `LocationOrderingModelTest` compares random runs with a serial execution: 3,000 seeds, and 100,000 once. `JobOrderingTest.readerStaysBetweenTheWritersOfATableAndOfItsPartition` and `writersOfAHiddenSubdirectoryKeepTheirOrder`.
- **Cost:** One search of the run's graph for each job with an optional move.
