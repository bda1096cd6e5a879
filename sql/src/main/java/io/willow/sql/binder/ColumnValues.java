package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.NestedChars;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.ColumnDefault;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ColumnRules.StringLength;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Applies the declaration of a table's column to the values that are written to it or read. */
public final class ColumnValues {
  private ColumnValues() {}

  /**
   * Casts {@code value} by Spark's store assignment policy. {@code byName} matches the fields of
   * structs by name.
   */
  public static Expression assignValue(
      Expression value, Field column, boolean byName, SessionSettings settings) {
    Expression source = byName ? NestedReordering.reorderFields(value, column.type()) : value;
    TimestampParameters.recordFlow(flow -> flow.addAssignment(source, column.type()));
    if (settings.hasLegacyAssignment()) {
      return Dialect.getCurrent()
          .withAnsi(false)
          .runInScope(() -> FunctionCalls.createCheckedCast(source, column.type()));
    }
    boolean isAssignable =
        source.type().equals(DataType.VARCHAR)
            ? column.type().equals(DataType.VARCHAR)
            : TypeCoercion.findCommonType(source.type(), column.type()).isPresent();
    if (!isAssignable) {
      throw Errors.createInvalid(
          "Cannot insert " + source.type() + " into the column " + column + " without a CAST");
    }
    return Expressions.createStrictCast(source, column.type());
  }

  /** Makes a write fail for a value that exceeds {@code length}, if any, and pads a CHAR. */
  static Expression enforceLength(Expression value, String column, @Nullable StringLength length) {
    if (length == null) {
      return value;
    }
    Expression limit = createInteger(length.characterCount());
    // Spaces beyond the limit are cut off.
    return failIf(
        createCall(
            ScalarFunction.GREATER_THAN,
            createCall(ScalarFunction.LENGTH, createCall(ScalarFunction.RTRIM, value)),
            limit),
        "A value exceeds the length of the column " + column + " " + length,
        createCall(
            ScalarFunction.RPAD,
            value,
            length.isPadded()
                ? limit
                : createCall(
                    ScalarFunction.LEAST, createCall(ScalarFunction.LENGTH, value), limit)));
  }

  /**
   * Makes a write fail for a value that {@code rules} forbid, and pads a CHAR. Without {@code
   * checksLength}, a longer value is written unchanged.
   */
  public static Expression enforceRules(
      Expression value, String column, ColumnRules rules, boolean checksLength) {
    Expression result = value;
    if (checksLength) {
      result = enforceLength(value, column, rules.length());
    } else if (rules.length() instanceof StringLength length && length.isPadded()) {
      result = padValue(value, length.characterCount());
    }
    return rules.isRequired()
            && !(result instanceof Literal(Object constant, _) && constant != null)
        ? failIf(
            createCall(ScalarFunction.IS_NULL, value),
            "Cannot write NULL to the NOT NULL column " + column,
            result)
        : result;
  }

  private static Expression failIf(Expression condition, String message, Expression value) {
    Expression failure =
        createCall(
            ScalarFunction.IS_NULL,
            new Call(
                ScalarFunction.CASE,
                List.of(condition, createCall(ScalarFunction.RAISE_ERROR, createString(message))),
                DataType.VARCHAR));
    return new Call(ScalarFunction.CASE, List.of(failure, value), value.type());
  }

