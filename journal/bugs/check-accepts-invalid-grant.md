# `check` reports a `GRANT` on a missing table or to a missing user as ready

Found by a model that did not write the code.

- **Symptom:** `willow check` exited 0 for a mistyped name in `GRANT` or `REVOKE`, and `willow run` then failed.
- **Cause:** `StatementCheck` never passed these statements to `GrantValidator`.
- **Fix:** It resolves their names with the same validator. The check's catalog records the roles that the checked files create and drop, and a statement is checked after those that it would wait for in a run. The files' grants are still not applied, so the check does not judge whether a `REVOKE` has an effect.
- **Test:** `CheckCommandTest.grantsNeedTheirTableAndPrincipal`.
- **Cost:** Statements about one role or one database's grants are checked one after another.
