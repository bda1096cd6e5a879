package io.willow.coordinator.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryConnector;
import io.willow.connector.directory.DirectorySnapshot;
import io.willow.connector.iceberg.IcebergConnector;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LocationLock;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SplitPlanner;
import io.willow.spi.Connector;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connectors of a coordinator, and which one a table belongs to. */
public final class Connectors {
  private final ExternalStorage storage;
  private final SplitPlanner splitPlanner;
  private final DirectoryConnector hive;

  private final IcebergConnector iceberg;
  private final Function<String, Optional<String>> coordinatorFinder;

  public Connectors(ExternalStorage storage, FileCatalog files, Map<String, String> settings) {
    this(storage, files, settings, _ -> Optional.empty());
  }

  /** {@code coordinatorFinder} returns the id of another coordinator that has the given catalog. */
  public Connectors(
      ExternalStorage storage,
      FileCatalog files,
      Map<String, String> settings,
      Function<String, Optional<String>> coordinatorFinder) {
    this.coordinatorFinder = coordinatorFinder;
    this.storage = storage;
    splitPlanner = new SplitPlanner(files);
    iceberg = new IcebergConnector(storage, splitPlanner, settings);
    hive = new DirectoryConnector(storage, files);
  }

  static JobContext createContext(Job job) {
    // A job that was queued in a backup starts at another time after each restore.
    long submittedAtMillis =
        job.spec().origin() instanceof JobSpec.Origin origin
            ? origin.submittedAtMillis()
            : job.startedAtMillis();
    String key =
        job.runId()
            + "\0"
            + job.id()
            + "\0"
            + submittedAtMillis
            + "\0"
            + job.spec().describeStatement();
    return new JobContext(
        UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString(),
        Instant.ofEpochMilli(submittedAtMillis),
        Instant.ofEpochMilli(job.startedAtMillis()),
        () -> ZoneOffset.UTC,
        () -> false);
  }

  /** An earlier driver that has planned a job has reached the endpoints of its locations. */
  void inheritEndpointVerification(Job job, Map<String, TableVersion> jobSnapshot) {
    if (!(job.execution() instanceof Job.Execution execution)
        || (execution.layouts().isEmpty() && execution.externalUse().equals(ExternalUse.NONE))) {
      return;
    }
    Stream<String> locations =
        Stream.of(
                job.spec().locks().locations().stream().map(LocationLock::location),
                Stream.ofNullable(execution.externalUse().outputDirectory()),
                jobSnapshot.values().stream()
                    .flatMap(table -> Stream.ofNullable(table.definition().findRecord()))
                    .map(record -> record.properties().getOrDefault(TableRecord.LOCATION, "")))
            .flatMap(stream -> stream);
    locations.forEach(storage::markEndpointVerified);
  }

  /** Workers take a missing reply for an outage, so a wrong endpoint must fail the planning. */
  void verifyOutputEndpoint(ExternalUse use) {
    if (use.outputDirectory() instanceof String directory) {
      try {
        storage.verifyEndpoint(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }

  DirectoryConnector getHive() {
    return hive;
  }

  IcebergConnector getIceberg() {
    return iceberg;
  }

  /** Returns whether {@code table} is in a catalog outside the cluster. */
  public boolean isOutsideName(String table) {
    return iceberg.isOutsideName(table);
  }

  public List<String> listOutsideCatalogs() {
    return iceberg.listCatalogs();
  }

  /**
   * Throws if only other coordinators have the catalog of {@code database}. This one would take its
   * tables for managed ones.
   */
  void checkCatalogIsConfigured(String database) {
    if (!database.contains(".") || iceberg.isOutsideName(database)) {
      return;
    }
    String catalog = database.substring(0, database.indexOf('.'));
    if (coordinatorFinder.apply(catalog).orElse(null) instanceof String coordinatorId) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Catalog %1$s is configured on %2$s, but not on the coordinator of this job. Start every coordinator with the same catalog.%1$s.* settings"
              .formatted(catalog, coordinatorId));
    }
  }

  Connector getConnector(String name) {
    return switch (name) {
      case DirectoryConnector.NAME -> hive;
      case IcebergConnector.NAME -> iceberg;
      default -> throw new IllegalArgumentException("Unknown connector " + name);
    };
  }

  /** A job of a restored backup may have been committed by the cluster that it was copied from. */
  void deleteOutput(Job job, String directory) throws IOException {
    if (!mayHaveCommittedFiles(job, directory)) {
      storage.deleteDirectory(directory);
    }
  }

  private boolean mayHaveCommittedFiles(Job job, String directory) {
    if (!(job.spec().target() instanceof String target)) {
      return false;
    }
    if (iceberg.isOutsideName(target)) {
      return !iceberg.isUncommitted(target, createContext(job), directory);
    }
    // The writer of a locked location only stages its files; Iceberg commits them in place.
    return createContext(job).mayBeRestored()
        && job.spec().locks().locations().stream().noneMatch(LocationLock::isWrite);
  }

  /**
   * Returns null for a view and for a name that does not exist.
   *
   * @param outsideVersions see {@link IcebergConnector#loadPinnedTable}
   */
  @Nullable TableSnapshot loadTable(
      String name,
      Map<String, TableVersion> jobSnapshot,
      Map<String, String> outsideVersions,
      DirectorySnapshot directories,
      JobContext job) {
    TableVersion version = jobSnapshot.get(name);
    if (version == null) {
      return iceberg.isOutsideName(name)
          ? iceberg.loadPinnedTable(name, outsideVersions, job)
          : null;
    }
    if (version.definition() instanceof TableDefinition.View) {
      return null;
    }
    if (!(version.definition().findRecord() instanceof TableRecord record)) {
      return new ManagedTable(version, jobSnapshot, splitPlanner);
    }
    return record.connector().equals(DirectoryConnector.NAME)
        ? hive.loadTable(name, record, job, directories)
        : getConnector(record.connector()).loadTable(name, record, job);
  }

  /** {@code replaced} is the name's entry in Willow's catalog. */
  Transaction beginCreate(
      String name,
      TableSpec spec,
      boolean mayReplace,
      @Nullable TableVersion replaced,
      JobContext job) {
    boolean isOutside = replaced == null && iceberg.isOutsideName(name);
    if (isOutside && !Set.of("", "parquet", IcebergConnector.NAME).contains(spec.format())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Table "
              + name
              + " is in an Iceberg catalog, so it cannot have the format "
              + spec.format());
    }
    if (isOutside || spec.format().equals(IcebergConnector.NAME)) {
      return iceberg.beginCreate(
          name,
          spec,
          mayReplace,
          replaced == null ? null : replaced.definition().findRecord(),
          job);
    }
    return spec.location() != null
        ? hive.beginReplace(
            name, spec, replaced == null ? null : replaced.definition().findRecord(), job)
        : ManagedTable.beginCreate(spec);
  }
}
