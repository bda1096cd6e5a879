package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createOperation;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Bound;
import io.willow.plan.expression.WindowCall.BoundKind;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.binder.Comparisons;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.SortKey;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Expresses a function of a collection by other measures of its source. A function that returns a
 * collection becomes a collection of the same source, so the rules compose.
 */
final class CollectionFunctions {
  private static final Frame ROWS_UP_TO_CURRENT =
      new Frame(true, WindowCall.WHOLE_PARTITION.start(), new Bound(BoundKind.CURRENT_ROW, 0, -1));

  private CollectionFunctions() {}

  /** Returns null if there is no rule, and {@code source} must then be discarded. */
  static @Nullable Expression rewriteCall(Call call, CollectionSource source) {
    Measure measure = source.getMeasure();
    ColumnReference value = source.getValue();
    if (measure.function() == AggregateFunction.STRING_AGG) {
      return source.isAggregation() && measure.listValues().size() == 2
          ? rewriteStringCall(call, source)
          : null;
    }
    return switch (call.function()) {
      case SIZE ->
          createCast(
              source.addMeasure(
                  new Measure(
                      AggregateFunction.COUNT,
                      List.of(value),
                      measure.filter(),
                      source.isDistinct(),
                      List.of())),
              call.type());
      case ARRAY_MIN -> addAggregate(source, AggregateFunction.MIN, value, measure);
      case ARRAY_MAX -> addAggregate(source, AggregateFunction.MAX, value, measure);
      case ARRAY_CONTAINS ->
          call.arguments().getLast() instanceof Literal literal && literal.value() != null
              ? createCall(
                  ScalarFunction.GREATER_THAN,
                  addAggregate(
                      source,
                      AggregateFunction.COUNT_IF,
                      source.addInputColumn(createCall(ScalarFunction.EQUAL, value, literal)),
                      measure),
                  createLong(0))
              : null;
      case ARRAY_COMPACT -> call.arguments().getFirst();
      default -> source.isAggregation() ? rewriteArrayCall(call, source) : null;
    };
  }

  private static @Nullable Expression rewriteArrayCall(Call call, CollectionSource source) {
    Measure measure = source.getMeasure();
    Measure result =
        switch (call.function()) {
          case ARRAY_SORT -> sortElements(source, true);
          case SORT_ARRAY ->
              call.arguments().size() == 1
                  ? sortElements(source, true)
                  : call.arguments().getLast() instanceof Literal(Boolean isAscending, _)
                      ? sortElements(source, isAscending)
                      : null;
          case REVERSE -> reorder(source, Lists.map(measure.listTotalOrder(), SortKey::reverse));
          case ARRAY_DISTINCT ->
              isOrderedByValue(source)
                  ? new Measure(
                          AggregateFunction.COLLECT_LIST,
                          measure.listValues(),
                          measure.filter(),
                          true,
                          List.of())
                      .withOrder(measure.listTotalOrder().subList(0, 1))
                  : source.keepFirstOccurrences();
          case CAST -> widenElements(call.type(), source);
          default -> null;
        };
    if (result != null) {
      return source.addMeasure(result);
    }
    return call.function() == ScalarFunction.SLICE ? rewriteSlice(call, source) : null;
  }

  private static boolean isOrderedByValue(CollectionSource source) {
    return source.getMeasure().listTotalOrder().getFirst().column().equals(source.getValue());
  }

  private static Measure sortElements(CollectionSource source, boolean isAscending) {
    SortKey key =
        SortKey.createAscending(source.addInputColumn(Comparisons.normalizeKey(source.getValue())));
    return reorder(source, List.of(isAscending ? key : key.reverse()));
  }

  private static Measure reorder(CollectionSource source, List<SortKey> order) {
    Measure measure = source.getMeasure();
    Measure list =
        new Measure(
            AggregateFunction.COLLECT_LIST,
            measure.listValues(),
            measure.filter(),
            source.isDistinct(),
            List.of());
    return order.equals(List.of(SortKey.createAscending(source.getValue())))
        ? list
        : list.withOrder(order);
  }

  private static @Nullable Measure widenElements(DataType type, CollectionSource source) {
    DataType elementType = source.getValue().type();
    if (type.kind() != TypeKind.ARRAY
        || !elementType.isNumeric()
        || !type.elementType().isNumeric()
        || !TypeCoercion.findCommonType(elementType, type.elementType())
            .equals(Optional.of(type.elementType()))) {
      return null;
    }
    Measure list = toList(source);
    return Measure.create(
            AggregateFunction.COLLECT_LIST,
            source.addInputColumn(createCast(source.getValue(), type.elementType())))
        .withFilter(list.filter())
        .withOrder(list.listTotalOrder());
  }

  private static @Nullable Expression rewriteSlice(Call call, CollectionSource source) {
    Measure list = toList(source);
    List<SortKey> order = list.listTotalOrder();
    Expression start = call.arguments().get(1);
    Expression length = call.arguments().get(2);
    Expression inputStart = source.pushToInput(start, order);
    Expression inputLength = source.pushToInput(length, order);
    if (inputStart == null || inputLength == null) {
      return null;
    }
    Expression firstIndex =
        toIndex(
            inputStart,
            source.addInputWindow(countElements(source, list), order, WindowCall.WHOLE_PARTITION));
    Expression offset =
        createOperation(ScalarFunction.SUBTRACT, addIndexes(source, list), firstIndex);
    ColumnReference slice =
        source.addMeasure(
            source.addCondition(
                list,
                createConjunction(
                    List.of(
                        createCall(ScalarFunction.GREATER_THAN_OR_EQUAL, firstIndex, createLong(0)),
                        createCall(ScalarFunction.GREATER_THAN_OR_EQUAL, offset, createLong(0)),
                        createCall(ScalarFunction.LESS_THAN, offset, inputLength)))));
    if (start instanceof Literal(Integer position, _)
        && position != 0
        && length instanceof Literal(Integer count, _)
        && count >= 0) {
      return slice;
    }
    // The call remains for its checks of the arguments.
    return createCall(
        ScalarFunction.NVL2,
        start,
        new Call(
            ScalarFunction.SLICE,
            List.of(
                slice,
                createCall(
                    ScalarFunction.IF,
                    createCall(ScalarFunction.EQUAL, start, createInteger(0)),
                    start,
                    createInteger(1)),
                length),
            call.type()),
        Expressions.UNTYPED_NULL);
  }

