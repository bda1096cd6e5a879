package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PlanNode;
import io.willow.spi.CompactionRequest;
import io.willow.spi.Connector;
import io.willow.spi.DirectoryMode;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalEntry;
import io.willow.spi.FileConnector;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import io.willow.sql.PlannedStatement;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prepares the statements that change a job's target, in the same way for every connector. */
final class TableStatements {
  static final JobPlan NO_STAGES = new JobPlan(List.of(), Map.of(), Schema.of());
  static final PreparedJob NO_EFFECT = PreparedJob.ofChange(new CatalogChange.None());

  private final JobPreparer.Request request;
  private final SnapshotContext context;
  private final Function<PreparedJob, Set<String>> subqueryRunner;

  TableStatements(
      JobPreparer.Request request,
      SnapshotContext context,
      Function<PreparedJob, Set<String>> subqueryRunner) {
    this.request = request;
    this.context = context;
    this.subqueryRunner = subqueryRunner;
  }

  private String getTargetName() {
    return requireNonNull(request.job().spec().target());
  }

  /** Returns whether {@code name} is a table or a view, without reading its files. */
  boolean hasEntry(String name) {
    return request.tables().containsKey(name)
        || (context.findCatalog(name) instanceof ExternalCatalog catalog
            && !context.isAbsent(name)
            && (catalog.hasUnloadedEntry(name) || context.findTable(name) != null));
  }

  /** Creates or replaces the target. {@code plan} writes its rows, or is {@link #NO_STAGES}. */
  PreparedJob createTable(JobPlan plan, TableSpec spec) {
    // First, because a connector reads the files that are already there.
    assignLocations(Stream.ofNullable(spec.location()).toList());
    assignLocations(TableRecord.listDirectories(spec.properties()));
    Transaction transaction = beginCreate(spec);
    assignLocations(transaction.listNewDirectories());
    return prepareWrite(plan, transaction);
  }

  private void assignLocations(List<String> directories) {
    context.getAuthorizer().assignLocations(getTargetName(), directories);
  }

  private Transaction beginCreate(TableSpec spec) {
    String name = getTargetName();
    // Only Willow understands the options of an attached table.
    if (context.findCatalog(name) instanceof ExternalCatalog catalog
        && !(isInDefaultCatalog(name) && spec.format().equals(FileConnector.ATTACHED_FORMAT))) {
      return catalog.beginCreate(name, spec, hasEntry(name), context.getJob());
    }
    TableRecord replaced =
        request.tables().get(name) instanceof TableVersion table
            ? table.definition().findRecord()
            : null;
    return context.getCatalogs().findConnector(spec) instanceof Connector connector
        ? connector.beginCreate(name, spec, hasEntry(name), replaced, context.getJob())
        : ManagedTable.beginCreate(spec);
  }

  /** Drops a table or a view that exists. */
  PreparedJob dropEntry() {
    String name = getTargetName();
    TableVersion version = request.tables().get(name);
    if (version == null) {
      return prepareWrite(
          NO_STAGES, requireNonNull(context.findCatalog(name)).beginDrop(name, context.getJob()));
    }
    return version.definition().findRecord() instanceof TableRecord record
        ? prepareWrite(
            NO_STAGES,
            context
                .getCatalogs()
                .getConnector(record.connector())
                .beginDrop(name, context.getJob()))
        : PreparedJob.ofChange(new CatalogChange.Drop());
  }

  /** An existing database is no error. */
  PreparedJob createDatabase(PlannedStatement.CreateDatabase create) {
    if (!(context.getCatalogs().findCatalog(create.name()) instanceof ExternalCatalog catalog)) {
      return PreparedJob.ofChange(
          new CatalogChange.CreateDatabase(create.name(), create.properties()));
    }
    return catalog.storesDatabases() && !catalog.hasDatabase(create.name())
        ? prepareWrite(
            NO_STAGES,
            catalog.beginCreateDatabase(create.name(), create.properties(), context.getJob()))
        : NO_EFFECT;
  }

