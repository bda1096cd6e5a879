# Jobs that version 0.1 left unfinished commit other rows after an upgrade

Found by a model that did not write the code (operator-12).

- **Status:** open
- **Symptom:** `SELECT "code"` commits the string instead of the column.
- **Cause:** `JobSpec.Sql` holds only text, which the new release plans under its own rules.
- **Attempts:** None, for lack of time. The migration would have to mark the job without changing its text, which is part of its commit id. The former
  functions are missing too, [as for views](bug-upgrade-changes-view-rows.md).
- **Test:** `FormerRulesTest.unfinishedJobCommitsItsFormerRowsOrFails`, expected to fail