  /** The separator is a constant, and precedes each value but the first. */
  private static @Nullable Expression rewriteStringCall(Call call, CollectionSource source) {
    long prefixLength =
        switch (call.function()) {
          case LENGTH, OCTET_LENGTH -> 0;
          case SUBSTRING ->
              call.arguments().size() == 3
                      && call.arguments().get(1) instanceof Literal(Integer start, _)
                      && start >= 0
                      && call.arguments().get(2) instanceof Literal(Integer length, _)
                  ? (long) start + length
                  : -1;
          case LEFT ->
              call.arguments().getLast() instanceof Literal(Integer length, _) ? length : -1;
          default -> -1;
        };
    if (prefixLength < 0) {
      return null;
    }
    Measure list = toList(source);
    ScalarFunction unit =
        call.function() == ScalarFunction.OCTET_LENGTH
            ? ScalarFunction.OCTET_LENGTH
            : ScalarFunction.LENGTH;
    ColumnReference separatorLength =
        source.addInputColumn(
            createCall(
                ScalarFunction.COALESCE,
                createCast(createCall(unit, list.arguments().get(1)), DataType.BIGINT),
                createLong(0)));
    ColumnReference length =
        source.addInputColumn(
            createOperation(
                ScalarFunction.ADD,
                createCast(createCall(unit, source.getValue()), DataType.BIGINT),
                separatorLength));
    if (call.function() == unit) {
      return createCast(
          createOperation(
              ScalarFunction.SUBTRACT,
              addAggregate(source, AggregateFunction.SUM, length, list),
              addAggregate(source, AggregateFunction.MIN, separatorLength, list)),
          call.type());
    }
    ColumnReference end =
        source.addInputWindow(
            Measure.create(AggregateFunction.SUM, length).withFilter(list.filter()),
            list.listTotalOrder(),
            ROWS_UP_TO_CURRENT);
    Expression lengthBefore =
        createOperation(
            ScalarFunction.SUBTRACT,
            createOperation(ScalarFunction.SUBTRACT, end, length),
            separatorLength);
    ColumnReference prefix =
        source.addMeasure(
            source.addCondition(
                list,
                createCall(
                    ScalarFunction.LESS_THAN_OR_EQUAL, lengthBefore, createLong(prefixLength))));
    return new Call(call.function(), Lists.replace(call.arguments(), 0, prefix), call.type());
  }

  /**
   * Returns the element at the BIGINT {@code index}, or NULL. Returns null if the index depends on
   * more than the group, and {@code source} must then be discarded.
   */
  static @Nullable Expression addElement(
      CollectionSource source, Expression index, boolean isLast) {
    Measure measure = source.getMeasure();
    if (isOrderedByValue(source) && (isLast || index.equals(createLong(0)))) {
      boolean isLeast = measure.listTotalOrder().getFirst().descending() == isLast;
      return addAggregate(
          source,
          isLeast ? AggregateFunction.MIN : AggregateFunction.MAX,
          source.getValue(),
          measure);
    }
    Measure list = toList(source);
    Expression inputIndex = source.pushToInput(index, list.listTotalOrder());
    return inputIndex == null
        ? null
        : addAggregate(
            source,
            AggregateFunction.MIN,
            source.getValue(),
            source.addCondition(
                list, createCall(ScalarFunction.EQUAL, addIndexes(source, list), inputIndex)));
  }

  /** Converts a position, which counts from 1 or from the end if negative, to a BIGINT index. */
  static Expression toIndex(Expression position, Expression size) {
    if (position instanceof Literal(Integer number, _) && number > 0) {
      return createLong(number - 1L);
    }
    Expression wide = createCast(position, DataType.BIGINT);
    return createCall(
        ScalarFunction.IF,
        createCall(ScalarFunction.GREATER_THAN, wide, createLong(0)),
        createOperation(ScalarFunction.SUBTRACT, wide, createLong(1)),
        createOperation(ScalarFunction.ADD, wide, createCast(size, DataType.BIGINT)));
  }

  /** Returns an equal collection without DISTINCT. */
  static Measure toList(CollectionSource source) {
    return source.isDistinct() ? source.keepFirstOccurrences() : source.getMeasure();
  }

  /**
   * Returns, over the source's input, the BIGINT index that a collected row has in {@code list}.
   */
  static Expression addIndexes(CollectionSource source, Measure list) {
    return createOperation(
        ScalarFunction.SUBTRACT,
        source.addInputWindow(
            countElements(source, list), list.listTotalOrder(), ROWS_UP_TO_CURRENT),
        createLong(1));
  }

  private static Measure countElements(CollectionSource source, Measure list) {
    return Measure.create(AggregateFunction.COUNT, source.getValue()).withFilter(list.filter());
  }

  private static ColumnReference addAggregate(
      CollectionSource source, AggregateFunction function, ColumnReference argument, Measure rows) {
    return source.addMeasure(Measure.create(function, argument).withFilter(rows.filter()));
  }
}
