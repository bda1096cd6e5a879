# A table above a backup read all managed tables

Found by a model that did not write the code (access-9; N38).

- **Symptom:** A user's directory table with `recursiveFileLookup` read a backup that was later written beneath it. A moved copy was readable through any grant above it.
- **Cause:** Backups were known only by the locations that commands had named, and checked only for paths and new declarations.
- **Fix:** Every listing fails at the file `willow-backups` in a subdirectory, before `pathGlobFilter` applies. Each directory that a user's scan reads is also checked for an enclosing marker.
- **Trap:** At first a directory of that name failed the listing too.
- **Test:** `PrivilegeTest.backupIsNotReachedThroughATableOrAsACopy`.
- **Cost:** One request for each scanned directory whose name is one of a backup's, such as `blocks`. A recursive table with a backup beneath it is unreadable until either moves.
