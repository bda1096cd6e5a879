# A clause that a variable had commented out was run

Found by a model that did not write the code.

- **Symptom:** `${skip} INSERT OVERWRITE ...` with `--hivevar skip=--` overwrote its table.
- **Cause:** A multi-insert was split into jobs before its variables were substituted.
- **Fix:** If substitution changes the number of clauses, the substituted text is split. Other statements keep their text, which identifies them in a retry.
- **Test:** `MultiInsertTest.variableCommentsOutAClause`.
- **Cost:** One more pass of the lexer over a multi-insert with variables.
