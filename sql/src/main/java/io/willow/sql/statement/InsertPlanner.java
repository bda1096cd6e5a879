package io.willow.sql.statement;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.session.SessionSettings.OVERWRITE_MODE_PROPERTY;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.spi.PartitionField;
import io.willow.spi.TableCapability;
import io.willow.spi.TableSnapshot;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the statements that add rows or replace whole partitions. */
public record InsertPlanner(PlanningContext context, ParsedQuery session) {
  /** The setting with the mode that a DataFrame's writer names. It overrides a table's property. */
  public static final String WRITER_OVERWRITE_MODE = "willow.writer.overwriteMode";

  private static final String ACCEPT_ANY_SCHEMA = "write.spark.accept-any-schema";

  PlannedStatement planInsert(Statement.Insert insert) {
    TableSnapshot.Metadata table = context.getMetadata(insert.target());
    JobPlanner planner = new JobPlanner(context);
    BoundQuery query = planner.bindQuery(resolveDefaults(insert));
    InsertMapping mapping = new InsertMapping(insert.target(), table, insert.partitionConstants());
    insert.partitionColumns().forEach(mapping::getPartitionIndex);
    if (!insert.byName() && insert.columns().isEmpty()) {
      checkPositionalInsert(table, mapping.listTargets(List.of()), query.columns());
    }
    List<Expression> row =
        mapping.createRow(
            insert.byName() ? Lists.map(query.columns(), NamedColumn::name) : insert.columns(),
            insert.byName(),
            JobPlanner.listValues(query),
            column -> bindDefault(column, table.properties(), context, session),
            session.getSettings());
    Map<String, @Nullable String> constants = formatConstants(mapping, table);
    if (storesEmptyPartitionAsNull(table)) {
      row =
          replaceEmptyPartitions(row, table.schema(), table.partitionFields(), table.properties());
    }
    if (table.directoryFormat() instanceof String format) {
      planner.setDirectoryFormat(format, table.properties(), session);
    }
    boolean isStatic =
        constants.size() == table.partitionFields().size()
            // In dynamic mode, Spark changes no Iceberg partition that receives no rows.
            ? !table.hasCapability(TableCapability.DATA_SOURCE_V2)
                || !insert.overwrite()
                || !isDynamicBySetting(table)
            : insert.overwrite() && overwritesStatically(insert.target(), table);
    return new PlannedStatement.Insert(
        planner.planWrite(query, row, table),
        insert.overwrite(),
        isStatic ? constants : null,
        constants);
  }

  private static boolean hasData(TableSnapshot.Metadata table) {
    return table.rowCount() > 0 || table.sizeBytes() > 0;
  }

