package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.spi.CommitLog;
import io.willow.spi.JobContext;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Commits one job to an outside catalog at most once.
 *
 * <p>The catalog accepts an update only while the main branch is still at the base that the
 * committer loaded. Each attempt loads its base and then logs itself, which only the job's current
 * driver can do. So once the branch has moved, no earlier attempt can succeed, however late it
 * arrives. A successful attempt leaves the job's id in its snapshot, and in a table property that
 * outlives the expiry of that snapshot.
 */
final class FencedOperations implements TableOperations {
  static final String JOB_PROPERTY = "willow.job";
  static final String MARK_PREFIX = "willow.commit.";
  private static final int MAX_MARK_COUNT = 64;

  /** An earlier driver's attempt has succeeded. */
  static final class AlreadyCommittedException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final RestTableHandle handle;
  private final TableOperations catalog;
  private final CommitLog log;

  FencedOperations(RestTableHandle handle, TableOperations catalog, CommitLog log) {
    this.handle = handle;
    this.catalog = catalog;
    this.log = log;
  }

  static boolean isCommitted(@Nullable TableMetadata table, JobContext job) {
    return table != null
        && (table.properties().containsKey(MARK_PREFIX + job.id())
            || table.snapshots().stream()
                .map(Snapshot::summary)
                .anyMatch(
                    summary -> summary != null && job.id().equals(summary.get(JOB_PROPERTY))));
  }

  @Override
  public void commit(@Nullable TableMetadata base, TableMetadata metadata) {
    if (isCommitted(base, handle.getJob())) {
      throw new AlreadyCommittedException();
    }
    log.beginAttempt(
        IcebergConnector.NAME,
        handle.createIntent(
            base == null
                ? RestTableHandle.Operation.METADATA
                : RestTableHandle.Operation.SNAPSHOT));
    try {
      if (base == null) {
        catalog.commit(null, addMark(metadata));
      } else {
        BranchRequirement.runCommit(base, () -> catalog.commit(base, addMark(metadata)));
      }
    } catch (CommitFailedException
        | AlreadyExistsException
        | BadRequestException
        | ForbiddenException
        | NotAuthorizedException
        | NoSuchTableException
        | ValidationException
        | IllegalArgumentException refusal) {
      // The refused request may have been a proxy's repetition of a successful one.
      if (isCommittedAfterAttempt()) {
        throw new AlreadyCommittedException();
      }
      log.clearAttempt();
      throw refusal;
    } catch (RuntimeException e) {
      // Keeps the library from deleting the new manifests.
      throw e instanceof CommitStateUnknownException ? e : new CommitStateUnknownException(e);
    }
  }

  private boolean isCommittedAfterAttempt() {
    try {
      return isCommitted(handle.findMetadata(), handle.getJob());
    } catch (RuntimeException e) {
      throw new CommitStateUnknownException(e);
    }
  }

  private TableMetadata addMark(TableMetadata metadata) {
    Map<String, String> properties = metadata.properties();
    Set<String> oldestMarks =
        properties.keySet().stream()
            .filter(key -> key.startsWith(MARK_PREFIX))
            .sorted(
                Comparator.comparing((String key) -> requireNonNull(properties.get(key)))
                    .reversed())
            .skip(MAX_MARK_COUNT - 1)
            .collect(Collectors.toSet());
    return TableMetadata.buildFrom(metadata)
        .removeProperties(oldestMarks)
        .setProperties(
            Map.of(MARK_PREFIX + handle.getJob().id(), Long.toString(metadata.lastUpdatedMillis())))
        .build();
  }

  @Override
  public TableMetadata current() {
    return catalog.current();
  }

  @Override
  public TableMetadata refresh() {
    return catalog.refresh();
  }

  @Override
  public FileIO io() {
    return catalog.io();
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return catalog.metadataFileLocation(fileName);
  }

  @Override
  public LocationProvider locationProvider() {
    return catalog.locationProvider();
  }

  @Override
  public TableOperations temp(TableMetadata uncommittedMetadata) {
    return catalog.temp(uncommittedMetadata);
  }
}
