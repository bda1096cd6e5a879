# A reader was moved behind a later writer of its directory

Found by a model that did not write the code (vcore-1).

- **Symptom:** A reader between two writers of one directory saw the second one's rows if they used different names, or the run failed as a cycle.
- **Cause:** `JobOrdering` decided for each name alone whether the reader precedes all writers.
- **Fix:** It decides over all writers of the reader's location. Locations depend on the order by name, so that is computed again if a reader must stay.
  A reader still follows a later file that may create its table.
- **Failed attempt:** Counting every writer that may overlap made readers of patterns run before the only writer of their rows (wcore-2). That test also found a false cycle
  when a reader's file writes a hidden subdirectory of its input; such a write no longer keeps its listed position.
- **Test:** `JobOrderingTest.readerKeepsItsPositionAmongWritersWithDifferentNames`.
- **Cost:** A second sort for such runs.
