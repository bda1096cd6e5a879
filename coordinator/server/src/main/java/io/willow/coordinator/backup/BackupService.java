package io.willow.coordinator.backup;

import io.willow.api.ApiException;
import io.willow.api.BackupApi;
import io.willow.api.BackupInfo;
import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.api.Json;
import io.willow.columnar.WillowException;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.BackupCommand;
import io.willow.coordinator.state.BackupTable;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.RestoreEpochs;
import io.willow.coordinator.submission.SubmissionLimits;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The {@link BackupApi} of one coordinator. It logs operations, which the leader runs. */
public final class BackupService implements BackupApi {
  static final String CLUSTER_IS_USED =
      "This cluster has run jobs or queries, and a restore never replaces anything. Start a cluster in a new directory, and restore into that";

  private static final String RESTORE_IS_INCOMPLETE =
      "The cluster's restore is incomplete. Repeat 'willow cluster restore' first";

  private final EventLoopClient access;
  private final BackupTable table;
  private final FileStore files;

  public BackupService(EventLoopClient access, ClusterState state, FileStore files) {
    this.access = access;
    this.files = files;
    table = state.getBackups();
  }

  @Override
  public BackupOperation startOperation(BackupRequest request) {
    checkRequest(request);
    BackupRequest resolved =
        new BackupRequest(
            request.id(),
            request.kind(),
            resolveLocation(request.location()),
            request.backupId(),
            request.keepCount(),
            request.verify(),
            request.skipDamagedFiles());
    Optional<BackupOperation> operation = access.readLatest(() -> findOrCheckStart(resolved));
    if (operation.isEmpty()
        && request.backupId() == 0
        && access.<BackupTable.@Nullable Restore>callOnLoop(table::findRestore)
            instanceof BackupTable.Restore begun) {
      checkIsNewest(begun.backup().backupId(), resolved.location());
    }
    while (operation.isEmpty()) {
      access.commit(new Command.ChangeBackups(new BackupCommand.Start(resolved)));
      operation = access.callOnLoop(() -> findOrCheckStart(resolved));
    }
    return operation.get();
  }

  /** A request for the newest backup must not complete the restore of an older one. */
  private void checkIsNewest(long begunId, String location) {
    long newestId = listBackups(location).stream().mapToLong(BackupInfo::id).max().orElse(begunId);
    if (newestId > begunId) {
      throw createConflict(
          "This cluster has begun to restore backup %d, but the newest is %d. Complete that restore with --backup %d, or use a new cluster"
              .formatted(begunId, newestId, begunId));
    }
  }

  private static void checkRequest(BackupRequest request) {
    SubmissionLimits.checkId(request.id());
    BackupRequest.Kind kind = request.kind();
    boolean isRestore = kind == BackupRequest.Kind.RESTORE;
    int minKeepCount = kind == BackupRequest.Kind.EXPIRY ? 1 : 0;
    String error = null;
    if (request.keepCount() < minKeepCount) {
      error =
          "keep_count must be at least %d, but is %d".formatted(minKeepCount, request.keepCount());
    } else if (request.backupId() < 0) {
      error = "backup_id must not be negative, but is " + request.backupId();
    } else if (!isRestore && (request.backupId() != 0 || request.skipDamagedFiles())) {
      error = "Only a restore has backup_id and skip_damaged_files";
    } else if (isRestore && request.keepCount() != 0) {
      error = "A restore has no keep_count";
    } else if (request.verify() && kind != BackupRequest.Kind.BACKUP) {
      error = "Only a backup has verify";
    }
    if (error != null) {
      throw new ApiException(ApiException.Kind.INVALID_REQUEST, error);
    }
  }

  private String resolveLocation(String location) {
    return callStore(
        () -> {
          String normalized =
              files.normalizeLocation(
                  FileStores.isLocation(location) ? FileStores.toLocation(location) : location);
          files.checkAllowed(normalized);
          return normalized.replaceFirst("/+$", "");
        });
  }

  private static <T> T callStore(ConcurrentIo.Call<T> call) {
    try {
      return call.call();
    } catch (IOException
        | UncheckedIOException
        | InvalidPathException
        | WillowException
        | BackupException e) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST, BackupException.describeFailure(e), e);
    }
  }

  /** Returns the operation of an earlier copy of the request, or nothing if a new one can start. */
  private Optional<BackupOperation> findOrCheckStart(BackupRequest request) {
    if (table.findOperation(request.id()) instanceof BackupOperation known) {
      if (!known.request().equals(request)) {
        throw createConflict(
            "The id " + request.id() + " was already used for a different operation");
      }
      return Optional.of(known);
    }
    if (table.findRunning() instanceof BackupOperation running) {
      throw createConflict(
          "A cluster runs one backup operation at a time, and the %s at %s is running. See 'willow cluster backup-status' and 'willow cluster cancel-backup'"
              .formatted(Json.formatEnum(running.request().kind()), running.request().location()));
    }
    boolean isRestoring = table.findRestore() != null;
    if (request.kind() != BackupRequest.Kind.RESTORE && isRestoring) {
      throw createConflict(RESTORE_IS_INCOMPLETE);
    }
    if (request.kind() == BackupRequest.Kind.RESTORE && !isRestoring && !table.isClusterUnused()) {
      throw createConflict(CLUSTER_IS_USED);
    }
    return Optional.empty();
  }

  private static ApiException createConflict(String message) {
    return new ApiException(ApiException.Kind.CONFLICT, message);
  }

  @Override
  public BackupOperation getOperation(String id) {
    return access
        .readLatest(() -> Optional.ofNullable(table.findOperation(id)))
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Kind.NOT_FOUND, "No recent backup operation has the id " + id));
  }

  @Override
  public List<BackupOperation> listOperations() {
    return access.readLatest(table::listOperations);
  }

  @Override
  public BackupOperation cancelOperation(String id) {
    access.commit(new Command.ChangeBackups(new BackupCommand.Cancel(id)));
    return getOperation(id);
  }

  @Override
  public void confirmRestore() {
    if (access.readLatest(() -> table.findRestore() != null)) {
      throw createConflict(RESTORE_IS_INCOMPLETE);
    }
    access.commit(RestoreEpochs.createConfirmation(ThreadLocalRandom.current()));
  }

  @Override
  public List<BackupInfo> listBackups(String location) {
    BackupRepository repository = new BackupRepository(files, resolveLocation(location));
    return callStore(
        () -> {
          repository.checkExists();
          return repository.listBackups();
        });
  }
}
