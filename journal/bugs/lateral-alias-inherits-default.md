# A lateral alias of a cast inherited a column's default

Found by a model that did not write the code (csql-7).

- **Symptom:** After `CREATE TABLE t AS SELECT id, int(q) r, r s FROM d`, with `q INT DEFAULT 5`, an insert that omits `s` stored 5.
  Spark and the last release store NULL. This was a regression of [inherited defaults](query-drops-defaults.md).
- **Cause:** A cast to the same type binds to the column itself. `SelectBinder` cleared the default only of items that are not written as a
  column name, and a lateral alias is written as one.
- **Fix:** `NameResolver` records the names that it resolves as the alias of an expression. An alias of a plain column keeps the default, as in Spark.
- **Failed attempt:** Clearing the default while binding the cast also removed it from the column's other items (bsql-6).
- **Test:** `ScriptTest.lateralAliasOfACastInheritsNoDefault`.
