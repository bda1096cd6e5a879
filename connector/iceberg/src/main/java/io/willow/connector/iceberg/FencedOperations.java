package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.spi.CommitLog;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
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

  /** Returns whether the job's {@code directory} certainly has no committed file. */
  static boolean isUncommitted(@Nullable TableMetadata table, JobContext job, String directory) {
    if (isCommitted(table, job)) {
      return false;
    }
    return !job.mayBeRestored()
        || (table != null
            && directory.equals(SnapshotWriter.getDirectory(table, job))
            && hasAllMarksSince(table, job.submissionTime().toEpochMilli()));
  }

  /** A younger table may have taken the name and location of the one that has the mark. */
  private static boolean hasAllMarksSince(TableMetadata table, long timeMillis) {
    long firstUpdateMillis =
        table.previousFiles().stream()
            .mapToLong(TableMetadata.MetadataLogEntry::timestampMillis)
            .reduce(table.lastUpdatedMillis(), Math::min);
    long laterMarkCount =
        table.properties().entrySet().stream()
            .filter(property -> property.getKey().startsWith(MARK_PREFIX))
            .filter(mark -> mark.getValue().compareTo(Long.toString(timeMillis)) >= 0)
            .count();
    return firstUpdateMillis < timeMillis && laterMarkCount < MAX_MARK_COUNT;
  }

  @Override
  public void commit(@Nullable TableMetadata base, TableMetadata metadata) {
    if (isCommitted(base, handle.getJob())) {
      throw new AlreadyCommittedException();
    }
    log.beginAttempt(IcebergConnector.NAME, handle.createCommitIntent(base, metadata));
    TableMetadata marked =
        addMark(TableDirectories.keepFormerDirectories(base, setCreator(base, metadata)));
    try {
      if (base == null) {
        catalog.commit(null, marked);
      } else {
        BranchRequirement.runCommit(base, () -> catalog.commit(base, marked));
      }
    } catch (UnsupportedOperationException missingEndpoint) {
      log.clearAttempt();
      throw missingEndpoint;
    } catch (RuntimeException e) {
      if ((e instanceof CommitFailedException || IcebergErrors.isRefusal(e)) && isObsolete(base)) {
        log.clearAttempt();
        throw e;
      }
      // This type keeps the library from deleting the new manifests. Recovery decides the outcome.
      throw e instanceof CommitStateUnknownException
          ? e
          : new CommitStateUnknownException(IcebergErrors.translate(handle.getName(), e));
    }
  }

  /** Grants are tied to this property, so a statement that names it must not change it. */
  private TableMetadata setCreator(@Nullable TableMetadata base, TableMetadata updated) {
    String key = ExternalCatalog.CREATOR_PROPERTY;
    String creator = base == null ? handle.getJob().id() : base.properties().get(key);
    if (Objects.equals(creator, updated.properties().get(key))) {
      return updated;
    }
    TableMetadata.Builder builder = TableMetadata.buildFrom(updated);
    return (creator == null
            ? builder.removeProperties(Set.of(key))
            : builder.setProperties(Map.of(key, creator)))
        .build();
  }

  /**
   * Returns whether the table proves that no copy of a request on {@code base} has been or will be
   * applied. A refusal does not, since it may answer a proxy's repetition.
   */
  private boolean isObsolete(@Nullable TableMetadata base) {
    TableMetadata current;
    try {
      current = handle.findMetadata();
    } catch (RuntimeException e) {
      throw new CommitStateUnknownException(e);
    }
    if (isCommitted(current, handle.getJob())) {
      throw new AlreadyCommittedException();
    }
    return current != null
        && (base == null
            || (Objects.equals(base.uuid(), current.uuid())
                && !BranchRequirement.isSatisfied(base, current)));
  }

  private TableMetadata addMark(TableMetadata metadata) {
    Map<String, String> properties = metadata.properties();
    Set<String> oldestJobIds =
        properties.keySet().stream()
            .filter(key -> key.startsWith(MARK_PREFIX))
            .sorted(
                Comparator.comparing((String key) -> requireNonNull(properties.get(key)))
                    .reversed())
            .skip(MAX_MARK_COUNT - 1)
            .map(key -> key.substring(MARK_PREFIX.length()))
            .collect(Collectors.toSet());
    return TableMetadata.buildFrom(metadata)
        .removeProperties(
            log.selectSettledJobs(oldestJobIds).stream()
                .map(id -> MARK_PREFIX + id)
                .collect(Collectors.toSet()))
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
