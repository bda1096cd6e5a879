package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.access.GrantValidator;
import io.willow.coordinator.access.LocationOwners;
import io.willow.coordinator.access.Privileges;
import io.willow.coordinator.access.StatementAuthorizer;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.SplitList;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.FormerSchemas;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.format.ClusterTimeZone;
import io.willow.format.HivePartitions;
import io.willow.format.SparkValues;
import io.willow.function.ClassInspector;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import io.willow.plan.file.TableTarget;
import io.willow.plan.function.FunctionDescription;
import io.willow.plan.function.PinnedJar;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.node.PlanNode;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalView;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.PinnedListings;
import io.willow.spi.ScanRequest;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableCapability;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.BroadcastPolicy;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.migration.SqlMigration;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.ExternalViews;
import io.willow.sql.syntax.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One job's view of its tables. Each is loaded once, on first use. */
sealed class SnapshotContext implements PlanningContext permits DryRunContext {
  private static final long MIN_SPLIT_BYTES = 2L << 20;

  /** Splits grow with the table so that their number stays near this. */
  private static final int MAX_SPLIT_COUNT = 16_384;

  private static final int MAX_CONCURRENT_TABLES = 16;
  private static final int MAX_SEQUENTIAL_MANAGED_TABLES = 4;
  private static final String JAR_KEY_PREFIX = "$jar:";

