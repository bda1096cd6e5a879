# An untyped NULL divided by a decimal was a decimal

Found by a model that did not write the code (ysql-5).

- **Symptom:** `NULL / 1.5` was a `DECIMAL(8,6)` instead of a `DOUBLE`, so a `coalesce` around such a quotient could round its other argument.
- **Cause:** NULL took the other operand's type. Spark chooses the type of a division by its dividend.
- **Fix:** `Arithmetic` divides as `DOUBLE` if the dividend is an untyped NULL.
- **Test:** The cases with `NULL / 1.5` in `spark-function-queries.txt`.
- **Cost:** None.
