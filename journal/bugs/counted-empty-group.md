# A counted group captured other text in a long string

Found by a model that did not write the code (wdir-3).

- **Symptom:** `(?:(?:^|,)([^,]*)){2}` captured nothing in a short text without a comma, as in Java, but all of one above 256 bytes.
- **Cause:** Long text went to the linear engine, which does not end a counted loop at an empty match.
- **Fix:** `HybridRegex` gives a pattern with a counted group that can be empty to the JDK also where that needs checks of the stack depth.
- **Failed attempt:** Doing so for every counted group made `^(\w+ ){2,}\d+$` 23 times as slow on texts of 3 KB (bsql-7).
- **Second fix:** Text above 150 KB, and patterns of more than 12 groups, still went to the linear engine. `CountedGroups` now finds such groups in the syntax tree,
  and the linear engine only rejects texts without a match. Every other text is backtracked, within the limits of a pattern with lookarounds. A bounded repetition
  no longer reserves the 48 bytes per byte of the JDK's memo, which only unbounded ones use, so 1 MB fits a 256 MB worker.
- **Third fix:** The second one refused ordinary patterns that had been right, such as `^([^,]*,?){3}` in 1.2 MB, or `(\d*\.?){4}` before a quoted string of 6 KB.
  A group that tries its empty match last gives the same result in both engines, so it stays linear. 45,000 generated patterns of that kind agreed with the JDK (`CountedGroupsTest`).
- **Rejected:** Expanding the repetition for the linear engine. No regular construct says "stop if this iteration was empty" without changing the groups.
- **Status:** fixed. A matching text beyond [those limits](../../docs/functions.md#limits) fails its row instead of giving another capture. `RLIKE` stays linear unless the group is empty only at an anchor.
- **Test:** In `SparkCompatibilityTest`: `countedGroupDoesNotDependOnTheLengthOfTheText`, `countedGroupEndsAtAnEmptyMatchInLongText`, `countedGroupMatchesAsInJava`.
- **Cost:** Such patterns walk the stack every 256 reads in text above 256 bytes. That made other patterns 4 to 23 times as slow.
