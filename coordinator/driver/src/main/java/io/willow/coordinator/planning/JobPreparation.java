package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.api.QueryRequest;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.planning.DefinitionRules.EntryKind;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.FormerSchemas;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.plan.node.PlanPrinter;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.FileConnector;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlannedStatement;
import io.willow.sql.access.AccessChange;
import io.willow.sql.migration.SqlMigration;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.SqlPlanner;
import io.willow.sql.syntax.IfExists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans one job and decides its catalog change. The job holds the write lock of its target, so what
 * it checks against its snapshot still holds when it commits.
 */
final class JobPreparation {
  /** The name under which an import reads its source files. */
  private static final String IMPORT_SOURCE = "$import";

  private final JobPreparer.Request request;
  private final SnapshotContext context;
  private final JobSpec spec;
  private final @Nullable TableVersion target;
  private final TableStatements statements;

  JobPreparation(
      JobPreparer.Request request,
      SnapshotContext context,
      Function<PreparedJob, Set<String>> subqueryRunner) {
    statements = new TableStatements(request, context, subqueryRunner);
    this.request = request;
    this.context = context;
    spec = request.job().spec();
    target = spec.target() == null ? null : request.tables().get(spec.target());
  }

  PreparedJob prepareJob() {
    context.getAuthorizer().getPrivileges().checkQueue(request.run().scheduling().queue());
    return switch (spec.statement()) {
      case JobSpec.StoredSql _ -> throw new IllegalStateException("An admitted job has its text");
      case JobSpec.Sql sql ->
          prepareSql(
              SqlMigration.migrateJob(sql.text(), spec.semanticsVersion(), spec.target(), context));
      case JobSpec.Encoded encoded ->
          prepareDecoded(EncodedStatements.decodeStatement(encoded, context.getParameters()));
      case JobSpec.AddFiles files -> {
        context.getAuthorizer().checkAddFiles(getTargetName(), files);
        yield prepareAddFiles(files).withAccessChanges(createOwnershipChanges().listCreation());
      }
      case JobSpec.Export export -> prepareExport(export.table());
      case JobSpec.Compact _ -> statements.compactAppends();
      case JobSpec.Invalid _, JobSpec.Subquery _ ->
          throw new IllegalStateException("Cannot plan " + spec.statement());
    };
  }

  private PreparedJob prepareSql(String sql) {
    context.prefetchTables();
    ParsedStatement parsed =
        SqlPlanner.limitRecursion(
            () -> StatementParser.parseStatement(sql, context.getParameters()));
    checkCurrentCatalog(parsed);
    checkQueueSetting(parsed);
    new BranchCheck(context, spec.locks().locations()).checkLaterBranches(sql);
    Map<String, Schema> formerSchemas = findFormerSchemas(parsed);
    return preparePlanned(SqlPlanner.planStatement(parsed.statement(), parsed.session(), context))
        .withFormerSchemas(formerSchemas);
  }

