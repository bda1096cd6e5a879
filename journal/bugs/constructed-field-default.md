# A field of a constructed struct inherits no default

Found by a model that did not write the code.

- **Status:** fixed
- **Symptom:** After `CREATE TABLE t AS SELECT id, named_struct('a', q) r, r.a s FROM d`, with `q INT DEFAULT 5`, an insert that omits `s` stores NULL,
  as in release 1bff178b. Spark 4.1.2 stores 5.
- **Cause:** Only an item that is a column or [an alias of one](lateral-alias-inherits-default.md) inherits a default. Willow's struct types carry none.
- **Fix:** `ColumnAllocator` keeps a tree of defaults per value. A constructor collects those of its arguments and a field access selects one. Any other call that returns
  a struct, or an array of them, passes on those of its first argument of that type, as Spark's type metadata does for `if`, `array` and subscripts.
- **Not built:** Spark also stores that metadata in a table's struct type, so a second copy inherits it. Willow has no rules on fields; [the manual says so](../../docs/sql.md#differences-from-spark).
- **Test:** `ScriptTest.fieldOfAConstructedStructInheritsItsColumnsDefault`.
