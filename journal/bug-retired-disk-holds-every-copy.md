# Retiring a disk removed every copy of its files

Found by a model that did not write the code (aops-5).

- **Symptom:** Tables were unreadable until the disk was named again. It took one worker, or all hosts at once, or a second `data-dir` line.
- **Cause:** The procedure relies on repair from other workers, and did not say so. The last line of a key replaced the earlier ones.
- **Fix:** The procedure now takes one host at a time and needs a second worker. The `data-dir` lines add up.
  Nothing refuses the removal of a disk from the file, which is also how an operator gives up a failed one.
- **Test:** `LauncherTest.secondSettingsLineAddsADiskAndALinkAddsNone`. The procedure's text has no test.
- **Cost:** None.
