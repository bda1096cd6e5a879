package io.willow.coordinator.planning;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.JobPreparer;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.format.HivePartitions;
import io.willow.format.table.TableListing;
import io.willow.plan.JobPlan;
import io.willow.plan.PlanPrinter;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlannedStatement;
import io.willow.sql.SqlPlanner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans one job and decides its catalog change. The job holds the write lock of its target, so what
 * it checks against its snapshot still holds when it commits.
 */
final class JobPreparation {
  /** The name under which an import reads its source files. */
  private static final String IMPORT_SOURCE = "$import";

  private static final PreparedJob NO_EFFECT = PreparedJob.ofChange(new CatalogChange.None());

  private final JobPreparer.Request request;
  private final SnapshotContext context;
  private final JobSpec spec;
  private final @Nullable TableVersion target;

  JobPreparation(JobPreparer.Request request, SnapshotContext context) {
    this.request = request;
    this.context = context;
    spec = request.job().spec();
    target = spec.target() == null ? null : request.tables().get(spec.target());
  }

  PreparedJob prepareJob() {
    return switch (spec.statement()) {
      case JobSpec.Sql sql -> prepareSql(sql.text());
      case JobSpec.AddFiles files -> prepareAddFiles(files);
      case JobSpec.Export export -> prepareExport(export.table());
      case JobSpec.Invalid _ -> throw new IllegalStateException("An invalid job was admitted");
    };
  }

  private PreparedJob prepareSql(String sql) {
    return switch (SqlPlanner.planStatement(sql, context)) {
      case PlannedStatement.Query query ->
          prepareQuery(query.plan(), new PreparedJob.Rows(query.plan().schema()));
      case PlannedStatement.Explain explain ->
          explain.analyze()
              ? prepareQuery(explain.plan(), new PreparedJob.Statistics())
              : PreparedJob.ofResult(
                  new PreparedJob.PlanText(PlanPrinter.formatPlan(explain.plan())));
      case PlannedStatement.CreateTable create ->
          shouldCreate(create.ifExists(), /* isView= */ false)
              ? prepareCreate(create.plan(), create.partitionColumns())
              : NO_EFFECT;
      case PlannedStatement.AttachTable attach ->
          shouldCreate(attach.ifExists(), /* isView= */ false)
              ? prepareDeclaredFiles(attach)
              : NO_EFFECT;
      case PlannedStatement.CreateView view ->
          shouldCreate(view.ifExists(), /* isView= */ true) ? prepareView(view) : NO_EFFECT;
      case PlannedStatement.Insert insert -> prepareWrite(insert.plan(), getInsertChange(insert));
      case PlannedStatement.Drop drop -> prepareDrop(drop);
    };
  }

