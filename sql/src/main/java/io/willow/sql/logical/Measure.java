package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A logical aggregate call. See {@link AggregateCall} for {@code orderings} and {@code stateForm}.
 */
public record Measure(
    AggregateFunction function,
    List<ColumnReference> arguments,
    @Nullable ColumnReference filter,
    boolean distinct,
    List<AggregateCall.Ordering> orderings,
    AggregateCall.@Nullable StateForm stateForm) {
  public Measure(
      AggregateFunction function,
      List<ColumnReference> arguments,
      @Nullable ColumnReference filter,
      boolean distinct,
      List<AggregateCall.Ordering> orderings) {
    this(function, arguments, filter, distinct, orderings, null);
  }

  public static Measure create(AggregateFunction function, ColumnReference... arguments) {
    return new Measure(function, List.of(arguments), null, false, List.of());
  }

  /** The inverse of {@link #toCall}. */
  public static Measure fromCall(AggregateCall call, List<ColumnReference> layout) {
    boolean distinct = call.function() == AggregateFunction.COUNT_DISTINCT;
    return new Measure(
        distinct ? AggregateFunction.COUNT : call.function(),
        Lists.map(call.arguments(), argument -> layout.get(argument.index())),
        call.filterColumn() == AggregateCall.NO_FILTER ? null : layout.get(call.filterColumn()),
        distinct,
        call.orderings());
  }

  public Measure withFilter(@Nullable ColumnReference condition) {
    return new Measure(function, arguments, condition, distinct, orderings, stateForm);
  }

  public Measure mapColumns(UnaryOperator<ColumnReference> mapping) {
    return new Measure(
        function,
        Lists.map(arguments, mapping),
        filter == null ? null : mapping.apply(filter),
        distinct,
        orderings,
        stateForm);
  }

  /** Returns the arguments without the ORDER BY keys. */
  public List<ColumnReference> listValues() {
    return arguments.subList(0, arguments.size() - orderings.size());
  }

  public List<SortKey> listOrderKeys() {
    int start = arguments.size() - orderings.size();
    return IntStream.range(0, orderings.size())
        .mapToObj(
            index ->
                new SortKey(
                    arguments.get(start + index),
                    orderings.get(index).descending(),
                    orderings.get(index).nullsFirst()))
        .toList();
  }

  /** Returns the order in which a collection takes its rows: by its keys, then by its values. */
  public List<SortKey> listTotalOrder() {
    return SortKey.removeRedundantKeys(
        Lists.concat(listOrderKeys(), Lists.map(listValues(), SortKey::createAscending)));
  }

  public Measure withOrder(List<SortKey> keys) {
    return new Measure(
        function,
        Lists.concat(listValues(), Lists.map(keys, SortKey::column)),
        filter,
        distinct,
        Lists.map(keys, key -> new AggregateCall.Ordering(key.descending(), key.nullsFirst())));
  }

  public DataType getType() {
    return function.getResultType(listValueTypes());
  }

  private List<DataType> listValueTypes() {
    return stateForm == null ? Lists.map(arguments, Expression::type) : stateForm.valueTypes();
  }

  public List<DataType> getIntermediateTypes() {
    return toCall(streamColumns().toList()).getIntermediateTypes();
  }

  /** Returns the measure that continues this one from its intermediate {@code columns}. */
  public Measure createMerger(List<ColumnReference> columns) {
    return new Measure(
        function,
        columns,
        null,
        false,
        orderings,
        new AggregateCall.StateForm(
            AggregateCall.StateForm.Kind.MERGES_INTERMEDIATES, listValueTypes()));
  }

  public Stream<ColumnReference> streamColumns() {
    return Stream.concat(arguments.stream(), Stream.ofNullable(filter));
  }

  /**
   * Returns whether {@link #getCombiner} gives the exact result from the results of parts. A sum of
   * partial sums could round twice or overflow early, unless the values are narrow.
   */
  public boolean isCombinable() {
    return !distinct
        && switch (function) {
          case COUNT, COUNT_IF, MIN, MAX, BOOL_AND, BOOL_OR -> true;
          case SUM -> {
            DataType type = arguments.getFirst().type();
            yield type.physicalType() == PhysicalType.INT32
                || (type.isDecimal() && getType().precision() < DataType.MAX_DECIMAL_PRECISION);
          }
          default -> false;
        };
  }

  public AggregateFunction getCombiner() {
    return function == AggregateFunction.COUNT || function == AggregateFunction.COUNT_IF
        ? AggregateFunction.SUM
        : function;
  }

  /** Returns the call over an input with the columns {@code layout}. */
  public AggregateCall toCall(List<ColumnReference> layout) {
    return new AggregateCall(
        distinct && function == AggregateFunction.COUNT
            ? AggregateFunction.COUNT_DISTINCT
            : function,
        Lists.map(arguments, column -> new ColumnReference(layout.indexOf(column), column.type())),
        filter == null ? AggregateCall.NO_FILTER : layout.indexOf(filter),
        orderings,
        stateForm);
  }

  /** Returns the window call whose operands are {@link #streamColumns}. */
  public WindowCall toWindowCall(WindowCall.Frame frame) {
    return new WindowCall(
        WindowCall.Function.AGGREGATE,
        List.of(),
        0,
        toCall(streamColumns().toList()),
        false,
        frame,
        getType());
  }

  /** Replaces the NULL that an outer join gives for a missing group by the result over no rows. */
  public Expression restoreEmptyResult(Expression result) {
    return switch (function) {
      case COUNT, COUNT_IF, APPROX_COUNT_DISTINCT ->
          Expressions.createCall(ScalarFunction.COALESCE, result, Expressions.createLong(0));
      case COLLECT_LIST, COLLECT_SET ->
          Expressions.createCall(
              ScalarFunction.COALESCE,
              result,
              new Call(ScalarFunction.MAKE_ARRAY, List.of(), result.type()));
      default -> result;
    };
  }
}
