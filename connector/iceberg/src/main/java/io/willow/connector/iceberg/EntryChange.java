package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.connector.iceberg.RestTableHandle.Operation;
import io.willow.plan.TableTarget;
import io.willow.plan.WrittenFile;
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
  private static final String TABLE_UUID = "uuid";
  private static final String NEW_NAME = "new-name";
  private static final String TEMPORARY_NAME = "temporary-name";

  /** See {@link io.willow.spi.Connector#recoverCommit}. */
  static boolean recoverCommit(RestTableHandle handle, Map<String, String> intent) {
    return new EntryChange(handle, requireNonNull(intent.get(TABLE_UUID)), intent.get(NEW_NAME))
        .settleAttempt(requireNonNull(intent.get(TEMPORARY_NAME)));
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
    Map<String, String> intent =
        handle.createIntent(newName == null ? Operation.DROP : Operation.RENAME);
    intent.put(TABLE_UUID, tableUuid);
    intent.put(TEMPORARY_NAME, temporaryName);
    if (newName != null) {
      intent.put(NEW_NAME, newName);
    }
    log.beginAttempt(IcebergConnector.NAME, intent);
    IcebergErrors.run(name, () -> runAttempt(temporaryName, log));
  }

  private void runAttempt(String temporaryName, CommitLog log) {
    checkTable(handle.getName());
    String name = temporaryName;
    try {
      handle.catalog().renameTable(handle.getName(), temporaryName);
    } catch (UnsupportedOperationException
        | ForbiddenException
        | BadRequestException
        | NoSuchTableException _) {
      // The permission to drop a table does not include renames, and some catalogs have none.
      name = isTable(temporaryName) ? temporaryName : handle.getName();
    }
    RuntimeException refusal = tryChange(name);
    if (refusal != null) {
      if (isTable(handle.getName())) {
        log.clearAttempt();
      }
      throw refusal;
    }
  }

  /** Changes the table at {@code name}. Returns a refusal, after which it has its old name. */
  private @Nullable RuntimeException tryChange(String name) {
    try {
      checkTable(name);
      if (newName == null) {
        handle.catalog().dropTable(name);
      } else {
        handle.catalog().renameTable(name, newName);
      }
      return null;
    } catch (AlreadyExistsException
        | UnsupportedOperationException
        | ForbiddenException
        | BadRequestException
        | NoSuchNamespaceException
        | NoSuchTableException refusal) {
      if (!name.equals(handle.getName()) && handle.catalog().findOperations(name) != null) {
        handle.catalog().renameTable(name, handle.getName());
      }
      return refusal;
    }
  }

  private boolean settleAttempt(String temporaryName) {
    if (isTable(handle.getName())) {
      handle.catalog().occupyName(temporaryName);
    }
    if (isTable(temporaryName)) {
      return tryChange(temporaryName) == null || isChanged();
    }
    return isChanged();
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
