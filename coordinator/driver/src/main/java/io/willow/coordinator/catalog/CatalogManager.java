package io.willow.coordinator.catalog;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.TableVersion;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.table.SplitPlanner;
import io.willow.function.ClassInspector;
import io.willow.function.FunctionConfig;
import io.willow.spi.Connector;
import io.willow.spi.ConnectorFactory;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.FileConnector;
import io.willow.spi.JobContext;
import io.willow.spi.TableCapability;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.TableScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connectors and external catalogs of a coordinator, and which one a name belongs to. */
public final class CatalogManager {
  private static final Pattern CATALOG_SETTING = Pattern.compile("catalog\\.([^.]+)\\.(.+)");

  /** Excludes paths, and the names with a dollar sign that Willow uses internally. */
  private static final Pattern DEFAULT_CATALOG_NAME = Pattern.compile("[^./$]*(\\.[^./$]+)?");

  /** The format, and connector, that is assumed for a name with an unknown catalog. */
  private static final String CATALOG_TABLE_FORMAT = "iceberg";

  private final ExternalStorage storage;
  private final SplitPlanner splitPlanner;
  private final Map<String, Connector> connectors = new LinkedHashMap<>();
  private final Map<String, ExternalCatalog> catalogs = new TreeMap<>();
  private final Supplier<Set<String>> loggedCatalogNames;
  private final LongPredicate isRestoredJob;
  private final ClassInspector classInspector;
  private final ExternalTableLocations externalLocations = new ExternalTableLocations(this);
  private final LookupTimeout defaultCatalogTimeout = new LookupTimeout(Duration.ofSeconds(3));

  /** {@code loggedCatalogNames} returns the catalogs that any coordinator has had. */
  public CatalogManager(
      ExternalStorage storage,
      SplitPlanner splitPlanner,
      List<ConnectorFactory> factories,
      Map<String, String> settings,
      Supplier<Set<String>> loggedCatalogNames,
      LongPredicate isRestoredJob) {
    this.storage = storage;
    this.splitPlanner = splitPlanner;
    this.loggedCatalogNames = loggedCatalogNames;
    this.isRestoredJob = isRestoredJob;
    classInspector = new ClassInspector(FunctionConfig.read(settings), storage);
    Map<String, Map<String, String>> unassigned = groupCatalogSettings(settings);
    for (ConnectorFactory factory : factories) {
      Map<String, Map<String, String>> accepted = new TreeMap<>(unassigned);
      accepted
          .values()
          .removeIf(properties -> !factory.acceptsCatalogUri(properties.getOrDefault("uri", "")));
      unassigned.keySet().removeAll(accepted.keySet());
      Connector connector = factory.createConnector(accepted, Map.copyOf(connectors));
      connectors.put(factory.getName(), connector);
      connector.listCatalogs().forEach(catalog -> catalogs.put(catalog.getName(), catalog));
    }
    if (!unassigned.isEmpty()) {
      throw new IllegalArgumentException(
          "Catalog %1$s needs the setting catalog.%1$s.uri, with the http or https URL of an Iceberg REST catalog or the thrift URI of a Hive Metastore"
              .formatted(unassigned.keySet().iterator().next()));
    }
  }

  private static Map<String, Map<String, String>> groupCatalogSettings(
      Map<String, String> settings) {
    Map<String, Map<String, String>> grouped = new TreeMap<>();
    settings.forEach(
        (key, value) -> {
          Matcher matcher = CATALOG_SETTING.matcher(key);
          if (matcher.matches()) {
            grouped
                .computeIfAbsent(matcher.group(1).toLowerCase(Locale.ROOT), _ -> new HashMap<>())
                .put(matcher.group(2), value);
          }
        });
    return grouped;
  }

  public JobContext createJobContext(Job job) {
    return JobContexts.createContext(job, isRestoredJob.test(job.id()));
  }

  public ClassInspector getClassInspector() {
    return classInspector;
  }

  public ExternalTableLocations getExternalLocations() {
    return externalLocations;
  }

  public SplitPlanner getSplitPlanner() {
    return splitPlanner;
  }

  public Connector getConnector(String name) {
    if (connectors.get(name) instanceof Connector connector) {
      return connector;
    }
    throw new IllegalArgumentException("Unknown connector " + name);
  }

  public FileConnector getFileConnector() {
    return (FileConnector) getConnector(FileConnector.NAME);
  }

  /** Returns the connector of a new table in Willow's own catalog, or null for a managed table. */
  public @Nullable Connector findConnector(TableSpec spec) {
    return connectors.values().stream()
        .filter(connector -> connector.acceptsTable(spec))
        .findFirst()
        .orElse(null);
  }

