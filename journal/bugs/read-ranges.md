# Ordinary conditions locked more partitions than they read

Found by a model that did not write the code (vcore-4).

- **Symptom:** With `day < :day`, a valid run failed as a cycle. Readers were skipped by the failure of other partitions.
- **Cause:** Strict bounds were inclusive, a join's condition reached only its right side, integers compared only at equal length, and a range had one word.
  The opposite error existed too: `p >= '30' AND p <= 30` became one value, although it matches the text `4`.
- **Fix:** `RowScopes` handles each. Integer literals give a range of the new kind `NUMBER`, and bounds of different kinds are not combined.
- **Regression:** On a `TIMESTAMP` partition, a strict bound missed a writer in another zone (wcore-4). It now excludes its day only for writers in the same zone.
- **Test:** `RowScopesTest.conditionOverlapsOnlyThePartitionsThatItMayMatch`.
- **Cost:** An enum constant in format 7.
