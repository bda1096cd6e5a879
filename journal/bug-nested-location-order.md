# Jobs on nested locations can run in another order than listed

Found by a model that did not write the code (wdisk-1, wdisk-2).

- **Status:** open. No fix was tried.
- **Symptom:** A reader between the writers of a table and of its partition's directory runs after both. If the second reads its output, the run fails as
  a cycle, which 1bff178b did not. Two writers of a hidden subdirectory under two names can swap.
- **Cause:** `JobOrdering` fixes a reader's position only by an equal location, and drops all edges between the writers of a hidden output.
- **Left to try:** Count a literal location that contains the reader's. Drop only the edges to the parent's writers.
- **Test:** `JobOrderingTest.readerStaysBetweenTheWritersOfATableAndOfItsPartition` and `writersOfAHiddenSubdirectoryKeepTheirOrder`, which are expected to fail.