  /** Refuses a query whose columns Spark would store elsewhere, because it matches them by name. */
  private void checkPositionalInsert(
      TableSnapshot.Metadata table, List<Field> targets, List<NamedColumn> columns) {
    if (!table.hasCapability(TableCapability.DATA_SOURCE_V2)
        || !Boolean.parseBoolean(table.properties().get(ACCEPT_ANY_SCHEMA))) {
      return;
    }
    boolean addsColumns =
        session
            .getSettings()
            .findValue("spark.sql.iceberg.merge-schema")
            .map(Boolean::valueOf)
            .orElse(false);
    for (int index = 0; index < Math.min(targets.size(), columns.size()); index++) {
      String name = columns.get(index).name();
      if (!name.equalsIgnoreCase(targets.get(index).name())
          && (addsColumns || table.schema().indexOf(name) >= 0)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "The query has %s at the position of column %s, and Spark would match it by name because of the property %s. Use INSERT ... BY NAME, after adding any new column"
                .formatted(name, targets.get(index).name(), ACCEPT_ANY_SCHEMA));
      }
    }
  }

  static boolean storesEmptyPartitionAsNull(TableSnapshot.Metadata table) {
    return !table.hasCapability(TableCapability.EMPTY_PARTITION_VALUES);
  }

  static Map<String, @Nullable String> formatConstants(
      InsertMapping mapping, TableSnapshot.Metadata table) {
    Map<String, @Nullable String> constants = mapping.formatConstants();
    if (storesEmptyPartitionAsNull(table) && constants.containsValue("")) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "A partition constant cannot be the empty string");
    }
    return constants;
  }

  /** Outside Iceberg, Spark stores an empty partition value as NULL. */
  static List<Expression> replaceEmptyPartitions(
      List<Expression> row,
      Schema schema,
      List<PartitionField> partitionFields,
      Map<String, String> properties) {
    List<Expression> values = new ArrayList<>(row);
    for (String column : PartitionField.listIdentityColumns(partitionFields)) {
      int index = schema.indexOf(column);
      boolean isPadded =
          ColumnRules.readProperties(properties, column).length()
                  instanceof ColumnRules.StringLength length
              && length.isPadded();
      if (schema.field(index).type().equals(DataType.VARCHAR) && !isPadded) {
        values.set(index, createCall(ScalarFunction.NULLIF, values.get(index), createString("")));
      }
    }
    return values;
  }

  /** Either default would silently delete or keep rows that some users expect the reverse of. */
  private boolean overwritesStatically(String name, TableSnapshot.Metadata table) {
    Optional<String> mode = findOverwriteMode(table);
    if (mode.isEmpty() && hasData(table)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          """
          INSERT OVERWRITE of %s does not give every partition column a constant. Set %2$s=dynamic \
          to replace only the partitions that receive rows, or %2$s=static to delete the others too, \
          as Spark does by default. Set it with SET, --param or 'cluster up --set', or as the table \
          property %3$s\
          """
              .formatted(name, SessionSettings.OVERWRITE_MODE, OVERWRITE_MODE_PROPERTY));
    }
    return mode.filter("static"::equalsIgnoreCase).isPresent();
  }

  /** Spark ignores an Iceberg table's property, so it alone does not make the mode dynamic. */
  private boolean isDynamicBySetting(TableSnapshot.Metadata table) {
    return findOverwriteMode(table).filter("dynamic"::equalsIgnoreCase).isPresent()
        && session.getSettings().findValue(SessionSettings.OVERWRITE_MODE).isPresent();
  }

  private Optional<String> findOverwriteMode(TableSnapshot.Metadata table) {
    Optional<String> property =
        session
            .getSettings()
            .findValue(WRITER_OVERWRITE_MODE)
            .or(() -> findOverwriteMode(table.properties()));
    Optional<String> setting = session.getSettings().findValue(SessionSettings.OVERWRITE_MODE);
    if (table.hasCapability(TableCapability.DATA_SOURCE_V2)
        && property.isPresent()
        && setting.isPresent()
        && !property.get().equalsIgnoreCase(setting.get())) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The Iceberg table has the property %s=%s, which Spark would ignore, but %s is %s. Make them agree"
              .formatted(
                  OVERWRITE_MODE_PROPERTY,
                  property.get(),
                  SessionSettings.OVERWRITE_MODE,
                  setting.get()));
    }
    return property.or(() -> setting);
  }

  public static Optional<String> findOverwriteMode(Map<String, String> properties) {
    return properties.keySet().stream()
        .filter(OVERWRITE_MODE_PROPERTY::equalsIgnoreCase)
        // New statements store the canonical spelling, which overrides any stored before.
        .max(Comparator.comparing(OVERWRITE_MODE_PROPERTY::equals))
        .map(properties::get);
  }

  /** Refuses properties that would make a later INSERT fail or misbehave. */
  static void checkProperties(
      Schema schema, Map<String, String> properties, PlanningContext context, ParsedQuery session) {
    for (Field column : schema.fields()) {
      if (ColumnRules.readProperties(properties, column.name()).defaultValue() != null) {
        bindDefault(column, properties, context, session);
      }
    }
    if (findOverwriteMode(properties).orElse(null) instanceof String mode
        && !mode.matches("(?i)static|dynamic")) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          OVERWRITE_MODE_PROPERTY + " must be static or dynamic, got " + mode);
    }
  }

  static Expression bindDefault(
      Field column, Map<String, String> properties, PlanningContext context, ParsedQuery session) {
    return QueryBinder.bindConstant(createDefault(column, properties), session, context);
  }

  /** Returns the value of a column that a statement omits or sets to DEFAULT. */
  static ExpressionNode createDefault(Field column, Map<String, String> properties) {
    String text = ColumnRules.readProperties(properties, column.name()).defaultValue();
    Span span = new Span(0, 0);
    return text == null
        ? new Constant(span, new Literal(null, column.type()))
        : new Cast(span, StatementParser.parseExpression(text), column.type(), /* isTry= */ false);
  }

  static boolean isDefaultKeyword(ExpressionNode node) {
    return node instanceof ColumnName name
        && name.isSimple()
        && name.parts().getFirst().equalsIgnoreCase("default");
  }

  /** Replaces DEFAULT in VALUES, or in a select list without FROM, by its column's default. */
  ParsedQuery resolveDefaults(Statement.Insert insert) {
    TableSnapshot.Metadata table = context.getMetadata(insert.target());
    List<Field> targets =
        new InsertMapping(insert.target(), table, insert.partitionConstants())
            .listTargets(insert.columns());
    UnaryOperator<List<ExpressionNode>> resolveRow =
        values ->
            IntStream.range(0, values.size())
                .mapToObj(
                    index ->
                        index >= targets.size()
                            ? values.get(index)
                            : isDefaultKeyword(values.get(index))
                                ? createDefault(targets.get(index), table.properties())
                                : insert.byName()
                                    ? values.get(index)
                                    : convertTimestamp(values.get(index), targets.get(index)))
                .toList();
    return switch (insert.query()) {
      case InlineTable values ->
          session.withRoot(
              new InlineTable(
                  values.span(),
                  Lists.map(
                      values.rows(),
                      row -> new Row(row.span(), resolveRow.apply(row.listRowFields())))));
      case Select select when select.from() == null && !insert.byName() ->
          session.withRoot(select.withItems(resolveRow.apply(select.items())));
      default -> session.withRoot(insert.query());
    };
  }

  /** A JDBC timestamp parameter must meet its column's type before the rows are united. */
  private static ExpressionNode convertTimestamp(ExpressionNode value, Field column) {
    return value instanceof ExpressionNode.Cast cast
            && cast.type().isTimestamp()
            && TimestampParameters.isLocal(column.type())
        ? new ExpressionNode.Cast(value.span(), value, column.type(), /* isTry= */ false)
        : value;
  }
}
