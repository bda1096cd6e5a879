# `--data-dir` silently dropped the saved disks

Found by a model that did not write the code (leads-17).

- **Symptom:** After naming only a new disk, tables were reported as lost.
- **Cause:** The option replaces the saved list.
- **Fix:** A list that omits a disk with table files is refused.
- **Test:** `LauncherTest.diskListThatOmitsTableFilesIsRefused`
- **Cost:** A disk is retired by editing `willow.properties`.
