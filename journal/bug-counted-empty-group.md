# A counted group captured other text in a long string

Found by a model that did not write the code (wdir-3).

- **Symptom:** `(?:(?:^|,)([^,]*)){2}` captured nothing in a short text without a comma, as in Java, but all of one above 256 bytes.
- **Cause:** Long text went to the linear engine, which does not end a counted loop at an empty match.
- **Fix:** `HybridRegex` gives a pattern with a counted group to the JDK also where that needs checks of the stack depth.
- **Status:** open for text that exceeds the JDK's limits of heap (150 KB for one repeated group), depth or reads, and for patterns of more than 12 groups.
  Failing those would also fail ordinary patterns, whose groups cannot be empty.
- **Test:** `SparkCompatibilityTest.countedGroupDoesNotDependOnTheLengthOfTheText`. `countedGroupEndsAtAnEmptyMatchInTextTooLongToBacktrack` is expected to fail.
- **Cost:** Such patterns walk the stack every 256 reads in text above 256 bytes. That was not timed.
