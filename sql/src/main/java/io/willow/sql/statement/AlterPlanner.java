package io.willow.sql.statement;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.spi.CompactionSelector;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableCapability;
import io.willow.spi.TableChange;
import io.willow.spi.TableChange.AlterColumns;
import io.willow.spi.TableChange.AlterProperties;
import io.willow.spi.TableChange.ColumnChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Plans the statements that change a table's definition or history. */
record AlterPlanner(PlanningContext context, ParsedQuery session) {
  /** This and the next two are Iceberg's. */
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofDays(5);

  private static final Duration ORPHAN_FILE_AGE = Duration.ofDays(3);
  private static final Duration MIN_ORPHAN_FILE_AGE = Duration.ofDays(1);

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
    // SET DEFAULT and DROP DEFAULT affect only inserts, also in a table that inherits the column.
    for (String column :
        table.hasCapability(TableCapability.NATIVE_COLUMN_RULES)
            ? List.<String>of()
            : table.schema().names()) {
      String key = ColumnRules.Key.DEFAULT.formatProperty(column);
      if (updates.containsKey(key) || removals.contains(key)) {
        updates.put(
            ColumnRules.Key.INITIAL_DEFAULT.formatProperty(column),
            TableSpec.getInitialDefault(table.properties(), column));
      }
    }
    for (ColumnChange change : alter.changes()) {
      String column = String.join(".", change.path());
      if (change instanceof TableChange.RenameColumn || change instanceof TableChange.DropColumn) {
        Arrays.stream(ColumnRules.Key.values())
            .forEach(key -> removals.add(key.formatProperty(column)));
      }
      if (change instanceof TableChange.RenameColumn rename) {
        String newName =
            String.join(".", Lists.replace(rename.path(), rename.path().size() - 1, rename.name()));
        for (ColumnRules.Key key : ColumnRules.Key.values()) {
          if (table.properties().get(key.formatProperty(column)) instanceof String value) {
            updates.put(key.formatProperty(newName), value);
          }
        }
      }
    }
    removals.removeIf(key -> updates.containsKey(key) || !table.properties().containsKey(key));
    // Another engine's NOT NULL is in the Iceberg schema, and has no property.
    if (table.hasCapability(TableCapability.NATIVE_COLUMN_RULES)) {
      removals.addAll(alter.properties().removals());
    }
    AlterProperties properties = new AlterProperties(updates, removals);
    return alter.changes().isEmpty() ? properties : new AlterColumns(alter.changes(), properties);
  }

  PlannedStatement planCall(Statement.CallProcedure call) {
    Map<String, ExpressionNode> arguments = call.arguments();
    // The other arguments that are not read only tune Spark's execution.
    for (String parameter : List.of("snapshot_ids", "location")) {
      if (arguments.containsKey(parameter)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED, "The argument " + parameter + " is not supported");
      }
    }
    return switch (call.procedure()) {
      case REWRITE_DATA_FILES -> planCompaction(call, bindOptions(call));
      case REWRITE_POSITION_DELETE_FILES ->
          planCompaction(call, Map.of(CompactionSelector.KEEP_EARLIER_SPECS, "true"));
      case REWRITE_MANIFESTS ->
          new PlannedStatement.ChangeTable(new TableChange.RewriteManifests());
      case REMOVE_ORPHAN_FILES -> planOrphanRemoval(call);
      case ROLLBACK_TO_SNAPSHOT, SET_CURRENT_SNAPSHOT ->
          createRestore(new SnapshotSelector.Version(Long.toString(bindLong(call, "snapshot_id"))));
      case ROLLBACK_TO_TIMESTAMP ->
          createRestore(new SnapshotSelector.Timestamp(bindInstant(call, "timestamp")));
      case EXPIRE_SNAPSHOTS -> {
        long retainedCount =
            arguments.containsKey("retain_last")
                ? bindLong(call, "retain_last")
                : readRetention(call, "min-snapshots-to-keep", 1);
        if (retainedCount < 1) {
          throw new WillowException(
              ErrorCode.INVALID_QUERY, "retain_last must be at least 1, got " + retainedCount);
        }
        yield new PlannedStatement.ChangeTable(
            new TableChange.ExpireSnapshots(
                arguments.containsKey("older_than")
                    ? bindInstant(call, "older_than")
                    : context
                        .getStartTime()
                        .minusMillis(
                            readRetention(
                                call, "max-snapshot-age-ms", MAX_SNAPSHOT_AGE.toMillis())),
                (int) Math.min(retainedCount, Integer.MAX_VALUE)));
      }
    };
  }

  private long readRetention(Statement.CallProcedure call, String name, long defaultValue) {
    String property = "history.expire." + name;
    String value = context.getMetadata(call.target()).properties().get(property);
    try {
      return value == null ? defaultValue : Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The property " + property + " must be an integer, got " + value,
          e);
    }
  }

  private PlannedStatement planCompaction(
      Statement.CallProcedure call, Map<String, String> options) {
    PlannedStatement.CompactTable.Filter filter =
        findText(call, "where") instanceof String condition
            ? CompactionFilters.planFilter(call.target(), condition, session, context)
            : null;
    // A Z-order is approximated by the order of its columns.
    String order = requireNonNullElse(findText(call, "sort_order"), "");
    String keys = order.replaceFirst("(?i)^\\s*zorder\\s*\\((.*)\\)\\s*$", "$1");
    if (!keys.isEmpty() && !StatementParser.isSortKeyList(keys)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "sort_order must be a list of sort keys, got " + order);
    }
    return new PlannedStatement.CompactTable(filter, keys, options);
  }

  /** Returns the constant entries of the argument {@code options => map(key, value, ...)}. */
  private Map<String, String> bindOptions(Statement.CallProcedure call) {
    Map<String, String> options = new TreeMap<>();
    if (call.arguments().get("options") instanceof ExpressionNode.FunctionCall map
        && map.name().equalsIgnoreCase("map")) {
      List<Expression> arguments =
          Lists.map(map.arguments(), node -> QueryBinder.bindConstant(node, session, context));
      for (int index = 0; index + 1 < arguments.size(); index += 2) {
        if (arguments.get(index) instanceof Literal key
            && arguments.get(index + 1) instanceof Literal value) {
          options.put(String.valueOf(key.value()), String.valueOf(value.value()));
        } else {
          options.put(CompactionSelector.UNEVALUATED_OPTIONS, "true");
        }
      }
    } else if (call.arguments().get("options") instanceof ExpressionNode argument
        && !(argument instanceof ExpressionNode.Constant(_, Literal literal)
            && literal.value() == null)) {
      options.put(CompactionSelector.UNEVALUATED_OPTIONS, "true");
    }
    return options;
  }

  private PlannedStatement planOrphanRemoval(Statement.CallProcedure call) {
    Instant olderThan =
        call.arguments().containsKey("older_than")
            ? bindInstant(call, "older_than")
            : context.getStartTime().minus(ORPHAN_FILE_AGE);
    if (olderThan.isAfter(context.getStartTime().minus(MIN_ORPHAN_FILE_AGE))) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "older_than must be at least 24 hours ago, because running writers have unreferenced files");
    }
    if (findText(call, "dry_run") instanceof String dryRun
        && !dryRun.strip().matches("(?i)false|f|no|n|0")) {
      throw new WillowException(ErrorCode.UNSUPPORTED, "The argument dry_run is not supported");
    }
    return new PlannedStatement.ChangeTable(new TableChange.RemoveOrphanFiles(olderThan));
  }

  private @Nullable String findText(Statement.CallProcedure call, String parameter) {
    if (!(call.arguments().get(parameter) instanceof ExpressionNode argument)) {
      return null;
    }
    if (!(QueryBinder.bindConstant(argument, session, context)
        instanceof Literal(Object value, _))) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "The argument " + parameter + " must be a constant");
    }
    return Objects.toString(value, null);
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
