package io.willow.sql;

import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.TypeCoercion;
import io.willow.sql.binder.NestedReordering;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns the partition constants and the query columns of an INSERT to the table's columns. */
final class InsertMapping {
  private final String tableName;
  private final Schema schema;
  private final List<Integer> partitionIndexes;
  private final Map<Integer, Expression> constants = new HashMap<>();

  InsertMapping(
      String tableName, CatalogEntry.Table table, Map<String, Expression> partitionConstants) {
    this.tableName = tableName;
    this.schema = table.schema();
    this.partitionIndexes = Lists.map(table.partitionColumns(), schema::indexOf);
    partitionConstants.forEach(this::addConstant);
  }

  private void addConstant(String column, Expression value) {
    int index = SqlPlanner.getColumnIndex(schema, column);
    if (!partitionIndexes.contains(index)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, column + " is not a partition column of " + tableName);
    }
    constants.put(index, convertPartitionValue(value, schema.field(index)));
  }

  /** Returns {@link PlannedStatement.Insert#staticPartition}. */
  Map<String, @Nullable String> formatConstants() {
    Map<String, @Nullable String> texts = new HashMap<>();
    constants.forEach(
        (index, value) -> texts.put(schema.field(index).name(), formatConstant(value)));
    return texts;
  }

  /** Returns a value for each column of the table, and NULL where the statement gives none. */
  List<Expression> createRow(List<String> columns, List<Expression> queryValues) {
    List<Integer> indexes = IntStream.range(0, schema.size()).boxed().toList();
    List<Integer> targets =
        columns.isEmpty()
            ? Lists.filter(indexes, index -> !constants.containsKey(index))
            : Lists.map(columns, name -> SqlPlanner.getColumnIndex(schema, name));
    if (targets.size() != queryValues.size()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The query has %d columns, but the INSERT needs %s"
              .formatted(queryValues.size(), Lists.map(targets, schema.names()::get)));
    }
    Map<Integer, Expression> values = new HashMap<>(constants);
    for (int index = 0; index < targets.size(); index++) {
      Field column = schema.field(targets.get(index));
      // As in Spark, naming the columns also matches the fields of structs by name.
      Expression value =
          columns.isEmpty()
              ? queryValues.get(index)
              : NestedReordering.reorderFields(queryValues.get(index), column.type());
      requireAssignable(value, column);
      if (values.put(targets.get(index), value) != null) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY, "The column " + column.name() + " is assigned twice");
      }
    }
    return Lists.map(indexes, index -> values.getOrDefault(index, Expressions.UNTYPED_NULL));
  }

  private static void requireAssignable(Expression value, Field column) {
    boolean isAssignable =
        value.type().equals(DataType.VARCHAR)
            ? column.type().equals(DataType.VARCHAR)
            : TypeCoercion.findCommonType(value.type(), column.type()).isPresent();
    if (!isAssignable && !value.equals(Expressions.UNTYPED_NULL)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Cannot insert " + value.type() + " into the column " + column + " without a CAST");
    }
  }

  /** The rows and the partition that they replace must get exactly the same value. */
  private static Expression convertPartitionValue(Expression constant, Field column) {
    String text = formatConstant(constant);
    Expression source =
        text == null
            ? Expressions.UNTYPED_NULL
            : switch (column.type().kind()) {
              case BOOLEAN ->
                  text.matches("(?i)true|false")
                      ? new Literal(Boolean.valueOf(text), DataType.BOOLEAN)
                      : constant;
              case DECIMAL ->
                  text.matches("-?\\d{1,19}\\.\\d{1,19}")
                      ? new Literal(new BigDecimal(text).setScale(19), DataType.decimal(38, 19))
                      : constant;
              case VARCHAR -> Expressions.createString(text);
              default -> constant;
            };
    if (createCast(source, column.type()) instanceof Literal value) {
      return value;
    }
    throw new WillowException(
        ErrorCode.INVALID_QUERY,
        "'" + text + "' is not an exact value of the partition column " + column);
  }

  private static @Nullable String formatConstant(Expression constant) {
    return constant instanceof Call cast
        ? formatConstant(cast.arguments().getFirst())
        : Objects.toString(((Literal) constant).value(), null);
  }
}