  /**
   * Records the lengths and defaults of a table, and pads its CHAR columns, whose files may have
   * been written by another program.
   */
  static BoundQuery padColumns(
      BoundQuery table, Map<String, String> properties, ColumnAllocator allocator) {
    Map<ColumnReference, Expression> paddings = new LinkedHashMap<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn column : table.columns()) {
      ColumnRules rules = ColumnRules.readProperties(properties, column.name());
      ColumnDefault defaultValue = ColumnDefault.readProperties(properties, column.name());
      allocator.setDefaultValue((ColumnReference) column.value(), defaultValue);
      boolean isHiveText = "textfile".equals(properties.get("provider"));
      ColumnReference value;
      if (rules.length() instanceof StringLength length) {
        value = allocator.assignColumn(readString(column.value(), length, isHiveText), paddings);
        allocator.setStringLength(value, length);
      } else if (properties.get(TableSpec.formatColumnProperty(column.name(), NestedChars.PROPERTY))
          instanceof String text) {
        value =
            allocator.assignColumn(
                padNestedChars(column.value(), NestedChars.parseLengths(text), isHiveText),
                paddings);
      } else {
        columns.add(column);
        continue;
      }
      allocator.setDefaultValue(value, defaultValue);
      columns.add(new NamedColumn(column.qualifier(), column.name(), value));
    }
    return new BoundQuery(Relation.Project.appendColumns(table.relation(), paddings), columns);
  }

  private static Expression readString(Expression value, StringLength length, boolean isHiveText) {
    // Hive's text reader decodes the value, and cuts off a longer one.
    Expression stored =
        isHiveText
            ? createCall(
                ScalarFunction.LEFT,
                createCall(ScalarFunction.MAKE_VALID_UTF8, value),
                createInteger(length.characterCount()))
            : value;
    return length.isPadded() ? padValue(stored, length.characterCount()) : stored;
  }

  /** As in Spark, the padded values are then compared as plain strings. */
  private static Expression padNestedChars(
      Expression value, NestedChars chars, boolean isHiveText) {
    DataType type = value.type();
    if (chars.lengths().isEmpty()) {
      return value;
    }
    IntFunction<Expression> padElements =
        child ->
            HigherOrderFunctions.createTransform(
                value,
                0,
                parameters ->
                    padNestedChars(
                        parameters.get(child + 1), chars.selectChild(type, child), isHiveText));
    return switch (type.kind()) {
      case VARCHAR ->
          chars.lengths().get("") instanceof Integer length
              ? readString(value, new StringLength(length, /* isPadded= */ true), isHiveText)
              : value;
      case ARRAY -> padElements.apply(0);
      case MAP ->
          createCall(ScalarFunction.MAP_FROM_ARRAYS, padElements.apply(0), padElements.apply(1));
      case STRUCT ->
          NestedReordering.replaceFields(
              value,
              type,
              index ->
                  padNestedChars(
                      NestedValues.getField(value, index),
                      chars.selectChild(type, index),
                      isHiveText));
      default -> value;
    };
  }

  /**
   * As in Spark, a CHAR column that is compared with constants or with another CHAR column ignores
   * trailing spaces.
   */
  static List<Expression> padComparands(List<Expression> operands, ColumnAllocator allocator) {
    int width = 0;
    boolean hasCharColumn = false;
    for (Expression operand : operands) {
      if (allocator.findStringLength(operand) instanceof StringLength length && length.isPadded()) {
        hasCharColumn = true;
        width = Math.max(width, length.characterCount());
      } else if (operand instanceof Literal(String text, _)) {
        width = Math.max(width, text.codePointCount(0, text.length()));
      } else if (!(operand instanceof Literal literal && literal.value() == null)
          && !(operand.type().equals(DataType.VARCHAR)
              && Expressions.findColumns(operand).isEmpty())) {
        return operands;
      }
    }
    int paddedWidth = width;
    return hasCharColumn
        ? Lists.map(
            operands,
            operand ->
                allocator.findStringLength(operand) instanceof StringLength length
                        && length.characterCount() == paddedWidth
                    ? operand
                    : padValue(operand, paddedWidth))
        : operands;
  }

  /** Appends spaces up to {@code width}, and leaves a longer value as it is. */
  public static Expression padValue(Expression value, int width) {
    if (value instanceof Literal literal) {
      return literal.value() instanceof String text
          ? createString(
              text + " ".repeat(Math.max(0, width - text.codePointCount(0, text.length()))))
          : value;
    }
    return createCall(
        ScalarFunction.RPAD,
        value,
        createCall(
            ScalarFunction.GREATEST,
            createCall(ScalarFunction.LENGTH, value),
            createInteger(width)));
  }
}