  /** A missing database is no error. */
  PreparedJob dropDatabase(String name) {
    if (!(context.getCatalogs().findCatalog(name) instanceof ExternalCatalog catalog
        && catalog.storesDatabases()
        && catalog.hasDatabase(name))) {
      return PreparedJob.ofChange(new CatalogChange.DropDatabase(name));
    }
    if (Stream.concat(context.listEntries().keySet().stream(), context.listFunctions().stream())
        .anyMatch(table -> TableScope.getDatabase(table).equals(name))) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Database %s is in the catalog %s, but has tables or functions in Willow's own catalog. First drop those"
              .formatted(name, catalog.getName()));
    }
    return prepareWrite(NO_STAGES, catalog.beginDropDatabase(name, context.getJob()));
  }

  PreparedJob writeRows(JobPlan plan, WriteMode mode) {
    return prepareWrite(plan, context.getTable(getTargetName()).beginWrite(mode));
  }

  PreparedJob insertRows(JobPlan plan, WriteMode mode, Map<String, String> partitionConstants) {
    return prepareWrite(
        plan, context.getTable(getTargetName()).beginInsert(mode, partitionConstants));
  }

  /** Willow's own catalog shares such a name, and has precedence. */
  private boolean isInDefaultCatalog(String name) {
    return context.getCatalogs().findCatalog(name) instanceof ExternalCatalog catalog
        && catalog.getName().equals(ExternalCatalog.DEFAULT_NAME);
  }

  boolean isSecurableUnknown() {
    return request.isSecurableUnknown();
  }

  PreparedJob writeDirectory(PlannedStatement.WriteDirectory write) {
    Transaction transaction;
    try {
      transaction =
          context
              .getCatalogs()
              .getFileConnector()
              .beginDirectoryWrite(write.spec(), write.mode(), context.getJob());
    } catch (WillowException e) {
      if (write.mode() == DirectoryMode.IGNORE_IF_EXISTS
          && e.code() == ErrorCode.TABLE_ALREADY_EXISTS) {
        return NO_EFFECT;
      }
      throw e;
    }
    return prepareWrite(write.plan(), transaction);
  }

  PreparedJob changeTable(TableChange change) {
    if (change instanceof TableChange.Rename rename) {
      if (!rename.name().equals(request.job().spec().locks().secondTarget())) {
        throw new IllegalStateException("The job has not locked the new name " + rename.name());
      }
      if (hasEntry(rename.name())) {
        throw new WillowException(
            ErrorCode.TABLE_ALREADY_EXISTS, "Table " + rename.name() + " already exists");
      }
      if (request.tables().containsKey(getTargetName())) {
        if (context.getCatalogs().isExternalName(rename.name())
            && !isInDefaultCatalog(rename.name())) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "Cannot move table " + getTargetName() + " to another catalog as " + rename.name());
        }
        return PreparedJob.ofChange(new CatalogChange.Rename(rename.name()));
      }
      claimRenamedFiles(rename.name());
    }
    assignLocations(listNewDirectories(change));
    return prepareWrite(NO_STAGES, context.getTable(getTargetName()).beginChange(change));
  }

  private static List<String> listNewDirectories(TableChange change) {
    return switch (change) {
      case TableChange.SetLocation(String location) -> List.of(location);
      case TableChange.AddPartitions add ->
          add.locations().values().stream().filter(location -> !location.isEmpty()).toList();
      case TableChange.AlterProperties alter -> TableRecord.listDirectories(alter.updates());
      case TableChange.AlterColumns alter -> listNewDirectories(alter.properties());
      default -> List.of();
    };
  }

  /**
   * Until the job ends, its target's files may be known under neither name. A metastore also moves
   * those of a managed table.
   */
  private void claimRenamedFiles(String newName) {
    String name = getTargetName();
    if (!context.getAuthorizer().needsClaims()
        || !(context.findCatalog(name) instanceof ExternalCatalog catalog)) {
      return;
    }
    context.getAuthorizer().claimLocations(context.getTable(name).listDirectories());
    Map<String, ExternalEntry> entries = catalog.describeEntries(List.of(name, newName));
    if (entries.get(name) instanceof ExternalEntry current
        && current.ownership() == ExternalEntry.Ownership.MANAGED
        && entries.get(newName) instanceof ExternalEntry renamed) {
      assignLocations(List.of(renamed.managedLocation()));
    }
  }

  /**
   * Prepares a copy-on-write DELETE, UPDATE or MERGE. It first runs {@code fileQuery}, whose rows
   * are the names of the files with affected rows. {@code writePlanner} gets the name of a table
   * with only those files, and plans the write of the rows that replace them.
   */
  PreparedJob rewriteFiles(JobPlan fileQuery, Function<String, JobPlan> writePlanner) {
    // Fails before the query runs if the table cannot be changed.
    context.getTable(getTargetName()).beginWrite(new WriteMode.ReplaceFiles(Set.of(), true));
    Set<String> locations = runFileQuery(fileQuery);
    return writeRows(
        writePlanner.apply(context.selectFiles(getTargetName(), locations)),
        new WriteMode.ReplaceFiles(locations, true));
  }

  /** Merges the target's small files, and applies its delete files. */
  PreparedJob compactTable(PlannedStatement.CompactTable compaction) {
    TableSnapshot table = context.getTable(getTargetName());
    return compactFiles(
        createCompactionRequests(compaction)
            .flatMap(selection -> table.selectFilesToCompact(selection).stream())
            .collect(Collectors.toSet()),
        compaction.order());
  }

  /** A filter that is always false has no scan of the target, and a subquery may add one. */
  private Stream<CompactionRequest> createCompactionRequests(
      PlannedStatement.CompactTable compaction) {
    if (!(compaction.filter() instanceof PlannedStatement.CompactTable.Filter filter)) {
      ScanRequest allRows =
          new ScanRequest(Schema.of(), List.of(), _ -> true, ScanRequest.ALL_FILES, 1);
      return Stream.of(new CompactionRequest(allRows, false, Set::of, compaction.options()));
    }
    Supplier<Set<String>> matchingFiles = () -> runFileQuery(filter.fileQueryPlanner().get());
    return filter.rowQuery().stages().stream()
        .flatMap(stage -> stage.findNodes(PlanNode.Scan.class).stream())
        .filter(scan -> scan.table().equals(getTargetName()))
        .map(
            scan ->
                new CompactionRequest(
                    context.createScanRequest(scan),
                    filter.hasResidual(),
                    matchingFiles,
                    compaction.options()));
  }

  private Set<String> runFileQuery(JobPlan fileQuery) {
    return subqueryRunner.apply(prepareQuery(fileQuery, new PreparedJob.Rows(fileQuery.schema())));
  }

  /** The table may have been dropped or replaced since the job was submitted. */
  PreparedJob compactAppends() {
    if (!(request.tables().get(getTargetName()) instanceof TableVersion version
        && version.definition() instanceof TableDefinition.Managed)) {
      return NO_EFFECT;
    }
    ManagedTable table = (ManagedTable) context.getTable(getTargetName());
    Set<String> locations = table.selectSmallAppends();
    return locations.isEmpty()
        ? NO_EFFECT
        : prepareWrite(planCompaction(locations, ""), table.beginMerge(locations));
  }

  private PreparedJob compactFiles(Set<String> locations, String order) {
    return locations.isEmpty()
        ? NO_EFFECT
        : writeRows(planCompaction(locations, order), new WriteMode.ReplaceFiles(locations, false));
  }

  private JobPlan planCompaction(Set<String> locations, String order) {
    return SqlPlanner.planCompaction(
        getTargetName(), context.selectFiles(getTargetName(), locations), order, context);
  }

  static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  PreparedJob prepareWrite(JobPlan plan, Transaction transaction) {
    return prepareStages(plan, transaction, new PreparedJob.NoResult());
  }

  PreparedJob prepareQuery(JobPlan plan, PreparedJob.Result result) {
    return prepareStages(plan, new ManagedTransaction(new CatalogChange.None()), result);
  }

  private PreparedJob prepareStages(
      JobPlan plan, Transaction transaction, PreparedJob.Result result) {
    context.prefetchSplits(
        plan.stages().stream()
            .flatMap(stage -> stage.findNodes(PlanNode.Scan.class).stream())
            .toList());
    return StagePreparation.prepareJob(plan, context, transaction, result);
  }
}
