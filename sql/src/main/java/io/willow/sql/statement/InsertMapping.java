package io.willow.sql.statement;

import static io.willow.sql.logical.Expressions.createCast;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSnapshot;
import io.willow.sql.binder.ColumnValues;
import io.willow.sql.binder.NestedReordering;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.Span;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns the partition constants and the query columns of an INSERT to the table's columns. */
final class InsertMapping {
  private final String tableName;
  private final Schema schema;
  private final Map<String, String> properties;
  private final List<Integer> partitionIndexes;
  private final Map<Integer, Expression> constants = new HashMap<>();

  InsertMapping(
      String tableName, TableSnapshot.Metadata table, Map<String, Expression> partitionConstants) {
    this.tableName = tableName;
    this.schema = table.schema();
    this.properties = table.properties();
    this.partitionIndexes =
        Lists.map(PartitionField.listIdentityColumns(table.partitionFields()), schema::indexOf);
    partitionConstants.forEach(this::addConstant);
  }

  int getPartitionIndex(String column) {
    int index = JobPlanner.getColumnIndex(schema, column);
    if (!partitionIndexes.contains(index)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, column + " is not a partition column of " + tableName);
    }
    return index;
  }

  private void addConstant(String column, Expression value) {
    int index = getPartitionIndex(column);
    Expression constant = convertPartitionValue(value, schema.field(index));
    ColumnRules.StringLength length = ColumnRules.readProperties(properties, column).length();
    constants.put(index, length == null ? constant : fitLength(constant, length));
  }

  /** Cuts off and appends spaces as {@link ColumnValues#enforceRules} does for the rows. */
  private static Expression fitLength(Expression constant, ColumnRules.StringLength length) {
    return constant instanceof Literal(String text, _)
            && (length.isPadded()
                || text.codePointCount(0, text.length()) > length.characterCount())
        ? ColumnValues.padValue(
            Expressions.createString(text.replaceFirst("(?<! ) ++\\z", "")),
            length.characterCount())
        : constant;
  }

  /** Returns {@link PlannedStatement.Insert#staticPartition}. */
  Map<String, @Nullable String> formatConstants() {
    Map<String, @Nullable String> texts = new HashMap<>();
    constants.forEach(
        (index, value) -> texts.put(schema.field(index).name(), formatConstant(value)));
    return texts;
  }

  /** Returns the condition that compares a row with the partition constants. */
  ExpressionNode createCondition(Span span, Operator comparison) {
    return new Operation(
        span,
        Operator.AND,
        Lists.map(
            constants.entrySet(),
            entry ->
                new Operation(
                    span,
                    comparison,
                    List.of(
                        new ColumnName(span, List.of(schema.field(entry.getKey()).name())),
                        new Constant(span, (Literal) entry.getValue())))));
  }

  /** Returns the columns that receive the query's values. */
  List<Field> listTargets(List<String> columns) {
    return columns.isEmpty()
        ? Lists.filter(
            schema.fields(), field -> !constants.containsKey(schema.indexOf(field.name())))
        : Lists.map(columns, name -> schema.field(JobPlanner.getColumnIndex(schema, name)));
  }

  /** Returns a value for each column of the table. */
  List<Expression> createRow(
      List<String> columns,
      boolean byName,
      List<Expression> queryValues,
      Function<Field, Expression> defaults,
      SessionSettings settings) {
    List<Field> targets = listTargets(columns);
    if (targets.size() != queryValues.size()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The query has %d columns, but the INSERT needs %s"
              .formatted(queryValues.size(), Lists.map(targets, Field::name)));
    }
    Map<Integer, Expression> values = new HashMap<>(constants);
    for (int index = 0; index < targets.size(); index++) {
      Field column = targets.get(index);
      // As in Spark, a column list matches fields by name only inside arrays and maps.
      Expression source =
          byName || columns.isEmpty()
              ? queryValues.get(index)
              : NestedReordering.renameFields(queryValues.get(index), column.type());
      Expression value =
          ColumnValues.assignValue(source, column, /* byName= */ !columns.isEmpty(), settings);
      if (values.put(schema.indexOf(column.name()), value) != null) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY, "The column " + column.name() + " is assigned twice");
      }
    }
    return IntStream.range(0, schema.size())
        .mapToObj(index -> values.computeIfAbsent(index, _ -> defaults.apply(schema.field(index))))
        .toList();
  }

  /** The rows and the partition that they replace must get exactly the same value. */
  private static Expression convertPartitionValue(Expression written, Field column) {
    if (written instanceof Call cast
        && TimestampParameters.parseParameter(
                cast.arguments().getFirst(), TimestampParameters.isLocal(column.type()))
            instanceof Literal parameter) {
      return convertPartitionValue(parameter, column);
    }
    Expression constant = written instanceof Call cast ? cast.arguments().getFirst() : written;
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
              case TIMESTAMP -> parseInstant(text).orElse(constant);
              case VARCHAR -> castToString(createCast(constant, written.type()));
              default -> constant;
            };
    if (createCast(source, column.type()) instanceof Literal value) {
      return value;
    }
    throw new WillowException(
        ErrorCode.INVALID_QUERY,
        "'" + text + "' is not an exact value of the partition column " + column);
  }

  /** A cast of a text with an offset is not folded. */
  private static Optional<Expression> parseInstant(String text) {
    try {
      OffsetDateTime time =
          OffsetDateTime.parse(text.replaceFirst(" ", "T")).truncatedTo(ChronoUnit.MICROS);
      return Optional.of(
          new Literal(
              LocalDateTime.ofInstant(time.toInstant(), ZoneOffset.UTC), DataType.TIMESTAMP));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /** Also folds the casts that {@link Expressions#createCast} leaves to the workers. */
  private static Expression castToString(Expression value) {
    return switch (value) {
      case Literal(byte[] bytes, _) -> Expressions.createString(new String(bytes, UTF_8));
      case Literal(BigDecimal decimal, _) -> Expressions.createString(decimal.toPlainString());
      case Literal(LocalDateTime time, DataType type) -> {
        ZoneId zone =
            type.equals(DataType.TIMESTAMP)
                ? ZoneConverter.parseZone(Dialect.getCurrent().timeZone())
                : ZoneOffset.UTC;
        yield Expressions.createString(
            DateTimeFormatter.ISO_LOCAL_DATE_TIME
                .format(time.toInstant(ZoneOffset.UTC).atZone(zone))
                .replace('T', ' '));
      }
      case Literal literal -> Expressions.createString(String.valueOf(literal.value()));
      default -> value;
    };
  }

  private static @Nullable String formatConstant(Expression constant) {
    return Objects.toString(((Literal) constant).value(), null);
  }
}
