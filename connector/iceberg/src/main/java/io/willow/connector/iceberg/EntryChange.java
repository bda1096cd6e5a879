package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.iceberg.RestTableHandle.Operation;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * Drops a table of a REST catalog at most once, or renames it if {@code newName} is not null.
 *
 * <p>The protocol has no precondition for either request, so a late one would hit a later table of
 * the same name. An attempt therefore first moves the table to a temporary name of its own, and
 * drops or renames that. Recovery finishes the second step, or makes the first one fail by creating
 * an empty table under the temporary name.
 */
record EntryChange(RestTableHandle handle, String tableUuid, @Nullable String newName)
    implements ExternalTransaction {
  static final String TEMPORARY_PREFIX = "willow_fence_";

  private static final String NEW_NAME = "new-name";
  private static final String TEMPORARY_NAME = "temporary-name";

  private static final String STEP = "step";

  /** The request that an attempt may have sent last. The names are stored in the log. */
  private enum Step {
    MOVE,
    CHANGE,
    RESTORE
  }

  /** See {@link io.willow.spi.Connector#recoverCommit}. */
  static boolean recoverCommit(RestTableHandle handle, Map<String, String> intent, CommitLog log) {
    return new EntryChange(
            handle, requireNonNull(intent.get(RestTableHandle.TABLE_UUID)), intent.get(NEW_NAME))
        .settleAttempt(
            requireNonNull(intent.get(TEMPORARY_NAME)),
            intent.get(STEP) instanceof String step ? Step.valueOf(step) : null,
            log);
  }

  @Override
  public TableTarget getTarget() {
    return TableTarget.STORE;
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    String name = handle.getName();
    String temporaryName =
        name.substring(0, name.lastIndexOf('.') + 1)
            + TEMPORARY_PREFIX
            + UUID.randomUUID().toString().replace("-", "");
    IcebergErrors.run(name, () -> runAttempt(temporaryName, log));
  }

  private void logStep(Step step, String temporaryName, CommitLog log) {
    Map<String, String> intent =
        handle.createIntent(newName == null ? Operation.DROP : Operation.RENAME);
    intent.put(RestTableHandle.TABLE_UUID, tableUuid);
    intent.put(TEMPORARY_NAME, temporaryName);
    intent.put(STEP, step.name());
    if (newName != null) {
      intent.put(NEW_NAME, newName);
    }
    log.beginAttempt(IcebergConnector.NAME, intent);
  }

  private void runAttempt(String temporaryName, CommitLog log) {
    checkTable(handle.getName());
    logStep(Step.MOVE, temporaryName, log);
    try {
      handle.catalog().renameTable(handle.getName(), temporaryName);
    } catch (UnsupportedOperationException | ForbiddenException | BadRequestException refusal) {
      if (!isTable(temporaryName)) {
        log.clearAttempt();
        throw new WillowException(
            refusal instanceof ForbiddenException
                ? ErrorCode.PERMISSION_DENIED
                : ErrorCode.UNSUPPORTED,
            "Iceberg table %s: the catalog refuses to rename it, which DROP TABLE needs too, so that a delayed request cannot remove a later table: %s"
                .formatted(handle.getName(), refusal.getMessage()),
            refusal);
      }
    }
    if (tryChange(temporaryName, log) instanceof RuntimeException refusal) {
      throw refusal;
    }
  }

  /**
   * Changes the table at {@code temporaryName}. After a refusal, restores its name and returns that
   * refusal.
   */
  private @Nullable RuntimeException tryChange(String temporaryName, CommitLog log) {
    try {
      // Another engine may have replaced the table just before the first step.
      checkTable(temporaryName);
      logStep(Step.CHANGE, temporaryName, log);
      if (newName == null) {
        handle.catalog().dropTable(temporaryName);
        // The library ignores a 404, which may be a gateway's.
        if (isTable(temporaryName)) {
          throw new ServiceUnavailableException("the catalog has not dropped it");
        }
      } else {
        handle.catalog().renameTable(temporaryName, newName);
      }
      return null;
    } catch (AlreadyExistsException
        | UnsupportedOperationException
        | ForbiddenException
        | BadRequestException
        | NoSuchNamespaceException
        | NoSuchTableException refusal) {
      restoreName(temporaryName, log);
      return refusal;
    }
  }

  /** Renames whichever table the first step has moved back to the statement's name. */
  private void restoreName(String temporaryName, CommitLog log) {
    if (!handle.catalog().hasUserTable(temporaryName)) {
      return;
    }
    logStep(Step.RESTORE, temporaryName, log);
    try {
      handle.catalog().renameTable(temporaryName, handle.getName());
    } catch (RuntimeException e) {
      throw IcebergErrors.isRefusal(e)
          ? IcebergErrors.createUnknownOutcome(
              handle.getName(),
              "it is now called "
                  + temporaryName
                  + ", and cannot be renamed back: "
                  + e.getMessage())
          : e;
    }
  }

  /** {@code step} is null in the intents of stored format 6 and earlier. */
  private boolean settleAttempt(String temporaryName, @Nullable Step step, CommitLog log) {
    if (step == Step.MOVE || (step == null && isTable(handle.getName()))) {
      try {
        handle.catalog().occupyName(temporaryName);
      } catch (RuntimeException e) {
        if (!isTable(temporaryName)) {
          throw IcebergErrors.isRefusal(e)
              ? IcebergErrors.createUnknownOutcome(
                  handle.getName(),
                  "a delayed request may rename it to " + temporaryName + ": " + e.getMessage())
              : e;
        }
      }
    }
    if (isTable(temporaryName)) {
      return tryChange(temporaryName, log) == null || isChanged();
    }
    restoreName(temporaryName, log);
    return switch (step) {
      case MOVE -> false;
      case CHANGE -> !isTable(handle.getName());
      // A table under the old name is the restored one, even if another engine had replaced it.
      case RESTORE -> newName == null ? handle.findMetadata() == null : isTable(newName);
      case null -> isChanged();
    };
  }

  private boolean isChanged() {
    return newName == null ? !isTable(handle.getName()) : isTable(newName);
  }

  private void checkTable(String name) {
    if (!isTable(name)) {
      throw new NoSuchTableException("it was dropped or renamed while the job was running");
    }
  }

  private boolean isTable(String name) {
    var operations = handle.catalog().findOperations(name);
    return operations != null && tableUuid.equals(operations.current().uuid());
  }

  @Override
  public void deleteWrittenFiles() {}
}
