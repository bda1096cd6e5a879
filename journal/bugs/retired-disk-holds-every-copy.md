# Retiring a disk removed every copy of its files

Found by a model that did not write the code (aops-5).

- **Symptom:** Tables were unreadable until the disk was named again, and lost if it was erased. It took one worker, or all hosts at once, or a second `data-dir` line.
- **Cause:** The procedure relied on repair from other workers, and nothing checked that they had a copy. The last line of a key replaced the earlier ones.
- **Fix:** The launcher compares a worker's directories with those of its last start. It refuses the start if a removed one has a file that no remaining
  directory of the host has. The procedure drains the worker, which the coordinators check, and then renames the directory. An unreadable directory can be removed as before.
  The `data-dir` lines add up.
- **Tried:** Listing the removed directory in the launcher's own thread blocked the start while its device hung (eops-3). A child process lists it, and 10 s without output count as a failed disk.
- **Considered:** The launcher could copy the files. It cannot tell whose catalog epoch covers them, and a foreign disk would get the healthy one refused.
- **Test:** `LauncherTest.diskIsRetiredOnlyOnceItsFilesHaveOtherCopies`, `copiesOnTheRetiredDiskDoNotCountAndARenameGivesThemUp`, `removedDiskWhoseListingHangsDoesNotPreventAStart`, `secondSettingsLineAddsADiskAndALinkAddsNone`
- **Cost:** The rename is needed even if other hosts have every file. A disk that is detached before the restart counts as failed.
