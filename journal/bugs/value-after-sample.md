# Values after the sample were changed or dropped

Found by a model that did not write the code (files-10).

- **Symptom:** `01234` was imported as 1234, and with an explicit `mode`, `2.5` became NULL.
- **Cause:** Scans accepted what inference rejects, and the mode applied to valid values.
- **Fix:** Both fail the job and name `sample=all` and `types`, unless `types` names the column.
- **Test:** `TextFilesTest.failsOnAValidValueThatContradictsTheSample`.
- **Cost:** Such a job needs one of those options.
- **Failed attempt:** The first fix also failed on a record that `DROPMALFORMED` drops for its field count (xfiles-5).
