# An alias was expanded inside its own select item

Found by a model that did not write the code.

- **Symptom:** Without a column `x`, `SELECT max(x) AS x` blamed a nested aggregate function. With a variable `x`, `SELECT x + 1 AS x` added twice.
- **Cause:** `NameResolver` fell back to any alias of the select list, including the one being defined.
- **Fix:** It skips the alias whose item contains the name.
- **Test:** `InvalidQueryTest.errorNamesItsCause` and `SparkCompatibilityTest.aliasIsNotDefinedInsideItsOwnItem`.
