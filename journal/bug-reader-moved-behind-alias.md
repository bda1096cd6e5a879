# A reader was moved behind a later writer of its directory

Found by a model that did not write the code (vcore-1).

- **Symptom:** A reader between two writers of one directory saw the second one's rows if they used different names, or the run failed as a cycle.
- **Cause:** `JobOrdering` decided for each name alone whether the reader precedes all writers.
- **Fix:** It decides over all writers of overlapping locations. Locations depend on the order by name, so that is computed again if a reader must stay.
  A reader still follows a later file that may create its table.
- **Test:** `JobOrderingTest.readerKeepsItsPositionAmongWritersWithDifferentNames`.
- **Cost:** A second sort for such runs. A reader of a directory that is listed between the writers of two subdirectories no longer sees the second.
