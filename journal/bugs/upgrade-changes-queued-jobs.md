# Jobs that an earlier release left unfinished committed other rows after an upgrade

Found by a model that did not write the code (operator-12).

- **Symptom:** `SELECT "code"` committed the string instead of the column. A dynamic overwrite and a write to `default.totals` failed.
- **Cause:** `JobSpec.Sql` holds only text, which the new release planned under its own rules.
- **Fix:** The migration of formats 1 to 4 sets `JobSpec.isFromFirstRelease`, and a SQL job without an origin is from before format 7. The planner
  gives such jobs the settings of [a view of their release](upgrade-changes-view-rows.md), with the same limits, and the former rules of
  `INSERT` and `CREATE TABLE`. A view that such a job creates keeps them. A retry is a new submission under the current rules.
- **Rejected:** A job's text is part of its commit id, and a retry compares the run's parameters, so neither can carry the mark.
- **Test:** `FormerRulesTest.unfinishedJobCommitsItsFormerRows`.
- **Cost:** One byte per job in format 7.
