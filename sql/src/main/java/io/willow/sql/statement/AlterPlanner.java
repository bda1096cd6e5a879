package io.willow.sql.statement;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import io.willow.spi.TableChange.AlterColumns;
import io.willow.spi.TableChange.AlterProperties;
import io.willow.spi.TableChange.ColumnChange;
import io.willow.spi.TableSnapshot;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.Statement;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Plans the statements that change a table's definition or history. */
record AlterPlanner(PlanningContext context, ParsedQuery session) {
  /** Iceberg's default. */
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofDays(5);

  PlannedStatement planChange(String table, TableChange change) {
    if (change instanceof AlterProperties properties) {
      InsertPlanner.checkProperties(Schema.of(), properties.updates(), context, session);
    }
    return new PlannedStatement.ChangeTable(
        change instanceof AlterColumns columns
            ? moveRules(context.getMetadata(table), columns)
            : change);
  }

  PlannedStatement planDropColumns(Statement.DropColumns drop) {
    Schema schema = context.getMetadata(drop.target()).schema();
    List<ColumnChange> changes =
        Lists.map(
            Lists.filter(drop.paths(), path -> !drop.ifExists() || hasPath(schema, path)),
            TableChange.DropColumn::new);
    return planChange(
        drop.target(), new AlterColumns(changes, new AlterProperties(Map.of(), Set.of())));
  }

  private static boolean hasPath(Schema schema, List<String> path) {
    int index = schema.indexOf(path.getFirst());
    return index >= 0
        && (path.size() == 1
            || hasPath(
                new Schema(schema.field(index).type().children()), path.subList(1, path.size())));
  }

  /** The {@link ColumnRules} of a column follow its renaming, and end with it. */
  private TableChange moveRules(TableSnapshot.Metadata table, AlterColumns alter) {
    Map<String, String> updates = new TreeMap<>(alter.properties().updates());
    Set<String> removals = new TreeSet<>(alter.properties().removals());
    InsertPlanner.checkProperties(table.schema(), updates, context, session);
    for (String key :
        alter.changes().isEmpty() ? Lists.concat(updates.keySet(), removals) : List.<String>of()) {
      String column = key.substring(ColumnRules.PROPERTY_PREFIX.length(), key.lastIndexOf('.'));
      if (!hasPath(table.schema(), List.of(column.split("\\.")))) {
        JobPlanner.getColumnIndex(table.schema(), column);
      }
    }
    for (ColumnChange change : alter.changes()) {
      String column = String.join(".", change.path());
      if (change instanceof TableChange.RenameColumn || change instanceof TableChange.DropColumn) {
        Arrays.stream(ColumnRules.Key.values())
            .forEach(key -> removals.add(key.formatProperty(column)));
      }
      if (change instanceof TableChange.RenameColumn rename) {
        ColumnRules.readProperties(table.properties(), column)
            .writeProperties(
                updates,
                String.join(
                    ".", Lists.replace(rename.path(), rename.path().size() - 1, rename.name())));
      }
    }
    removals.removeIf(key -> updates.containsKey(key) || !table.properties().containsKey(key));
    AlterProperties properties = new AlterProperties(updates, removals);
    return alter.changes().isEmpty() ? properties : new AlterColumns(alter.changes(), properties);
  }

  PlannedStatement planCall(Statement.CallProcedure call) {
    Map<String, ExpressionNode> arguments = call.arguments();
    return switch (call.procedure()) {
      case REWRITE_DATA_FILES -> new PlannedStatement.CompactTable();
      case ROLLBACK_TO_SNAPSHOT, SET_CURRENT_SNAPSHOT ->
          createRestore(new SnapshotSelector.Version(Long.toString(bindLong(call, "snapshot_id"))));
      case ROLLBACK_TO_TIMESTAMP ->
          createRestore(new SnapshotSelector.Timestamp(bindInstant(call, "timestamp")));
      case EXPIRE_SNAPSHOTS -> {
        long retainedCount =
            arguments.containsKey("retain_last") ? bindLong(call, "retain_last") : 1;
        if (retainedCount < 1) {
          throw new WillowException(
              ErrorCode.INVALID_QUERY, "retain_last must be at least 1, got " + retainedCount);
        }
        yield new PlannedStatement.ChangeTable(
            new TableChange.ExpireSnapshots(
                arguments.containsKey("older_than")
                    ? bindInstant(call, "older_than")
                    : context.getStartTime().minus(MAX_SNAPSHOT_AGE),
                (int) Math.min(retainedCount, Integer.MAX_VALUE)));
      }
    };
  }

  private static PlannedStatement createRestore(SnapshotSelector snapshot) {
    return new PlannedStatement.ChangeTable(new TableChange.Restore(snapshot));
  }

  private long bindLong(Statement.CallProcedure call, String parameter) {
    return QueryBinder.bindLong(getArgument(call, parameter), session, context);
  }

  private Instant bindInstant(Statement.CallProcedure call, String parameter) {
    return QueryBinder.bindInstant(getArgument(call, parameter), session, context);
  }

  private static ExpressionNode getArgument(Statement.CallProcedure call, String parameter) {
    if (!(call.arguments().get(parameter) instanceof ExpressionNode argument)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "The procedure needs the argument " + parameter);
    }
    return argument;
  }
}