  /** The queue is chosen before a script is read, so its SET could only be ignored. */
  private void checkQueueSetting(ParsedStatement parsed) {
    String queue = request.run().scheduling().queue();
    String requested = parsed.session().getSettings().findValue(QueryRequest.QUEUE).orElse(queue);
    // SET keeps the quotes of its value.
    if (!List.of(queue, "'" + queue + "'", '"' + queue + '"').contains(requested)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "SET %s cannot move a statement from queue %s to %s. Use --queue, or the JDBC property queue"
              .formatted(QueryRequest.QUEUE, queue, requested));
    }
  }

  private PreparedJob prepareDecoded(ParsedStatement parsed) {
    checkCurrentCatalog(parsed);
    context.prefetchTables();
    return preparePlanned(SqlPlanner.planStatement(parsed.statement(), parsed.session(), context));
  }

  private Map<String, Schema> findFormerSchemas(ParsedStatement parsed) {
    // An earlier driver may already have changed a table of an outside catalog.
    if (request.job().execution() instanceof Job.Execution execution
        && !execution.externalUse().formerSchemas().isEmpty()) {
      return execution.externalUse().formerSchemas();
    }
    return parsed.findFormerSchemaKey() instanceof String key
        ? FormerSchemas.createEntries(key, request.run().id(), loadTargetSchema())
        : Map.of();
  }

  private Schema loadTargetSchema() {
    try {
      if (context.findTable(getTargetName()) instanceof TableSnapshot table) {
        return table.getMetadata().schema();
      }
    } catch (WillowException unreadable) {
      // Such a table can still be dropped or replaced.
      if (target == null) {
        throw unreadable;
      }
    }
    return target == null ? Schema.of() : target.definition().schema();
  }

  private OwnershipChanges createOwnershipChanges() {
    return new OwnershipChanges(context, statements, getTargetName());
  }

  private PreparedJob preparePlanned(PlannedStatement statement) {
    if (spec.target() == null) {
      return prepareEffect(statement);
    }
    context.getAuthorizer().checkJobTarget(getTargetName());
    List<AccessChange> changes = createOwnershipChanges().listChanges(statement);
    return prepareEffect(statement).withAccessChanges(changes);
  }

  private PreparedJob prepareEffect(PlannedStatement statement) {
    return switch (statement) {
      case PlannedStatement.NoEffect _, PlannedStatement.ChangeAccess _ ->
          TableStatements.NO_EFFECT;
      case PlannedStatement.Query query ->
          statements.prepareQuery(query.plan(), new PreparedJob.Rows(query.plan().schema()));
      case PlannedStatement.Explain explain ->
          explain.analyze()
              ? statements.prepareQuery(explain.plan(), new PreparedJob.Statistics())
              : PreparedJob.ofResult(
                  new PreparedJob.PlanText(PlanPrinter.formatPlan(explain.plan())));
      case PlannedStatement.CreateTable create ->
          shouldCreate(create.ifExists(), /* isView= */ false)
              ? prepareCreate(create)
              : TableStatements.NO_EFFECT;
      case PlannedStatement.WriteDirectory write -> statements.writeDirectory(write);
      case PlannedStatement.DeletePartitions delete -> prepareDeletion(delete);
      case PlannedStatement.DropPartitions drop ->
          statements.changeTable(PartitionComparisons.createDrop(drop.partitions()));
      case PlannedStatement.AddPartitions add -> prepareAddPartitions(add);
      case PlannedStatement.RewriteFiles rewrite ->
          statements.rewriteFiles(rewrite.fileQuery(), rewrite.writePlanner());
      case PlannedStatement.ChangeTable change -> statements.changeTable(change.change());
      case PlannedStatement.CompactTable compaction -> statements.compactTable(compaction);
      case PlannedStatement.CreateView view ->
          shouldCreate(view.ifExists(), /* isView= */ true)
              ? prepareView(view)
              : TableStatements.NO_EFFECT;
      case PlannedStatement.InsertUnmatched merge ->
          statements.writeRows(merge.plan(), new WriteMode.ReplaceFiles(Set.of(), true));
      case PlannedStatement.Insert insert -> prepareInsert(insert);
      // An Iceberg catalog gets a namespace with its first table.
      case PlannedStatement.CreateDatabase create -> statements.createDatabase(create);
      case PlannedStatement.DropDatabase drop -> statements.dropDatabase(drop.name());
      case PlannedStatement.Drop drop -> prepareDrop(drop);
    };
  }

  /**
   * Names are resolved before the catalogs are known, so USE takes a single name for a database.
   */
  private void checkCurrentCatalog(ParsedStatement parsed) {
    TableScope scope = parsed.session().getTableScope();
    for (String name : scope.usedNames()) {
      if (!name.equals(ExternalCatalog.DEFAULT_NAME)
          && context.getCatalogs().listCatalogNames().contains(name)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "USE %1$s names a catalog without a database. Write USE %1$s.DATABASE".formatted(name));
      }
    }
  }

  private boolean shouldCreate(IfExists ifExists, boolean isView) {
    return DefinitionRules.shouldCreate(getTargetName(), findTargetKind(), ifExists, isView);
  }

  private EntryKind findTargetKind() {
    return statements.hasEntry(getTargetName())
        ? EntryKind.forEntry(
            context.findView(getTargetName()) != null
                || context.findExternalView(getTargetName()).isPresent())
        : EntryKind.NONE;
  }

  private PreparedJob prepareView(PlannedStatement.CreateView view) {
    TableDefinition.View definition = DefinitionRules.defineView(spec, view, context);
    return context.findCatalog(getTargetName()) instanceof ExternalCatalog catalog
            && catalog.storesViews()
        ? statements.prepareWrite(
            TableStatements.NO_STAGES,
            catalog.beginCreateView(
                getTargetName(), requireNonNull(view.external()), context.getJob()))
        : PreparedJob.ofChange(new CatalogChange.Put(definition));
  }

  private PreparedJob prepareInsert(PlannedStatement.Insert insert) {
    Map<String, @Nullable String> partition = insert.staticPartition();
    return statements.insertRows(
        insert.plan(),
        !insert.overwrite()
            ? new WriteMode.Append()
            : partition == null
                ? new WriteMode.OverwriteWrittenPartitions()
                : new WriteMode.Overwrite(normalizeValues(partition)),
        normalizeValues(insert.partitionConstants()));
  }

  private PreparedJob prepareDeletion(PlannedStatement.DeletePartitions delete) {
    if (context.isDirectoryTable(getTargetName())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "TRUNCATE is not supported for a table with a LOCATION, as in Spark. Its files stay until INSERT OVERWRITE replaces them");
    }
    return statements.writeRows(
        TableStatements.NO_STAGES, new WriteMode.Overwrite(normalizeValues(delete.values())));
  }

  private PreparedJob prepareAddPartitions(PlannedStatement.AddPartitions add) {
    Map<Map<String, String>, String> locations = new LinkedHashMap<>();
    add.locations().forEach((values, location) -> locations.put(normalizeValues(values), location));
    return statements.changeTable(new TableChange.AddPartitions(locations, add.ifExists()));
  }

  private String getTargetName() {
    return requireNonNull(spec.target());
  }

  private Map<String, String> normalizeValues(Map<String, @Nullable String> staticPartition) {
    return context.normalizePartition(getTargetName(), staticPartition);
  }

  private PreparedJob prepareDrop(PlannedStatement.Drop drop) {
    return DefinitionRules.shouldDrop(getTargetName(), findTargetKind(), drop)
        ? statements.dropEntry()
        : TableStatements.NO_EFFECT;
  }

  private PreparedJob prepareAddFiles(JobSpec.AddFiles source) {
    SqlMigration.checkFileInference(spec.semanticsVersion());
    shouldCreate(source.replace() ? IfExists.REPLACE : IfExists.FAIL, /* isView= */ false);
    TableSpec files =
        new TableSpec(
            Schema.of(),
            List.of(),
            FileConnector.ATTACHED_FORMAT,
            source.path(),
            source.options(),
            false);
    if (!source.isImport()) {
      return statements.createTable(TableStatements.NO_STAGES, files);
    }
    context.attachFiles(IMPORT_SOURCE, files);
    return prepareCreate(planCopy(IMPORT_SOURCE, List.of()));
  }

  private PreparedJob prepareExport(String name) {
    context
        .getAuthorizer()
        .checkExport(
            name, requireNonNull(request.run().parameters().get(JobSpec.Export.DIRECTORY)));
    if (!statements.hasEntry(name)) {
      throw createNotFoundError(name);
    }
    Map<String, String> parameters = request.run().parameters();
    List<String> partitionColumns =
        parameters.containsKey(JobSpec.Export.PARTITIONED)
                && context.findEntry(name).orElseThrow() instanceof CatalogEntry.Table table
            ? table.partitionColumns()
            : List.of();
    PlannedStatement.CreateTable copy = planCopy(name, partitionColumns);
    TableSpec files =
        new TableSpec(
            copy.spec().schema(),
            copy.spec().partitionFields(),
            parameters.getOrDefault(JobSpec.Export.FORMAT, "parquet"),
            requireNonNull(parameters.get(JobSpec.Export.DIRECTORY)),
            Map.of(),
            true);
    return statements.prepareWrite(
        requireNonNull(copy.plan()),
        context.getCatalogs().getFileConnector().beginExport(files, context.getJob()));
  }

  private PlannedStatement.CreateTable planCopy(String table, List<String> partitionColumns) {
    String partitioning =
        partitionColumns.isEmpty()
            ? ""
            : partitionColumns.stream()
                .map(TableStatements::quoteName)
                .collect(Collectors.joining(", ", " PARTITIONED BY (", ")"));
    String sql =
        "CREATE TABLE `$copied`"
            + partitioning
            + " AS SELECT * FROM "
            + TableStatements.quoteName(table);
    return (PlannedStatement.CreateTable) SqlPlanner.planStatement(sql, context);
  }

  private PreparedJob prepareCreate(PlannedStatement.CreateTable create) {
    return statements.createTable(
        create.plan() == null ? TableStatements.NO_STAGES : create.plan(), create.spec());
  }

  private static WillowException createNotFoundError(String name) {
    return new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
  }
}