  /** A long listing on a virtual thread would keep a carrier from heartbeats and Raft. */
  private static final Executor PREFETCH_EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("prefetch-", 0).daemon().factory());

  private final JobPreparer.Request request;
  private final CatalogManager catalogs;
  private final JobContext job;
  private final PinnedListings directories;
  private final PlannerSettings settings;
  private final StatementAuthorizer authorizer;
  private final Map<String, TableSnapshot> tables = new ConcurrentHashMap<>();
  private final Map<String, String> externalVersions = new ConcurrentHashMap<>();
  private final Map<ScanKey, SplitList> splitsByScan = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<TableSnapshot>> prefetchedTables = new HashMap<>();

  private final Map<String, CatalogEntry.View> views = new HashMap<>();
  private final Map<String, Optional<ExternalView>> externalViews = new ConcurrentHashMap<>();
  private final Map<String, Optional<String>> identities = new ConcurrentHashMap<>();

  /** External names that passed a check because they did not exist. They stay so for this job. */
  private final Set<String> absentNames = ConcurrentHashMap.newKeySet();

  /** The table behind each name for a version of it, for some of its files or for its deletes. */
  private final Map<String, String> baseTables = new ConcurrentHashMap<>();

  private final Map<String, Set<String>> selectedFiles = new HashMap<>();

  private final Map<TableSpec, String> fileTableNames = new HashMap<>();
  private volatile @Nullable SessionSettings sessionSettings;

  private record ScanKey(String table, List<Field> columns, List<Expression> filters) {
    static ScanKey of(PlanNode.Scan scan) {
      return new ScanKey(scan.table(), scan.columns(), scan.filters());
    }
  }

  SnapshotContext(
      JobPreparer.Request request,
      CatalogManager catalogs,
      PlannerSettings settings,
      PinnedListings directories) {
    this.directories = directories;
    this.request = request;
    this.catalogs = catalogs;
    this.settings = settings;
    authorizer =
        new StatementAuthorizer(
            new Privileges(
                request.access().control(),
                catalogs,
                request.run().owner(),
                request.job().id(),
                this::isCreatedByCheck,
                this::findIdentity),
            request.access().locations(),
            this::hasEntry,
            this::hasDatabase);
    JobContext identity = catalogs.createJobContext(request.job());
    job =
        new JobContext(
            identity.id(),
            identity.submissionTime(),
            identity.startTime(),
            identity.isRestored(),
            this::findTimeZone,
            this::readsHiveSubdirectories,
            this::matchesOrcColumnsByPosition);
    if (request.job().execution() instanceof Job.Execution execution) {
      externalVersions.putAll(execution.externalUse().tableVersions());
    }
  }

  /** Describes a plan that writes to {@code target}, once all of its tables are loaded. */
  ExternalUse getExternalUse(TableTarget target) {
    Map<String, String> versions = new TreeMap<>(externalVersions);
    // A query ends with its driver.
    versions.put(
        ExternalUse.DIRECTORY_LISTINGS,
        request.run().hasResultSession() ? "" : directories.encodeListings());
    versions.remove(ExternalUse.DIRECTORY_LISTINGS, "");
    return new ExternalUse(
        versions,
        target.directory() instanceof TableTarget.Directory directory
            ? directory.location()
            : null);
  }

  /** Lists the job's outside tables while its statement is parsed. */
  void prefetchTables() {
    request.job().spec().inputs().stream()
        .filter(
            name ->
                request.tables().get(name) instanceof TableVersion table
                    && table.definition().findRecord() != null
                    && getPrivileges().canRead(name))
        .limit(MAX_CONCURRENT_TABLES)
        .forEach(
            name ->
                prefetchedTables.put(
                    name,
                    CompletableFuture.supplyAsync(
                        () -> requireNonNull(loadTable(name)), PREFETCH_EXECUTOR)));
  }

  /** Plans the splits of different tables concurrently, ahead of {@link #planSplits}. */
  void prefetchSplits(List<PlanNode.Scan> scans) {
    IdentityHashMap<TableSnapshot, List<PlanNode.Scan>> scansByTable = new IdentityHashMap<>();
    for (PlanNode.Scan scan : scans) {
      if (tables.get(scan.table()) instanceof TableSnapshot table
          && !splitsByScan.containsKey(ScanKey.of(scan))
          && scansByTable.size() < MAX_CONCURRENT_TABLES) {
        scansByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(scan);
      }
    }
    // The optimizer has usually read the footers of managed tables, so threads would only add cost.
    boolean areAllManaged = scansByTable.keySet().stream().allMatch(ManagedTable.class::isInstance);
    if (scansByTable.size() > (areAllManaged ? MAX_SEQUENTIAL_MANAGED_TABLES : 1)) {
      scansByTable.values().stream()
          .map(
              tableScans ->
                  CompletableFuture.runAsync(
                      () -> tableScans.forEach(this::planSplits), PREFETCH_EXECUTOR))
          .toList()
          .forEach(ThreadEventLoop::joinUnwrapped);
    }
  }

  private ZoneId findTimeZone() {
    return SparkValues.parseZone(getSessionSettings().createDialect(Instant.EPOCH).timeZone());
  }

  /** Connectors ask for each table, from several threads. */
  private SessionSettings getSessionSettings() {
    SessionSettings parsed = sessionSettings;
    if (parsed == null) {
      parsed = parseSettings();
      sessionSettings = parsed;
    }
    return parsed;
  }

  private SessionSettings parseSettings() {
    JobSpec spec = request.job().spec();
    return switch (spec.statement()) {
      case JobSpec.Sql(String text) ->
          StatementParser.parseStatement(
                  SqlMigration.migrateJobSyntax(text, spec.semanticsVersion(), getParameters()),
                  getParameters())
              .session()
              .getSettings();
      case JobSpec.Encoded encoded ->
          EncodedStatements.decodeStatement(encoded, getParameters()).session().getSettings();
      default -> StatementParser.createSession(getParameters()).resolveSettings();
    };
  }

  boolean readsHiveSubdirectories(String format) {
    return hasSession() && getSessionSettings().readsHiveSubdirectories(format);
  }

  private boolean matchesOrcColumnsByPosition() {
    return hasSession() && getSessionSettings().matchesOrcColumnsByPosition();
  }

  private boolean hasSession() {
    JobSpec.Statement statement = request.job().spec().statement();
    return statement instanceof JobSpec.Sql || statement instanceof JobSpec.Encoded;
  }

  /** Returns whether {@code name} is a path, or a directory table with inferred partitions. */
  boolean mayReadPartitionSubdirectories(String name) {
    return fileTableNames.containsValue(name)
        || (request.tables().containsKey(name)
            && request.tables().get(name).definition().findRecord() instanceof TableRecord record
            && record.isDirectory()
            && !getMetadata(name).partitionFields().isEmpty()
            && !catalogs.getFileConnector().keepsSubdirectories(record));
  }

  StatementAuthorizer getAuthorizer() {
    return authorizer;
  }

  private Privileges getPrivileges() {
    return authorizer.getPrivileges();
  }

  boolean isCreatedByCheck(Securable securable) {
    return false;
  }

  /** See {@link ExternalCatalog#findIdentity}. Returns null for a name in Willow's own catalog. */
  @Nullable String findIdentity(String name) {
    return identities
        .computeIfAbsent(
            name,
            _ -> Optional.ofNullable(findCatalog(name)).map(catalog -> catalog.findIdentity(name)))
        .orElse(null);
  }

  /** Returns whether {@code name} is a table or a view, regardless of the user's privileges. */
  boolean hasEntry(String name) {
    if (!(findCatalog(name) instanceof ExternalCatalog catalog)) {
      return request.tables().containsKey(name);
    }
    try {
      if (!isAbsent(name)
          && !catalog.hasUnloadedEntry(name)
          && catalog.loadTable(name, externalVersions, directories, job) == null) {
        absentNames.add(name);
        identities.putIfAbsent(name, Optional.empty());
      }
      return !isAbsent(name);
    } catch (WillowException unreadable) {
      // The error may describe a table that the user cannot read.
      return true;
    }
  }

  /** Returns whether {@link #hasEntry} has found that the external {@code name} does not exist. */
  boolean isAbsent(String name) {
    return absentNames.contains(name);
  }

  /**
   * Confirms that the checks of the planned job apply to what it has loaded and listed since, and
   * returns {@code prepared} with its claims.
   */
  PreparedJob confirmAccess(PreparedJob prepared) {
    if (!getPrivileges().user().isAdministrator()) {
      identities.forEach(this::confirmIdentity);
    }
    return prepared.withClaims(
        authorizer.confirmLocations(
            locations ->
                ThreadEventLoop.joinUnwrapped(request.claimer().claimLocations(locations))));
  }

  /** The exception makes the driver plan the job again. */
  private void confirmIdentity(String name, Optional<String> checked) {
    if (findCatalog(name) instanceof ExternalCatalog catalog
        && !checked.equals(Optional.ofNullable(catalog.findIdentity(name)))) {
      String message = "Table " + name + " was created, dropped or renamed during the planning";
      throw new UncheckedIOException(message, new IOException(message));
    }
  }

  @Override
  public void checkStatement(Statement statement) {
    // The statement that copies the rows of an import or an export is not the user's.
    JobSpec.Statement source = request.job().spec().statement();
    if (!(source instanceof JobSpec.AddFiles || source instanceof JobSpec.Export)) {
      authorizer.checkStatement(statement);
      if (statement instanceof Statement.Insert
          || statement instanceof Statement.DeletePartitions) {
        checkWrittenLinks(requireNonNull(statement.target()));
      }
    }
  }

  /** Needs a job that lists the catalog. */
  boolean hasDatabase(String name) {
    return request.databases().containsKey(name) || catalogs.hasExternalDatabase(name);
  }

  GrantValidator createGrantValidator() {
    return new GrantValidator(getPrivileges(), this::hasEntry, this::hasRole);
  }

  boolean hasRole(String name) {
    return request.access().control().hasRole(name);
  }

  @Override
  public List<Grant> listGrants(Statement.ShowGrants show) {
    return createGrantValidator().listGrants(show);
  }

  @Override
  public List<String> listRoles() {
    return getPrivileges().control().listSecurables(Securable.Kind.ROLE, "").stream()
        .map(Securable::name)
        .toList();
  }

  PlannerSettings getPlannerSettings() {
    return settings;
  }

  CatalogManager getCatalogs() {
    return catalogs;
  }

  /** See {@link io.willow.spi.CommitLog#listExternalDirectories}. */
  Function<String, Set<String>> createDirectoryFinder() {
    // The result outlives the planning, so it must not retain this context.
    return new LocationOwners(catalogs, request.access().locations())
        .createDirectoryFinder(String.valueOf(request.job().spec().target()));
  }

  JobContext getJob() {
    return job;
  }

  /** Makes the files of {@code spec} available to this job as the table {@code name}. */
  void attachFiles(String name, TableSpec spec) {
    tables.put(name, catalogs.getFileConnector().loadFiles(spec, job, directories));
  }

  /**
   * Makes the files {@code locations} of the table {@code name} available as a table, and returns
   * its name.
   */
  String selectFiles(String name, Set<String> locations) {
    String selection = name + "$affected";
    addDerivedTable(selection, name, getTable(name));
    selectedFiles.put(selection, locations);
    return selection;
  }

  private void addDerivedTable(String name, String source, TableSnapshot table) {
    tables.put(name, table);
    baseTables.put(name, baseTables.getOrDefault(source, source));
  }

  /** Returns null for a view and for a name that does not exist. */
  @Nullable TableSnapshot findTable(String name) {
    return tables.computeIfAbsent(
        name,
        _ -> {
          authorizer.checkRead(name);
          return prefetchedTables.get(name) instanceof CompletableFuture<TableSnapshot> table
              ? ThreadEventLoop.joinUnwrapped(table)
              : loadTable(name);
        });
  }

  private @Nullable TableSnapshot loadTable(String name) {
    if (findCatalog(name) instanceof ExternalCatalog catalog) {
      catalog.checkSpellings(name, this::joinJobTexts);
      return isAbsent(name) ? null : catalog.loadTable(name, externalVersions, directories, job);
    }
    TableVersion version = request.tables().get(name);
    if (version == null || version.definition() instanceof TableDefinition.View) {
      return null;
    }
    if (catalogs.isInDefaultCatalog(name)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Table %s is both in Willow's own catalog and in %s, where other engines find it. DROP TABLE removes Willow's own"
              .formatted(name, ExternalCatalog.DEFAULT_NAME));
    }
    return version.definition().findRecord() instanceof TableRecord record
        ? catalogs.getConnector(record.connector()).loadTable(name, record, job, directories)
        : new ManagedTable(version, request.tables(), catalogs.getSplitPlanner());
  }

  /** Returns the external catalog of {@code name}, unless Willow's own catalog has that name. */
  @Nullable ExternalCatalog findCatalog(String name) {
    return request.tables().containsKey(name) ? null : catalogs.findCatalog(name);
  }

  /** Returns the view {@code name} of an external catalog, as the job has first read it. */
  Optional<ExternalView> findExternalView(String name) {
    return isAbsent(name)
        ? Optional.empty()
        : externalViews.computeIfAbsent(
            name,
            _ -> Optional.ofNullable(findCatalog(name)).map(catalog -> catalog.findView(name)));
  }

  /** Returns all texts in which the job may spell a table's name. */
  private String joinJobTexts() {
    Stream<String> views =
        request.tables().values().stream()
            .map(
                table -> table.definition() instanceof TableDefinition.View view ? view.sql() : "");
    return Stream.of(
            Stream.of(
                request.job().spec().statement() instanceof JobSpec.Encoded encoded
                    ? new String(EncodedStatements.decodePayload(encoded), StandardCharsets.UTF_8)
                    : request.job().spec().describeStatement()),
            request.run().parameters().values().stream(),
            views)
        .flatMap(texts -> texts)
        .collect(Collectors.joining(" "));
  }

  @Override
  public TableSpec resolveSpec(String name, TableSpec spec) {
    return findNewTableCatalog(name) instanceof ExternalCatalog catalog
        ? catalog.resolveSpec(name, spec)
        : spec;
  }

  @Override
  public Set<TableCapability> getCapabilities(String name, TableSpec spec) {
    return findNewTableCatalog(name) instanceof ExternalCatalog catalog
        ? catalog.getCapabilities(spec)
        : catalogs.getCapabilities(name, spec);
  }

  /** A directory write is planned like a table with an empty name. */
  private @Nullable ExternalCatalog findNewTableCatalog(String name) {
    return name.isEmpty() ? null : findCatalog(name);
  }

  TableSnapshot getTable(String name) {
    TableSnapshot table = findTable(name);
    if (table == null) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND,
          request.tables().containsKey(name) || findExternalView(name).isPresent()
              ? name + " is a view, not a table"
              : "Table " + name + " does not exist");
    }
    return table;
  }

  /**
   * Makes an earlier snapshot of the table {@code name} available as a table, and returns its name.
   */
  @Override
  public String findVersion(String name, SnapshotSelector selector) {
    String version = formatVersionName(name, selector);
    addDerivedTable(version, name, getTable(name).getSnapshot(selector));
    return version;
  }

  static String formatVersionName(String name, SnapshotSelector selector) {
    // Names are lower-case, but two tags may differ only in case.
    return name + "$" + selector.toString().replaceAll("\\p{Lu}", "^$0").toLowerCase(Locale.ROOT);
  }

  boolean isDirectoryTable(String name) {
    return request.tables().get(name) instanceof TableVersion table
        && table.definition().findRecord() instanceof TableRecord record
        && record.isDirectory();
  }

  /**
   * Returns partition values in the form in which the files of the table {@code name} have them.
   */
  Map<String, String> normalizePartition(String name, Map<String, @Nullable String> partition) {
    Schema schema = getMetadata(name).schema();
    boolean hasHiveValues =
        !getMetadata(name).hasCapability(TableCapability.EMPTY_PARTITION_VALUES);
    Map<String, String> values = new TreeMap<>();
    for (String column : partition.keySet()) {
      String text = partition.get(column);
      Object value =
          text == null
              ? null
              : HivePartitions.parseValue(schema.field(schema.indexOf(column)), text);
      values.put(
          HivePartitions.toKey(column),
          hasHiveValues
              ? HivePartitions.formatValue(value)
              : HivePartitions.formatExactValue(value));
    }
    return values;
  }

  @Override
  public final String findFiles(TableSpec files) {
    authorizer.checkReadPath(requireNonNull(files.location()), files.properties());
    return loadFiles(removeListingIfWritten(files));
  }

  /** A job that writes what it reads must see all of it, or an overwrite loses the newer files. */
  private TableSpec removeListingIfWritten(TableSpec files) {
    if (!files.properties().containsKey(TableOptions.LISTING)
        || !new LocationLock("", catalogs.resolveLocation(requireNonNull(files.location())), false)
            .isWrittenBy(request.job().spec().locks().locations())) {
      return files;
    }
    Map<String, String> options = new TreeMap<>(files.properties());
    options.remove(TableOptions.LISTING);
    return new TableSpec(
        files.schema(), files.partitionFields(), files.format(), files.location(), options, false);
  }

  /** Like {@link #findFiles}, for a location that the user's privileges are known to cover. */
  String loadFiles(TableSpec files) {
    String location = requireNonNull(files.location());
    return fileTableNames.computeIfAbsent(
        files,
        _ -> {
          // One path may be read with several formats or options.
          String name =
              tables.containsKey(location) ? location + "$" + fileTableNames.size() : location;
          attachFiles(name, files);
          return name;
        });
  }

  @Override
  public TableSnapshot.Metadata getMetadata(String table) {
    return getTable(table).getMetadata();
  }

  @Override
  public TableSnapshot.MetadataRows readMetadataTable(String table, String name) {
    return getTable(table).readMetadataTable(name);
  }

  @Override
  public Map<String, Boolean> listEntries() {
    Map<String, Boolean> entries = new HashMap<>();
    request
        .tables()
        .forEach(
            (name, table) -> {
              // The other keys are those of earlier versions, which may have an earlier name.
              if (name.equals(table.name())
                  && !CacheOwner.isCacheTable(name)
                  && !isFunction(name)
                  && getPrivileges().canRead(name)) {
                entries.put(name, table.definition() instanceof TableDefinition.View);
              }
            });
    return entries;
  }

  /** An earlier release allowed a table to have the catalog name of a function. */
  private boolean isFunction(String name) {
    return FunctionNames.isFunctionName(name) && findView(name) != null;
  }

  @Override
  public void checkUserCodeAllowed(String name) {
    catalogs.getClassInspector().getConfig().checkAllowed(name);
    getPrivileges().checkPrivilege(Privilege.USAGE, Securable.USER_CODE);
  }

  /** The hashes are logged with the versions of outside tables, so every driver uses the same. */
  @Override
  public FunctionDescription describeClass(
      String name,
      UserCode.JavaClass code,
      @Nullable List<Expression> arguments,
      UserFunction.Settings functionSettings) {
    code.jars().forEach(jar -> authorizer.checkReadPath(jar, Map.of()));
    ClassInspector inspector = catalogs.getClassInspector();
    List<PinnedJar> jars =
        code.jars().stream()
            .map(TableScope::removeFileScheme)
            .distinct()
            .map(
                jar ->
                    new PinnedJar(
                        jar,
                        externalVersions.computeIfAbsent(
                            JAR_KEY_PREFIX + jar, _ -> inspector.pinJar(jar).sha256())))
            .toList();
    return inspector.describeClass(name, code, jars, arguments, functionSettings);
  }

  @Override
  public List<String> listFunctions() {
    return request.tables().keySet().stream()
        .filter(this::isFunction)
        .filter(getPrivileges()::canRead)
        .toList();
  }

  @Override
  public List<String> listEqualityDeletes(String table) {
    List<String> names = new ArrayList<>();
    for (TableSnapshot deletes : getTable(table).listEqualityDeletes()) {
      names.add(table + "$deletes" + names.size());
      addDerivedTable(names.getLast(), table, deletes);
    }
    return names;
  }

  @Override
  public List<String> listExternalTables(String database) {
    catalogs.checkCatalogIsConfigured(database.isEmpty() ? "*" : database + ".*");
    return catalogs.findCatalog(database) instanceof ExternalCatalog catalog
        ? filterNames(database, catalog.listTables(database))
        : List.of();
  }

  @Override
  public List<String> listExternalViews(String database) {
    return catalogs.findCatalog(database) instanceof ExternalCatalog catalog
        ? filterNames(database, catalog.listViews(database))
        : List.of();
  }

  private List<String> filterNames(String database, List<String> names) {
    String prefix = database.isEmpty() ? "" : database + ".";
    return names.stream()
        .filter(name -> getPrivileges().canList(prefix + name.substring(name.lastIndexOf('.') + 1)))
        .toList();
  }

  @Override
  public List<String> listExternalDatabases() {
    return catalogs.listCatalogs().stream()
        .flatMap(catalog -> catalog.listDatabases().stream())
        .filter(getPrivileges()::canSeeDatabase)
        .toList();
  }

  @Override
  public Optional<CatalogEntry> findEntry(String name) {
    if (request.tables().get(name) instanceof TableVersion version
        && version.definition() instanceof TableDefinition.View view) {
      authorizer.checkRead(name);
      return Optional.of(
          views.computeIfAbsent(
              name,
              _ ->
                  SqlMigration.createViewEntry(
                      name, view.sql(), view.semanticsVersion(), view.schema().types(), this)));
    }
    return Optional.ofNullable(findTable(name))
        .map(TableSnapshot::getMetadata)
        .<CatalogEntry>map(
            metadata ->
                new CatalogEntry.Table(
                    metadata.schema(),
                    PartitionField.listIdentityColumns(metadata.partitionFields()),
                    metadata.rowCount() * settings.sizeFactor(),
                    metadata.sizeBytes() * settings.sizeFactor(),
                    metadata.isColumnar()))
        .or(
            () ->
                findExternalView(name)
                    .map(
                        view ->
                            new CatalogEntry.View(
                                () -> ExternalViews.formatText(view), view.schema().types())));
  }

  @Override
  public Map<String, String> getParameters() {
    Map<String, String> parameters =
        SqlMigration.listJobDefaults(
            request.job().spec().semanticsVersion(),
            request.run().getClusterDefaults(settings.sparkDefaults()));
    parameters.putAll(request.run().removeClusterDefaults().parameters());
    return parameters;
  }

  @Override
  public Optional<Schema> findFormerSchema(String key) {
    return FormerSchemas.findSchema(request.formerSchemas(), key, request.run().id());
  }

  @Override
  public BroadcastPolicy getBroadcastPolicy() {
    return BroadcastPolicy.forWorkers(request.workerCount(), request.minPoolBytes());
  }

  @Override
  public Map<String, Map<String, String>> listDatabases() {
    Map<String, Map<String, String>> databases = new HashMap<>();
    request
        .databases()
        .forEach(
            (name, database) -> {
              Map<String, String> properties = new HashMap<>(database.properties());
              properties.put("owner", database.owner().userName());
              databases.put(name, properties);
            });
    databases.keySet().removeIf(name -> !getPrivileges().canSeeDatabase(name));
    return databases;
  }

  @Override
  public String getUserName() {
    return request.run().owner().userName();
  }

  @Override
  public ZoneId getHostTimeZone() {
    return ClusterTimeZone.getZone();
  }

  @Override
  public long getRandomSeed() {
    return UUID.fromString(job.id()).getLeastSignificantBits();
  }

  @Override
  public boolean changesReadFiles(String written, String read) {
    String directory = catalogs.resolveLocation(written);
    String pattern = catalogs.resolveLocation(read);
    // A write creates only partition directories, and files whose names no reader can spell.
    return LocationLock.getLiteralPrefix(pattern)
            .startsWith(LocationLock.getLiteralPrefix(directory))
        || (new LocationLock("", pattern, false).findOverlap(new LocationLock("", directory, true))
                instanceof LocationLock.Overlap overlap
            && (overlap.isOneTable() || (overlap.isInner() && pattern.matches(".*[*?\\[{][^/]*"))));
  }

  @Override
  public Collection<String> expandViews(List<String> names) {
    return Catalog.expandViews(names, this::listViewInputs);
  }

  /** Returns null unless {@code name} is a view of Willow's own catalog. */
  TableDefinition.@Nullable View findView(String name) {
    return request.tables().get(name) instanceof TableVersion table
            && table.definition() instanceof TableDefinition.View view
        ? view
        : null;
  }

  List<String> listViewInputs(String name) {
    return request.tables().get(name) instanceof TableVersion table
            && table.definition() instanceof TableDefinition.View view
        ? view.referencedTables()
        : findExternalView(name).map(ExternalViews::listInputs).orElse(List.of());
  }

  @Override
  public Instant getStartTime() {
    return Instant.ofEpochMilli(request.statementStartMillis());
  }

  @Override
  public double estimateScannedFraction(PlanNode.Scan scan) {
    // Outside tables must be listed, which the job's own scan should not repeat.
    long scannedRows =
        getTable(scan.table()) instanceof ManagedTable managed
            ? managed.countScannedRows(createScanRequest(scan))
            : planSplits(scan).getRowCount();
    return (double) scannedRows / Math.max(1, getTable(scan.table()).getMetadata().rowCount());
  }

  @Override
  public ColumnProfile getColumnProfile(String table, Field column) {
    return getTable(table).getColumnProfile(column);
  }

  /** The splits do not depend on the cluster's size, so every driver of the job gets the same. */
  SplitList planSplits(PlanNode.Scan scan) {
    ScanKey key = ScanKey.of(scan);
    // Unlike computeIfAbsent, this holds no lock during I/O.
    if (splitsByScan.get(key) instanceof SplitList planned) {
      return planned;
    }
    try (Stream<ScanSplit> splits = getTable(scan.table()).openSplits(createScanRequest(scan))) {
      SplitList planned =
          SplitList.collect(checkFiles(scan.table(), splits).iterator(), catalogs.getStorage());
      splitsByScan.put(key, planned);
      return planned;
    }
  }

  private Stream<ScanSplit> checkFiles(String scannedName, Stream<ScanSplit> splits) {
    String table = baseTables.getOrDefault(scannedName, scannedName);
    if (getPrivileges().user().isAdministrator() || getTable(table) instanceof ManagedTable) {
      return splits;
    }
    Consumer<String> check =
        authorizer
            .createBackupCheck()
            .andThen(
                needsLocationCheck(table)
                    ? authorizer.createFileCheck(table, findRecord(table), getTable(table))
                    : _ -> {});
    return splits.map(
        split -> {
          check.accept(split.file().location());
          return split;
        });
  }

  /** Checks the links that a write to the existing table {@code name} would follow. */
  private void checkWrittenLinks(String name) {
    if (needsLocationCheck(name) && findTable(name) instanceof TableSnapshot table) {
      authorizer.checkWrittenLinks(name, findRecord(name), table);
    }
  }

  /** A managed table has no location, and a path was checked with its links. */
  private boolean needsLocationCheck(String name) {
    return !getPrivileges().user().isAdministrator()
        && (findRecord(name) != null || findCatalog(name) != null);
  }

  private @Nullable TableRecord findRecord(String name) {
    return request.tables().get(name) instanceof TableVersion table
        ? table.definition().findRecord()
        : null;
  }

  ScanRequest createScanRequest(PlanNode.Scan scan) {
    TableSnapshot table = getTable(scan.table());
    Set<String> locations = selectedFiles.get(scan.table());
    return new ScanRequest(
        new Schema(scan.columns()),
        scan.filters(),
        PartitionPruner.createFilter(scan),
        locations == null ? ScanRequest.ALL_FILES : locations::contains,
        Math.max(MIN_SPLIT_BYTES, table.getMetadata().sizeBytes() / MAX_SPLIT_COUNT));
  }
}
