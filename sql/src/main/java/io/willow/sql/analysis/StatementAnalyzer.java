package io.willow.sql.analysis;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.DirectoryMode;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.TableChange;
import io.willow.spi.TableSpec;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.TargetFiles.ManagedEffect;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Securable;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.Securables;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Derives the read and write sets of a statement, without the catalog. */
public final class StatementAnalyzer {
  private StatementAnalyzer() {}

  /** {@code furtherInputs} are names that the job needs in its snapshot besides its own. */
  public static StatementSummary summarizeStatement(
      Statement statement, Session session, List<String> furtherInputs) {
    checkTableName(statement);
    return new StatementSummary(
        statement.target(),
        Lists.union(
            Lists.union(listInputs(statement, session), furtherInputs),
            listCacheInputs(session.getCachedViews())),
        statement instanceof Statement.Drop || statement instanceof Statement.DropDatabase,
        statement instanceof Statement.CreateView || statement instanceof Statement.CreateFunction,
        statement instanceof Statement.ChangeTable(_, TableChange.Rename(String name))
            ? name
            : null,
        RowScopes.findReadScopes(statement, session),
        RowScopes.findWriteScope(statement, session),
        keepsRows(statement),
        statement instanceof Statement.Insert insert && insert.overwrite()
            ? new StatementSummary.Overwrite(
                insert.partitionConstants().size(),
                !insert.partitionConstants().keySet().containsAll(insert.partitionColumns()),
                session.getSettings().findValue(SessionSettings.OVERWRITE_MODE).orElse(null))
            : null,
        findTargetFiles(statement),
        statement.query() instanceof QueryNode query
            ? session.wrapQuery(query).findImpliedTables()
            : Map.of(),
        isRefresh(statement),
        OrderingRules.findNames(statement, findTargetFiles(statement)));
  }

  /** A table with the name of a database's target would get that target's locks. */
  private static void checkTableName(Statement statement) {
    String name =
        switch (statement) {
          case Statement.CreateDatabase _,
              Statement.DropDatabase _,
              Statement.CreateFunction _,
              Statement.ChangeAccess _ ->
              null;
          case Statement.ChangeTable(_, TableChange.Rename rename) -> rename.name();
          default -> statement.target();
        };
    if (DatabaseTargets.isCreateTarget(name)
        || DatabaseTargets.isDropTarget(name)
        || (name != null && Securables.parseTarget(name) != null)
        || (FunctionNames.isFunctionName(name) && createsName(statement))) {
      throw new WillowException(ErrorCode.INVALID_QUERY, "The table name " + name + " is reserved");
    }
  }

  private static boolean createsName(Statement statement) {
    return statement instanceof Statement.CreateTable
        || statement instanceof Statement.CreateTableLike
        || statement instanceof Statement.CreateView
        || statement instanceof Statement.ChangeTable(_, TableChange.Rename _);
  }

  private static boolean isRefresh(Statement statement) {
    return statement instanceof Statement.RecoverPartitions
        || (statement instanceof Statement.AddPartitions add
            && add.locations().values().stream().allMatch(String::isEmpty));
  }

  /** Returns the names of the tables and views that {@code statement} reads. */
  public static List<String> listInputs(Statement statement, Session session) {
    return switch (statement) {
      case Statement.Explain(Statement explained, _) ->
          Lists.union(
              listInputs(explained, session), Stream.ofNullable(explained.target()).toList());
      case Statement.CreateTableLike like -> List.of(like.source());
      case Statement.ChangeRows change ->
          Lists.union(
              session.wrapQuery(change.operands()).listTableNames(), List.of(change.target()));
      case Statement.CreateFunction create ->
          session.getParser().parseView(create.text()).listTableNames();
      // A GRANT follows the job that creates its table.
      case Statement.ChangeAccess(_, Securable table, List<AccessChange> changes)
          when table.kind() == Securable.Kind.TABLE
              && changes.getFirst() instanceof AccessChange.AddGrant ->
          List.of(table.name());
      case Statement.DescribeFunction describe ->
          List.of(FunctionNames.resolveName(describe.name(), session.getTableScope()));
      case Statement.InspectCatalog _, Statement.ShowFunctions _, Statement.DropDatabase _ ->
          List.of(StatementSummary.CATALOG_LISTING);
      default ->
          statement.query() instanceof QueryNode query
              ? session.wrapQuery(query).listTableNames()
              : List.of();
    };
  }

