# A counted group captured other text in a long string

Found by a model that did not write the code (wdir-3).

- **Symptom:** `(?:(?:^|,)([^,]*)){2}` captured nothing in a short text without a comma, as in Java, but all of one above 256 bytes.
- **Cause:** Long text went to the linear engine, which does not end a counted loop at an empty match.
- **Fix:** `HybridRegex` gives a pattern with a counted group that can be empty to the JDK also where that needs checks of the stack depth.
- **Failed attempt:** Doing so for every counted group made `^(\w+ ){2,}\d+$` 23 times as slow on texts of 3 KB (bsql-7).
- **Status:** open for text that exceeds the JDK's limits of heap (150 KB for one repeated group), depth or reads, and for patterns of more than 12 groups.
- **Test:** `SparkCompatibilityTest.countedGroupDoesNotDependOnTheLengthOfTheText`. `countedGroupEndsAtAnEmptyMatchInTextTooLongToBacktrack` is expected to fail.
- **Cost:** Such patterns walk the stack every 256 reads in text above 256 bytes. That made other patterns 4 to 23 times as slow.
