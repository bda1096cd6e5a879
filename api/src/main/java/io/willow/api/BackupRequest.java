package io.willow.api;

/**
 * Starts a backup, an expiry of backups or a restore.
 *
 * @param id the idempotency key, and the id of the operation
 * @param location the directory that has the backups
 * @param backupId the backup to restore, or 0 for the newest
 * @param keepCount the number of newest backups that do not expire; with 0, a backup expires none
 * @param verify a backup also reads the files that it shares with earlier ones, and replaces
 *     damaged ones. In JSON it is true by default
 * @param skipDamagedFiles a restore completes without the table files that are missing or damaged
 */
public record BackupRequest(
    String id,
    Kind kind,
    String location,
    long backupId,
    int keepCount,
    boolean verify,
    boolean skipDamagedFiles) {
  public enum Kind {
    BACKUP,
    EXPIRY,
    RESTORE
  }

  public BackupRequest {
    Json.requireField(id, "id");
    Json.requireField(kind, "kind");
    Json.requireField(location, "location");
  }

  public static BackupRequest ofBackup(String location, int keepCount, boolean verify) {
    return new BackupRequest(
        RunIds.generateId(), Kind.BACKUP, location, 0, keepCount, verify, false);
  }

  public static BackupRequest ofExpiry(String location, int keepCount) {
    return new BackupRequest(
        RunIds.generateId(), Kind.EXPIRY, location, 0, keepCount, false, false);
  }

  public static BackupRequest ofRestore(String location, long backupId, boolean skipDamagedFiles) {
    return new BackupRequest(
        RunIds.generateId(), Kind.RESTORE, location, backupId, 0, false, skipDamagedFiles);
  }
}