  /**
   * Each job of a session names all its cache tables, which keeps them from being freed. The job
   * that writes one needs the locations of the changed tables too.
   */
  private static List<String> listCacheInputs(CachedViews views) {
    return Stream.concat(
            views.listTables().stream(),
            Stream.ofNullable(views.findTarget())
                .flatMap(entry -> entry.listPendingChanges().stream())
                .map(CachedViews.Change::name)
                .filter(CachedViews::isCatalogName))
        .toList();
  }

  private static boolean keepsRows(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert -> !insert.overwrite();
      case Statement.WriteDirectory write -> write.mode() != DirectoryMode.OVERWRITE;
      case Statement.DeletePartitions delete -> !delete.partitions().contains(List.of());
      default -> findTargetFiles(statement).keepsLocations();
    };
  }

  private static TargetFiles findTargetFiles(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable create -> declareFiles(create.spec(), create.ifExists());
      case Statement.CreateTableLike create -> declareFiles(create.spec(), create.ifExists());
      case Statement.WriteDirectory write -> new TargetFiles(List.of(write.target()), false, true);
      case Statement.Insert _ -> TargetFiles.OF_INSERT;
      case Statement.AddPartitions add -> declarePartitions(add);
      case Statement.ChangeTable(_, TableChange.SetLocation(String location)) ->
          new TargetFiles(List.of(location), true, false);
      case Statement.CreateFunction function ->
          new TargetFiles(List.of(), function.ifExists() == IfExists.KEEP, false);
      case Statement.CreateView view ->
          new TargetFiles(List.of(), view.ifExists() == IfExists.KEEP, false);
      case Statement.ChangeTable(_, TableChange.Rename _) ->
          new TargetFiles(List.of(), true, false, ManagedEffect.MOVE);
      case Statement.DeletePartitions _ ->
          new TargetFiles(List.of(), true, false, ManagedEffect.DELETE);
      case Statement.Drop _ -> new TargetFiles(List.of(), false, false, ManagedEffect.DELETE);
      case Statement.CreateDatabase create
          when create.properties().get("location") instanceof String location ->
          new TargetFiles(List.of(location), false, false, ManagedEffect.LOCATE_DATABASE);
      case Statement.StoreCache _,
          Statement.CreateDatabase _,
          Statement.DropDatabase _,
          Statement.ChangeAccess _ ->
          TargetFiles.NONE;
      default -> new TargetFiles(List.of(), true, false);
    };
  }

  /** The files of an Iceberg table cannot be read by path. */
  private static TargetFiles declarePartitions(Statement.AddPartitions add) {
    List<RelocatedPartition> partitions =
        add.locations().entrySet().stream()
            .filter(entry -> !entry.getValue().isEmpty())
            .map(
                entry ->
                    new RelocatedPartition(
                        RowScopes.createPartitionScope(entry.getKey()), entry.getValue()))
            .toList();
    return new TargetFiles(
        partitions.stream().map(RelocatedPartition::location).toList(),
        true,
        false,
        ManagedEffect.NONE,
        partitions);
  }

  private static TargetFiles declareFiles(TableSpec spec, IfExists ifExists) {
    return new TargetFiles(
        spec.location() instanceof String location && !spec.format().equals("iceberg")
            ? List.of(location)
            : List.of(),
        ifExists == IfExists.KEEP,
        spec.hasQuery(),
        spec.location() == null && !spec.format().equals("iceberg")
            ? ManagedEffect.CREATE
            : ManagedEffect.NONE);
  }
}