  /** Returns the capabilities of a new table in Willow's own catalog. */
  public Set<TableCapability> getCapabilities(String name, TableSpec spec) {
    // Scripts for an Iceberg catalog keep their column order without that catalog.
    Connector connector =
        TableScope.hasCatalog(name) ? getConnector(CATALOG_TABLE_FORMAT) : findConnector(spec);
    return connector == null ? Set.of() : connector.getCapabilities();
  }

  public List<String> listCatalogNames() {
    return List.copyOf(catalogs.keySet());
  }

  public Collection<ExternalCatalog> listCatalogs() {
    return catalogs.values();
  }

  /**
   * Returns the external catalog of a table or database, unless Willow's own catalog has the name.
   */
  public @Nullable ExternalCatalog findCatalog(String name) {
    return findCatalogName(name, catalogs.keySet()).map(catalogs::get).orElse(null);
  }

  /** Functions are always in Willow's own catalog. */
  private static Optional<String> findCatalogName(String name, Set<String> catalogNames) {
    if (FunctionNames.isFunctionName(name)) {
      return Optional.empty();
    }
    String qualifier = name.substring(0, Math.max(0, name.indexOf('.')));
    if (catalogNames.contains(qualifier)) {
      return Optional.of(qualifier);
    }
    return Optional.of(ExternalCatalog.DEFAULT_NAME)
        .filter(catalogNames::contains)
        .filter(_ -> DEFAULT_CATALOG_NAME.matcher(name).matches());
  }

  /**
   * Returns false if that catalog fails or is slow, which must not stop jobs on Willow's own
   * tables.
   */
  public boolean isInDefaultCatalog(String name) {
    try {
      return findCatalog(name) instanceof ExternalCatalog catalog
          && catalog.getName().equals(ExternalCatalog.DEFAULT_NAME)
          && defaultCatalogTimeout.tryLookup(() -> catalog.hasUnloadedEntry(name))
              instanceof Boolean exists
          && exists;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  public boolean hasExternalDatabase(String name) {
    if (!(findCatalog(name) instanceof ExternalCatalog catalog)) {
      return false;
    }
    if (catalog.storesDatabases()) {
      return catalog.hasDatabase(name);
    }
    try {
      // Only the listing of a namespace shows whether a nested one exists.
      var _ = catalog.listTables(name);
      return true;
    } catch (WillowException e) {
      return e.code() != ErrorCode.TABLE_NOT_FOUND;
    }
  }

  /** Returns whether {@code name} may be in a catalog outside the cluster. */
  public boolean isExternalName(String name) {
    return findCatalog(name) != null;
  }

  /**
   * Throws if {@code table} is in a catalog of the cluster for which this coordinator has no
   * settings. It would take the table for a managed one.
   */
  public void checkCatalogIsConfigured(String table) {
    if (findCatalogName(table, loggedCatalogNames.get()).orElse(null) instanceof String catalog
        && !catalogs.containsKey(catalog)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Catalog %1$s is not configured on the coordinator of this job. Start every coordinator with the same catalog.%1$s.* settings, or remove the name with 'willow cluster forget-catalog %1$s'"
              .formatted(catalog));
    }
  }

  public FileStore getStorage() {
    return storage;
  }

  /** Returns the same text for all spellings of {@code location}. */
  public String resolveLocation(String location) {
    return storage.resolveLocation(location);
  }

  /** An earlier driver that has planned a job has reached the endpoints of its locations. */
  public void inheritEndpointVerification(Job job, Map<String, TableVersion> jobSnapshot) {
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
  public void verifyOutputEndpoint(ExternalUse use) {
    if (use.outputDirectory() instanceof String directory) {
      try {
        storage.verifyEndpoint(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }

  /** A job of a restored backup may have been committed by the cluster that it was copied from. */
  public void deleteOutput(Job job, String directory) throws IOException {
    if (!mayHaveCommittedFiles(job, directory)) {
      storage.deleteDirectory(directory);
    }
  }

  private boolean mayHaveCommittedFiles(Job job, String directory) {
    if (!(job.spec().target() instanceof String target)) {
      return false;
    }
    JobContext context = createJobContext(job);
    if (findCatalog(target) instanceof ExternalCatalog catalog) {
      return !catalog.isUncommitted(target, context, directory);
    }
    // The writer of a locked location only stages its files; Iceberg commits them in place.
    return context.mayBeRestored()
        && job.spec().locks().locations().stream().noneMatch(LocationLock::isWrite);
  }
}
