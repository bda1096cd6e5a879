package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Schema;
import io.willow.format.ColumnStatistics;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.function.ScalarFunction;
import io.willow.spi.ScanRequest;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Translates a scan's filters for the pruning of manifests and files. The result accepts at least
 * the rows that the filters accept.
 */
final class IcebergFilters {
  private static final Map<ScalarFunction, Operation> COMPARISONS =
      Map.of(
          ScalarFunction.EQUAL, Operation.EQ,
          ScalarFunction.NOT_EQUAL, Operation.NOT_EQ,
          ScalarFunction.LESS_THAN, Operation.LT,
          ScalarFunction.LESS_THAN_OR_EQUAL, Operation.LT_EQ,
          ScalarFunction.GREATER_THAN, Operation.GT,
          ScalarFunction.GREATER_THAN_OR_EQUAL, Operation.GT_EQ);

  private static final Pattern PREFIX_PATTERN = Pattern.compile("[^%_\\\\]+%");

  private final org.apache.iceberg.Schema table;
  private final Schema columns;
  private boolean isExact = true;

  private IcebergFilters(org.apache.iceberg.Schema table, Schema columns) {
    this.table = table;
    this.columns = columns;
  }

  static Expression convertFilters(org.apache.iceberg.Schema table, ScanRequest request) {
    return new IcebergFilters(table, request.columns()).convertAll(request);
  }

  /** Returns whether {@link #convertFilters} omits no predicate of {@code request}. */
  static boolean convertsExactly(org.apache.iceberg.Schema table, ScanRequest request) {
    IcebergFilters converter = new IcebergFilters(table, request.columns());
    converter.convertAll(request);
    return converter.isExact;
  }

  private Expression convertAll(ScanRequest request) {
    return request.filters().stream()
        .map(filter -> convert(filter, false))
        .reduce(Expressions.alwaysTrue(), Expressions::and);
  }

  private Expression omitPredicate() {
    isExact = false;
    return Expressions.alwaysTrue();
  }

  private Expression convert(io.willow.plan.expression.Expression predicate, boolean isNegated) {
    if (!(predicate instanceof Call(ScalarFunction function, var arguments, _))) {
      return compare(Operation.EQ, predicate, new Literal(!isNegated, DataType.BOOLEAN));
    }
    if (COMPARISONS.get(function) instanceof Operation positive) {
      Operation operation = isNegated ? positive.negate() : positive;
      return arguments.getFirst() instanceof Literal
          ? compare(operation.flipLR(), arguments.getLast(), arguments.getFirst())
          : compare(operation, arguments.getFirst(), arguments.getLast());
    }
    return switch (function) {
      case NOT -> convert(arguments.getFirst(), !isNegated);
      case AND, OR ->
          combine(
              arguments.stream().map(argument -> convert(argument, isNegated)).toList(),
              (function == ScalarFunction.AND) != isNegated);
      case IN ->
          isNegated || arguments.size() < 2
              ? omitPredicate()
              : combine(
                  arguments.stream()
                      .skip(1)
                      .map(value -> compare(Operation.EQ, arguments.getFirst(), value))
                      .toList(),
                  false);
      case IS_NULL, IS_NOT_NULL ->
          findField(arguments.getFirst()) instanceof Types.NestedField field
                  && table.columns().contains(field)
              ? Expressions.predicate(
                  (function == ScalarFunction.IS_NULL) != isNegated
                      ? Operation.IS_NULL
                      : Operation.NOT_NULL,
                  field.name())
              : omitPredicate();
      case STARTS_WITH ->
          isNegated
              ? omitPredicate()
              : compare(Operation.STARTS_WITH, arguments.getFirst(), arguments.getLast());
      case LIKE ->
          !isNegated
                  && arguments.size() == 2
                  && arguments.getLast() instanceof Literal(String pattern, DataType type)
                  && PREFIX_PATTERN.matcher(pattern).matches()
              ? compare(
                  Operation.STARTS_WITH,
                  arguments.getFirst(),
                  new Literal(pattern.substring(0, pattern.length() - 1), type))
              : omitPredicate();
      default -> omitPredicate();
    };
  }

  /** A balanced tree, since the library evaluates recursively. */
  private static Expression combine(List<Expression> terms, boolean isConjunction) {
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    Expression left = combine(terms.subList(0, terms.size() / 2), isConjunction);
    Expression right = combine(terms.subList(terms.size() / 2, terms.size()), isConjunction);
    return isConjunction ? Expressions.and(left, right) : Expressions.or(left, right);
  }

  private Expression compare(
      Operation operation,
      io.willow.plan.expression.Expression column,
      io.willow.plan.expression.Expression constant) {
    Types.NestedField field = findField(column);
    // Iceberg orders -0.0 before 0.0, and SQL does not.
    if (field == null
        || column.type().isFloatingPoint()
        || !(constant instanceof Literal(Object value, DataType type))
        || !type.equals(column.type())) {
      return omitPredicate();
    }
    Object bound = value == null ? null : ColumnStatistics.toBound(value);
    Type valueType = type.isInteger() ? Types.LongType.get() : field.type();
    boolean isComparable =
        bound != null
            && valueType.typeId() != Type.TypeID.FIXED
            && valueType.typeId() != Type.TypeID.UUID;
    if (!isComparable) {
      return omitPredicate();
    }
    Expression comparison =
        Expressions.predicate(
            operation,
            table.findColumnName(field.fieldId()),
            IcebergTypes.toInternalValue(valueType, requireNonNull(bound)));
    // Iceberg's inequality accepts NULL, and that of SQL does not.
    return operation == Operation.NOT_EQ && table.columns().contains(field)
        ? Expressions.and(Expressions.notNull(field.name()), comparison)
        : comparison;
  }

  private Types.@Nullable NestedField findField(io.willow.plan.expression.Expression expression) {
    if (expression instanceof Call call
        && call.function() == ScalarFunction.CAST
        && call.type().equals(DataType.BIGINT)
        && call.arguments().getFirst().type().isInteger()) {
      return findField(call.arguments().getFirst());
    }
    return expression instanceof ColumnReference column
            && table.caseInsensitiveFindField(
                    FieldMapping.formatPath(columns.field(column.index()).name()))
                instanceof Types.NestedField field
            && field.type().isPrimitiveType()
        ? field
        : null;
  }
}
