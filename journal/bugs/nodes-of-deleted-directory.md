# Nodes of a deleted directory deleted a new cluster's files

Found by a model that did not write the code (operator-7).

- **Symptom:** After `rm -rf` without `cluster down`, a new cluster at that path lost its tables.
- **Cause:** The old workers listed the new files for the old leader, and their pid files were gone.
- **Fix:** `StrayNodes` finds such processes by their command line: `cluster up` refuses, and `cluster down` stops them. A worker also takes a disk
  out of use if another history has marked it.
- **Test:** `LauncherTest.nodesOfADeletedDirectoryMustStopBeforeANewClusterStarts`
- **Cost:** One scan of the process table per start.
