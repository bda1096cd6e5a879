package io.willow.api;

import java.util.List;

/** The backup operations of the {@link CoordinatorApi}, which only an administrator may call. */
public interface BackupApi {
  /**
   * Starts an operation, which continues without the client. A cluster runs one at a time.
   * Repeating a request with the same id has no effect.
   */
  BackupOperation startOperation(BackupRequest request);

  BackupOperation getOperation(String id);

  /** Returns the most recent operations, newest first. */
  List<BackupOperation> listOperations();

  /** Cancels an operation unless it has ended, and returns its resulting status. */
  BackupOperation cancelOperation(String id);

  /**
   * Declares that the original of this restored cluster will never run again. Until then the
   * cluster deletes no backup of the original, and no file of an Iceberg table in its own catalog.
   */
  void confirmRestore();

  /** Returns the complete backups at {@code location}, oldest first. */
  List<BackupInfo> listBackups(String location);
}