  private boolean shouldCreate(PlannedStatement.IfExists ifExists, boolean isView) {
    if (ifExists == PlannedStatement.IfExists.REPLACE) {
      checkTargetKind(isView);
    }
    if (target != null && ifExists == PlannedStatement.IfExists.FAIL) {
      throw new WillowException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "Table " + spec.target() + " already exists. Replace it or drop it first");
    }
    return target == null || ifExists == PlannedStatement.IfExists.REPLACE;
  }

  private PreparedJob prepareView(PlannedStatement.CreateView view) {
    List<String> inputs = SqlPlanner.summarizeStatement(view.query(), Map.of()).inputs();
    if (Catalog.expandViews(inputs, this::listViewInputs).contains(spec.target())) {
      throw new WillowException(
          ErrorCode.DEPENDENCY_CYCLE, "View " + spec.target() + " refers to itself");
    }
    return PreparedJob.ofChange(
        new CatalogChange.Put(new TableDefinition.View(view.schema(), view.query(), inputs)));
  }

  private List<String> listViewInputs(String name) {
    return request.tables().get(name) instanceof TableVersion table
            && table.definition() instanceof TableDefinition.View view
        ? view.referencedTables()
        : List.of();
  }

  private CatalogChange getInsertChange(PlannedStatement.Insert insert) {
    if (target == null || !(target.definition() instanceof TableDefinition.Stored stored)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "INSERT needs a stored table, but "
              + spec.target()
              + " is attached or a view. Import it first");
    }
    if (!insert.overwrite()) {
      return new CatalogChange.Append();
    }
    Map<String, @Nullable String> staticPartition = insert.staticPartition();
    if (staticPartition == null) {
      return new CatalogChange.OverwriteWrittenPartitions();
    }
    Map<String, String> values = new TreeMap<>();
    for (String column : staticPartition.keySet()) {
      String text = staticPartition.get(column);
      Object value =
          text == null
              ? null
              : HivePartitions.parseValue(
                  stored.schema().field(stored.schema().indexOf(column)), text);
      values.put(HivePartitions.toKey(column), HivePartitions.formatValue(value));
    }
    return new CatalogChange.Overwrite(values);
  }

  private PreparedJob prepareDrop(PlannedStatement.Drop drop) {
    if (target == null) {
      if (drop.ifExists()) {
        return NO_EFFECT;
      }
      throw createNotFoundError(spec.name());
    }
    checkTargetKind(drop.view());
    return PreparedJob.ofChange(new CatalogChange.Drop());
  }

  /** Keeps a statement about a view from deleting a table of that name, and the reverse. */
  private void checkTargetKind(boolean isView) {
    if (target != null && isView != (target.definition() instanceof TableDefinition.View)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          spec.target()
              + (isView ? " is a table. Use DROP TABLE" : " is a view. Use DROP VIEW")
              + " to remove it");
    }
  }

  private PreparedJob prepareAddFiles(JobSpec.AddFiles source) {
    shouldCreate(
        source.replace() ? PlannedStatement.IfExists.REPLACE : PlannedStatement.IfExists.FAIL,
        /* isView= */ false);
    TableListing listing = context.attachFiles(IMPORT_SOURCE, source.path(), source.options());
    return source.isImport()
        ? prepareCreate(planCopy(IMPORT_SOURCE), List.of())
        : prepareAttach(listing, source.path(), source.options());
  }

  private PreparedJob prepareDeclaredFiles(PlannedStatement.AttachTable attach) {
    TableListing listing = context.attachFiles(IMPORT_SOURCE, attach.path(), Map.of());
    return attach.schema().size() == 0
        ? prepareAttach(listing, attach.path(), Map.of())
        : prepareAttach(
            listing.withSchema(attach.schema()), attach.path(), SnapshotContext.DECLARED_SCHEMA);
  }

  private PreparedJob prepareAttach(
      TableListing listing, String path, Map<String, String> options) {
    CatalogEntry.Table table = (CatalogEntry.Table) context.findEntry(IMPORT_SOURCE).orElseThrow();
    return PreparedJob.ofChange(
        new CatalogChange.Put(
            new TableDefinition.Attached(
                listing.schema(),
                listing.partitionColumns(),
                path,
                options,
                table.rowCount(),
                table.sizeBytes(),
                listing.files().size())));
  }

  /** An attached table or a view is first written to blocks that no commit ever references. */
  private PreparedJob prepareExport(String name) {
    TableVersion table = request.tables().get(name);
    if (table == null) {
      throw createNotFoundError(name);
    }
    if (table.definition() instanceof TableDefinition.Stored stored) {
      return PreparedJob.ofResult(new PreparedJob.ExportFiles(stored.schema(), table.blocks()));
    }
    JobPlan plan = planCopy(name);
    return prepareQuery(plan, new PreparedJob.ExportFiles(plan.schema(), List.of()));
  }

  private JobPlan planCopy(String table) {
    String sql = "CREATE TABLE copied AS SELECT * FROM `" + table.replace("`", "``") + "`";
    return ((PlannedStatement.CreateTable) SqlPlanner.planStatement(sql, context)).plan();
  }

  private PreparedJob prepareCreate(JobPlan plan, List<String> partitionColumns) {
    return prepareWrite(
        plan, new CatalogChange.Put(new TableDefinition.Stored(plan.schema(), partitionColumns)));
  }

  private PreparedJob prepareWrite(JobPlan plan, CatalogChange change) {
    return StagePreparation.prepareJob(plan, context, change, new PreparedJob.NoResult());
  }

  private PreparedJob prepareQuery(JobPlan plan, PreparedJob.Result result) {
    return StagePreparation.prepareJob(plan, context, new CatalogChange.None(), result);
  }

  private static WillowException createNotFoundError(String name) {
    return new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
  }
}
