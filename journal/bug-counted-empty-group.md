# A counted group captures other text in a long string

Found by a model that did not write the code (wdir-3).

- **Status:** open. No fix was tried.
- **Symptom:** `(?:(?:^|,)([^,]*)){2}` captures nothing in a short text without a comma, as in Java, but all of a long one.
- **Cause:** Long text goes to the linear engine, which does not end a counted loop at an empty match.
- **Test:** `SparkCompatibilityTest.countedGroupDoesNotDependOnTheLengthOfTheText`, which is expected to fail.
