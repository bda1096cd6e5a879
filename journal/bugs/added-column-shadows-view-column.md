# A temporary view returned an added column instead of its own

Found by a model that did not write the code (asql-1, asql-7).

- **Symptom:** After `ADD COLUMNS (country STRING)`, the view `SELECT o.*, u.country ...` returned the new NULL column, which a backfill stored.
  A struct's star also gained an added field.
- **Cause:** `ViewOutputs` took the first column of each original name. Only top-level columns were hidden from the original binding.
- **Fix:** As in Spark, the view is refused if one of its names now occurs more often. An added field logs the table's former schema.
  `inline` in a select list counts as a star (bsql-9). It had the same fault in a stored view, whose text now lists the fields.
- **Test:** `ScriptTest.temporaryViewDoesNotTakeAnAddedColumnForItsOwn`, `starOfAStructInATemporaryViewKeepsItsFields` and `inlineInAViewKeepsItsFields`.
