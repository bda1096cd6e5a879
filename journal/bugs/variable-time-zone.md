# SET TIME ZONE changed the value of an earlier variable

Found by a model that did not write the code (asql-5).

- **Symptom:** A `TIMESTAMP` variable declared from a string moved by the difference between the zones.
- **Cause:** Each statement evaluates a variable again, and cast it to its type with the settings of the reader.
- **Fix:** The cast of a variable, and of the result of a temporary function, has the settings of the definition. No setting of the reader
  applies to a variable, not even in `current_timezone()`. `SET VAR x = DEFAULT` uses the settings of that statement, as in Spark.
- **Test:** `SparkCompatibilityTest.variablesAndFunctionsConvertValuesInTheTimeZoneOfTheirDefinition`.
- **Cost:** None.
