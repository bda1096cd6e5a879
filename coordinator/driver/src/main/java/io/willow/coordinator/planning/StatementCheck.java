package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.planning.DefinitionRules.EntryKind;
import io.willow.coordinator.planning.DryRunCatalog.Entry;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.spi.PartitionField;
import io.willow.spi.TableCapability;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot.Metadata;
import io.willow.spi.TableSpec;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlannedStatement;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.SqlPlanner;
import io.willow.sql.syntax.IfExists;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Plans one job of a check, and records in the {@link DryRunCatalog} what it would define. */
record StatementCheck(JobSpec job, DryRunContext context, DryRunCatalog catalog) {
  /** Throws the error with which the job would fail before it reads a row. */
  void checkStatement(String sql) {
    switch (SqlPlanner.planStatement(sql, context)) {
      case PlannedStatement.CreateTable create -> {
        if (DefinitionRules.shouldCreate(
            getTarget(), findKind(getTarget()), create.ifExists(), /* isView= */ false)) {
          context
              .getAuthorizer()
              .assignLocations(getTarget(), Stream.ofNullable(create.spec().location()).toList());
          defineTable(create.spec());
        }
      }
      case PlannedStatement.CreateView view -> {
        if (DefinitionRules.shouldCreate(
            getTarget(), findKind(getTarget()), view.ifExists(), /* isView= */ true)) {
          catalog.setEntry(
              getTarget(), new Entry(DefinitionRules.defineView(job, view, context), null));
        }
      }
      case PlannedStatement.Drop drop -> {
        if (DefinitionRules.shouldDrop(getTarget(), findKind(getTarget()), drop)) {
          catalog.setEntry(getTarget(), null);
        }
      }
      case PlannedStatement.DropDatabase drop -> catalog.dropDatabase(drop.name());
      case PlannedStatement.CreateDatabase create -> {
        if (!context.getAuthorizer().getPrivileges().user().isAdministrator()
            && !catalog.getDatabases().containsKey(create.name())
            && !context.getCatalogs().hasExternalDatabase(create.name())) {
          catalog.claimDatabase(create.name());
        }
        catalog.createDatabase(create.name());
      }
      case PlannedStatement.WriteDirectory write ->
          catalog.setEntry(getTarget(), Entry.ofTable(loadFiles(write.spec())));
      case PlannedStatement.ChangeTable change -> changeTable(change.change());
      case PlannedStatement.ChangeAccess access -> changeAccess(access.changes());
      case PlannedStatement.Insert _ -> {
        if (context.getMetadata(getTarget()).isAttached()) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "An attached table is read-only. Define "
                  + getTarget()
                  + " with CREATE TABLE ... LOCATION");
        }
      }
      case PlannedStatement.RewriteFiles rewrite -> {
        rejectDirectoryTable();
        var _ = rewrite.writePlanner().apply(getTarget());
      }
      // The managed tables of a metastore are directories that can be truncated.
      case PlannedStatement.DeletePartitions _
          when context.getCatalogs().isExternalName(getTarget()) -> {}
      case PlannedStatement.DeletePartitions _,
          PlannedStatement.InsertUnmatched _,
          PlannedStatement.CompactTable _ ->
          rejectDirectoryTable();
      default -> {}
    }
  }

  /** Later jobs see the changed roles, but not the changed grants. */
  private void changeAccess(List<AccessChange> changes) {
    var _ = context.createGrantValidator().resolveNames(changes, context.isSecurableUnknown());
    for (AccessChange change : changes) {
      switch (change) {
        case AccessChange.Create(Securable role) -> catalog.setRoleExists(role.name(), true);
        case AccessChange.Drop(Securable role) -> catalog.setRoleExists(role.name(), false);
        default -> {}
      }
    }
  }

  private String getTarget() {
    return requireNonNull(job.target());
  }

  private EntryKind findKind(String name) {
    return context.listEntries().get(name) instanceof Boolean isView
        ? EntryKind.forEntry(isView)
        : context
            .findEntry(name)
            .map(entry -> EntryKind.forEntry(entry instanceof CatalogEntry.View))
            .orElse(EntryKind.NONE);
  }

  private void rejectDirectoryTable() {
    if (context.getMetadata(getTarget()).directoryFormat() != null) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "DELETE, UPDATE, MERGE, TRUNCATE and compaction need a managed table or one USING iceberg, not a directory table");
    }
  }

  /** Also validates the location, the format and its options. */
  private Metadata loadFiles(TableSpec spec) {
    return context.getMetadata(context.loadFiles(spec));
  }

  private void defineTable(TableSpec spec) {
    CatalogManager catalogs = context.getCatalogs();
    if (spec.location() == null
        && catalogs.findConnector(spec) != null
        && !catalogs.isExternalName(getTarget())) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "A table USING " + spec.format() + " needs a LOCATION, or a name in an outside catalog");
    }
    Set<TableCapability> capabilities = context.getCapabilities(getTarget(), spec);
    Metadata declared =
        new Metadata(spec.schema(), spec.partitionFields(), 0, 0, true, spec.properties());
    if (spec.location() instanceof String location
        && !capabilities.contains(TableCapability.DATA_SOURCE_V2)) {
      Metadata files = loadFiles(spec);
      Map<String, String> properties = new TreeMap<>(spec.properties());
      properties.putAll(files.properties());
      declared =
          new Metadata(
              files.schema(),
              spec.partitionFields().isEmpty() ? files.partitionFields() : spec.partitionFields(),
              0,
              0,
              files.isColumnar(),
              properties,
              requireNonNullElse(files.directoryFormat(), spec.format()),
              false,
              capabilities);
      if (spec.hasQuery()) {
        catalog.setEntry(TableScope.formatPathName(location), Entry.ofTable(declared));
      }
    }
    catalog.setEntry(getTarget(), Entry.ofTable(declared.withCapabilities(capabilities)));
  }

  /** Applies the changes on which the binding of later jobs depends. */
  private void changeTable(TableChange change) {
    switch (change) {
      case TableChange.Rename(String name) -> {
        var _ =
            DefinitionRules.shouldCreate(name, findKind(name), IfExists.FAIL, /* isView= */ false);
        catalog.setEntry(name, loadTargetEntry());
        catalog.setEntry(getTarget(), null);
      }
      case TableChange.AlterColumns alter -> alterTable(alter.changes(), alter.properties());
      case TableChange.AlterProperties alter -> alterTable(List.of(), alter);
      default -> {
        var _ = context.getMetadata(getTarget());
      }
    }
  }

  private Entry loadTargetEntry() {
    return context.findView(getTarget()) instanceof TableDefinition.View view
        ? new Entry(view, null)
        : Entry.ofTable(context.getMetadata(getTarget()));
  }

  private void alterTable(
      List<TableChange.ColumnChange> changes, TableChange.AlterProperties alter) {
    Metadata table = context.getMetadata(getTarget());
    List<String> lastColumns =
        table.hasCapability(TableCapability.HIDDEN_PARTITIONING)
            ? List.of()
            : PartitionField.listIdentityColumns(table.partitionFields());
    Schema schema =
        changes.isEmpty()
            ? table.schema()
            : new ColumnEvolution(new TableDefinition.Managed(table.schema(), lastColumns), 0)
                .applyChanges(changes)
                .schema();
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties.keySet().removeAll(alter.removals());
    properties.putAll(alter.updates());
    catalog.setEntry(
        getTarget(),
        Entry.ofTable(
            new Metadata(
                schema,
                table.partitionFields(),
                table.rowCount(),
                table.sizeBytes(),
                table.isColumnar(),
                properties,
                table.directoryFormat(),
                table.isAttached(),
                table.capabilities())));
  }
}
