# A lateral alias of a cast inherits a column's default

Found by a model that did not write the code (csql-7).

- **Symptom:** After `CREATE TABLE t AS SELECT id, int(q) r, r s FROM d`, with `q INT DEFAULT 5`, an insert that omits `s` stores 5.
  Spark and the last release store NULL. This is a regression of [inherited defaults](bug-query-drops-defaults.md).
- **Cause:** A cast to the same type binds to the column itself. `SelectBinder` clears the default only of items that are not written as a
  column name, and a lateral alias is written as one.
- **Status:** open. No fix was tried. Name resolution must report which item a lateral alias refers to, since an alias of a plain column keeps
  the default. Clearing the default while binding the cast also removed it from the column's other items (bsql-6).
- **Test:** `ScriptTest.lateralAliasOfACastInheritsNoDefault` is expected to fail.
