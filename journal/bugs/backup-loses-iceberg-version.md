# A restored Iceberg table is unreadable

Found on real processes by a model that did not write the code.

- **Symptom:** The restore succeeds, and the table's metadata file or snapshot does not exist. It took an ordinary `expire_snapshots`, or 101 commits with `write.metadata.delete-after-commit.enabled`.
- **Cause:** A backup has only the name of the metadata file, and no deletion knew of it.
- **Fix:** Each backup lists its metadata files in a text file. The three kinds of deletion read those lists at the locations of the recent operations, and the versions that a running backup retains,
  and spare what these reference. A deleted backup therefore stops protecting files by itself.
- **Rejected:** Copying the table: its metadata has absolute paths, so a restore would have to rewrite every manifest. Keeping the snapshots in the table: each backup would then include, and protect, all earlier ones.
  A tag for each backup: that is a commit to every table, and it outlives a backup that is deleted by hand.
- **Open:** Backups of earlier releases have no list. A location that was moved, or is not among the 32 recent operations, protects nothing.
- **Metadata elsewhere:** Orphan removal missed the backup of a dropped table at its location whose metadata was in another directory. Reading the metadata of all tables in all backups costs too much, so each line of the list also has the table's directories (`orphanRemovalSparesTheBackupOfAnEarlierTableWithItsMetadataElsewhere`).
- **Found by a tester of the fix:** An outage of the backups' store blocked writes that delete old metadata; they now wait 5 s. An unmounted location protected nothing, and is now an error. A restored cluster ignored the backup that it came from.
- **Test:** `RestoreBesideOriginalTest.originalKeepsTheIcebergFilesOfABackupUntilThatExpires`.
- **Cost:** An expiry frees no file that a backup's version references; orphan removal does that later. Each such deletion reads one file for each backup, and so waits for that location.
