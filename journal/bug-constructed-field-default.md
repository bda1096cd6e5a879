# A field of a constructed struct inherits no default

Found by a model that did not write the code.

- **Status:** open
- **Symptom:** After `CREATE TABLE t AS SELECT id, named_struct('a', q) r, r.a s FROM d`, with `q INT DEFAULT 5`, an insert that omits `s` stores NULL,
  as in release 1bff178b. Spark 4.1.2 stores 5.
- **Cause:** Only an item that is a column or [an alias of one](bug-lateral-alias-inherits-default.md) inherits a default. Willow's struct types carry none.
- **Attempts:** None was implemented. The binder would have to follow defaults through constructors and field accesses.
- **Test:** `ScriptTest.fieldOfAConstructedStructInheritsItsColumnsDefault` is expected to fail.
