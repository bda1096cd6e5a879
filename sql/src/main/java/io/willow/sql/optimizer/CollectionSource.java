package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.DataType;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregation or window that computes a list, set or string column, seen from a relation above
 * it. Methods add measures to that node, and {@link #getRelation} then has their columns.
 */
final class CollectionSource {
  private final ColumnAllocator allocator;

  /** The nodes above the source, from the lowest, each with the index of its input on the path. */
  private final List<Step> path;

  private final ColumnReference output;
  private final Measure measure;
  private Relation.Unary node;

  /** The input of an aggregation before columns were added to it. */
  private final Relation originalInput;

  private final List<ColumnReference> addedColumns = new ArrayList<>();

  /**
   * New ids for the keys that a projection drops, since another join input may have the old ones.
   */
  private final Map<ColumnReference, Expression> renamedKeys = new LinkedHashMap<>();

  private record Step(Relation node, int inputIndex) {}

  private CollectionSource(
      ColumnAllocator allocator,
      List<Step> path,
      Relation.Unary node,
      ColumnReference output,
      Measure measure) {
    this.allocator = allocator;
    this.path = path;
    this.node = node;
    this.originalInput = node.input();
    this.output = output;
    this.measure = measure;
  }

  /** Returns null unless {@code expression} is a collection that reaches {@code top} unchanged. */
  static @Nullable CollectionSource find(
      Relation top, Expression expression, ColumnAllocator allocator) {
    List<Step> path = new ArrayList<>();
    Relation relation = top;
    for (Expression value = expression; value instanceof ColumnReference column; ) {
      Measure measure =
          switch (relation) {
            case Aggregate aggregate -> aggregate.measures().get(column);
            case Window window
                when window.output().equals(column)
                    && window.call().aggregate() instanceof AggregateCall call ->
                Measure.fromCall(call, window.operands());
            default -> null;
          };
      if (measure != null) {
        return measure.function().isCollection()
            ? new CollectionSource(allocator, path, (Relation.Unary) relation, column, measure)
            : null;
      }
      if (relation instanceof Project project) {
        value = project.assignments().get(column);
      } else if (!passesColumns(relation, allocator)) {
        return null;
      }
      int inputIndex =
          relation instanceof Join join && !join.left().columns().contains(column) ? 1 : 0;
      path.addFirst(new Step(relation, inputIndex));
      relation = relation.inputs().get(inputIndex);
    }
    return null;
  }

  private static boolean passesColumns(Relation relation, ColumnAllocator allocator) {
    return switch (relation) {
      case Filter _, Join _, Relation.Explode _ -> true;
      case Window _, Relation.Limit _ -> !hasCopies(relation, allocator);
      default -> false;
    };
  }

  /** The copies of a window or limit must break ties by the same columns. */
  static boolean hasCopies(Relation relation, ColumnAllocator allocator) {
    return relation instanceof Relation.Sorting node && allocator.countCopies(node.ties().id()) > 1;
  }

  ColumnReference getOutput() {
    return output;
  }

  Measure getMeasure() {
    return measure;
  }

  ColumnReference getValue() {
    return measure.arguments().getFirst();
  }

  boolean isAggregation() {
    return node instanceof Aggregate;
  }

  boolean isDistinct() {
    return measure.distinct() || measure.function() == AggregateFunction.COLLECT_SET;
  }

  int countInputNodes() {
    return Optimizer.countNodes(originalInput, 0);
  }

  /** Returns the relation that was passed to {@link #find}, with the added columns. */
  Relation getRelation() {
    Relation result = Project.appendColumns(node, renamedKeys);
    for (Step step : path) {
      Iterator<Relation> inputs =
          Lists.replace(step.node.inputs(), step.inputIndex, result).iterator();
      result = step.node.mapInputs(_ -> inputs.next());
      if (result instanceof Project project) {
        result = Project.create(project.input(), addedColumns, project.assignments());
      }
    }
    return result;
  }

  /** Returns the result of {@code added} over the rows of the group or frame. */
  ColumnReference addMeasure(Measure added) {
    ColumnReference result = allocator.createColumn(added.getType());
    if (node instanceof Aggregate aggregate) {
      SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
      for (Map.Entry<ColumnReference, Measure> existing : aggregate.measures().entrySet()) {
        if (existing.getValue().equals(added)) {
          result = existing.getKey();
        }
      }
      measures.put(result, added);
      node = new Aggregate(aggregate.input(), aggregate.keys(), measures);
    } else if (node instanceof Window window) {
      // The frame's bounds refer to the window's operands.
      List<ColumnReference> operands =
          Lists.concat(window.operands(), added.streamColumns().toList());
      node =
          new Window(
              window,
              window.partitionKeys(),
              window.orderKeys(),
              new WindowCall(
                  WindowCall.Function.AGGREGATE,
                  List.of(),
                  0,
                  added.toCall(operands),
                  false,
                  window.call().frame(),
                  added.getType()),
              operands,
              result,
              window.ties());
    }
    addedColumns.add(result);
    return result;
  }

  /** Returns a column with the value of {@code expression} in each row of the input. */
  ColumnReference addInputColumn(Expression expression) {
    Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
    ColumnReference column = allocator.assignColumn(expression, assignments);
    replaceInput(Project.appendColumns(node.input(), assignments));
    return column;
  }

  /** Returns an input column with {@code windowMeasure} over a frame of the row's group. */
  ColumnReference addInputWindow(Measure windowMeasure, List<SortKey> order, Frame frame) {
    ColumnReference result = allocator.createColumn(windowMeasure.getType());
    replaceInput(
        new Window(
            node.input(),
            listKeys(),
            order,
            windowMeasure.toWindowCall(frame),
            windowMeasure.streamColumns().toList(),
            result));
    return result;
  }

  /**
   * Returns the collection as a measure without DISTINCT: its filter selects each value's first
   * row.
   */
  Measure keepFirstOccurrences() {
    ColumnReference number = allocator.createColumn(DataType.BIGINT);
    List<ColumnReference> partitionKeys =
        Stream.of(listKeys().stream(), Stream.of(getValue()), Stream.ofNullable(measure.filter()))
            .flatMap(keys -> keys)
            .distinct()
            .toList();
    replaceInput(
        Window.createRowNumber(node.input(), partitionKeys, measure.listTotalOrder(), number));
    return addCondition(
        new Measure(
            measure.function() == AggregateFunction.COLLECT_SET
                ? AggregateFunction.COLLECT_LIST
                : measure.function(),
            measure.arguments(),
            measure.filter(),
            false,
            measure.orderings()),
        createCall(ScalarFunction.EQUAL, number, createLong(1)));
  }

  Measure addCondition(Measure filtered, Expression condition) {
    return filtered.withFilter(
        addInputColumn(
            createConjunction(
                Stream.concat(Stream.ofNullable(filtered.filter()), Stream.of(condition))
                    .toList())));
  }

  /**
   * Rewrites an expression over the top relation as one over the aggregation's input, in which each
   * row has its group's value. Returns null unless it reads only keys and counts.
   */
  @Nullable Expression pushToInput(Expression expression, List<SortKey> order) {
    Expression inlined = expression;
    for (Step step : path.reversed()) {
      if (step.node instanceof Project project) {
        inlined = substitute(inlined, project.assignments());
      }
    }
    Map<ColumnReference, Measure> counts = new HashMap<>(((Aggregate) node).measures());
    counts
        .values()
        .removeIf(
            count -> count.function() != AggregateFunction.COUNT || count.arguments().size() > 1);
    if (!readsOnly(inlined, Lists.concat(listKeys(), counts.keySet()))
        || !isIndexArithmetic(inlined)) {
      return null;
    }
    Map<ColumnReference, Expression> windows = new HashMap<>();
    for (ColumnReference column : findColumns(inlined)) {
      if (counts.get(column) instanceof Measure count) {
        windows.put(column, addInputWindow(count, order, WindowCall.WHOLE_PARTITION));
      }
    }
    return suppressErrors(substitute(inlined, windows));
  }

  /** Makes index arithmetic give NULL where it would fail, so that it needs no guard. */
  static Expression suppressErrors(Expression expression) {
    if (!(expression instanceof Call call) || Infallibility.isInfallible(call)) {
      return expression;
    }
    Call result =
        new Call(
            call.function(),
            Lists.map(call.arguments(), CollectionSource::suppressErrors),
            call.type());
    return switch (call.function()) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE, ROUND, CAST ->
          Expressions.returnNullOnError(result);
      default -> result;
    };
  }

  /** Returns whether {@link #suppressErrors} covers every error of {@code expression}. */
  static boolean isIndexArithmetic(Expression expression) {
    return !(expression instanceof Call call)
        || (call.arguments().stream().allMatch(CollectionSource::isIndexArithmetic)
            && switch (call.function()) {
              case ADD,
                  SUBTRACT,
                  MULTIPLY,
                  NEGATE,
                  FLOOR,
                  CEIL,
                  ROUND,
                  LEAST,
                  GREATEST,
                  COALESCE,
                  IF,
                  CASE ->
                  true;
              case CAST ->
                  call.arguments().getFirst().type().isNumeric() && call.type().isNumeric();
              case DIVIDE, MODULO -> call.arguments().getLast() instanceof Literal;
              default -> Expressions.COMPARISONS.contains(call.function());
            });
  }

  /**
   * Returns a copy of the aggregation's input with the rows that {@code list} collects, and adds to
   * {@code conjuncts} the conditions that join each row of the top relation with its elements.
   */
  Relation selectElements(
      Measure list, Map<ColumnReference, Expression> columns, List<Expression> conjuncts) {
    Aggregate aggregate = (Aggregate) node;
    Map<ColumnReference, Expression> assignments = new LinkedHashMap<>(columns);
    for (ColumnReference key : aggregate.keys()) {
      ColumnReference copy = allocator.createColumn(key.type());
      assignments.put(copy, key);
      conjuncts.add(new Equality(exposeKey(key), copy, true).toExpression());
    }
    // An outer join above the aggregation pads both the keys and this count with NULL.
    conjuncts.add(
        createCall(
            ScalarFunction.IS_NOT_NULL, addMeasure(Measure.create(AggregateFunction.COUNT))));
    return Project.create(
        new Filter(
            aggregate.input(),
            Stream.concat(
                    Stream.ofNullable(list.filter()),
                    Stream.of(createCall(ScalarFunction.IS_NOT_NULL, getValue())))
                .toList()),
        List.of(),
        assignments);
  }

  /** Returns a column of the top relation with the aggregation's {@code key}. */
  private ColumnReference exposeKey(ColumnReference key) {
    ColumnReference exposed = key;
    if (path.stream()
        .anyMatch(
            step ->
                step.node instanceof Project project
                    && !key.equals(project.assignments().get(key)))) {
      exposed = allocator.createCopy(key);
      renamedKeys.put(exposed, key);
    }
    addedColumns.add(exposed);
    return exposed;
  }

  private List<ColumnReference> listKeys() {
    return ((Aggregate) node).keys();
  }

  private void replaceInput(Relation input) {
    node = (Relation.Unary) node.mapInputs(_ -> input);
  }
}
