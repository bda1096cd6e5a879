# A restored cluster deleted its original's backups and Iceberg files

Found by reading, by a model that did not write the code. The Iceberg case was listed as having no possible fix.

- **Symptom:** A copy of a stopped cluster expired the original's backups with `backup --keep 1`. A test restore made the original's Iceberg table unreadable,
  by an expiry, an orphan removal or the deletion of old metadata files.
- **Cause:** Both clusters have the same cluster id or the same table entries, and the restored one took itself for the only user of those files.
- **Fix:** A cluster knows that it was restored, since that fails its unfinished jobs. It now logs an epoch for that, and refuses these deletions until `cluster confirm-restore`.
  The epoch's id also marks the locations of backups that it claims meanwhile.
- **Rejected:** Looking for the original's later metadata files misses an original that has not committed since. Sparing only the files from before the restore
  does not help orphan removal, for which the original's new files are orphans. A property for each table needs hundreds of statements after a real disaster.
- **No possible fix:** The original cannot know of a restore, which may also follow its expiry, so it can still delete files that only the restored cluster lists.
  A volume snapshot without `--restored` has no difference from its original.
- **Test:** `BackupLocationTest.copyOfAClusterExpiresNoBackupOfTheOriginalUntilItIsConfirmed`, `RestoreBesideOriginalTest.restoredClusterDeletesNoIcebergFileUntilItIsConfirmed`.
- **Cost:** One more command after a restore. Until then Iceberg maintenance fails, also on tables created since.
