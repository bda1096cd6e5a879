package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.DistinctCounts;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Preaggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts one aggregation below the joins and expansions of its input, by a {@link Preaggregate} of
 * the rows that supply all measures. Those operators then process groups, and a hot key is few
 * rows.
 */
final class AggregatePusher {
  private static final double MIN_ROWS_PER_GROUP = 4;
  private static final double MIN_ROWS_PER_ARGUMENT_GROUP = 16;

  /** Probing a smaller table, which stays in the CPU cache, is cheaper than a large aggregation. */
  private static final double MIN_OPPOSITE_ROWS = 50_000;

  /** A task holds this many groups in its cache. */
  private static final double MAX_CACHED_GROUPS = 20_000;

  /** A task holds this many groups at all, so their parts need no shuffle to be combined. */
  private static final double MAX_LOCAL_GROUPS = 150_000;

  /** Every task creates nearly all groups, which this many rows for each repay. */
  private static final double MIN_ROWS_PER_UNCACHED_GROUP = 250;

  private static final double MIN_SPECULATIVE_ROWS = 500_000;
  private static final int MAX_SPECULATIVE_JOIN_KEYS = 4;
  private static final int MAX_SPECULATIVE_EXPAND_KEYS = 10;

  /** Inlining nested projections can grow an expression exponentially. */
  private static final int MAX_EXPRESSION_NODES = 200;

  /**
   * What the operators above a relation need from it.
   *
   * @param keys the columns that it must produce besides the intermediates, with their values
   * @param arguments the values of the columns that the measures read
   * @param usefulRowCount the least row count between the relation and the aggregation
   */
  private record Request(
      Map<ColumnReference, Expression> keys,
      Map<ColumnReference, Expression> arguments,
      double usefulRowCount) {
    Request inline(Map<ColumnReference, Expression> values) {
      return new Request(
          substituteAll(keys, values), substituteAll(arguments, values), usefulRowCount);
    }

    Stream<Expression> streamValues() {
      return Stream.concat(keys.values().stream(), arguments.values().stream());
    }
  }

  private final ColumnAllocator allocator;
  private final Estimator estimator;
  private final Aggregate aggregate;

  /** Whether the measures' filters stay above, for example because they read another join input. */
  private final boolean keepsFilters;

  private final SequencedMap<Measure, List<ColumnReference>> intermediates = new LinkedHashMap<>();

  /** New ids, because a projection may give the id of an argument to another value. */
  private final Map<ColumnReference, ColumnReference> argumentCopies = new LinkedHashMap<>();

  private boolean isNullPadded;

  private AggregatePusher(
      ColumnAllocator allocator, Estimator estimator, Aggregate aggregate, boolean keepsFilters) {
    this.allocator = allocator;
    this.estimator = estimator;
    this.aggregate = aggregate;
    this.keepsFilters = keepsFilters;
    for (Measure measure : aggregate.measures().values()) {
      intermediates.computeIfAbsent(
          getLowerMeasure(measure),
          lower -> Lists.map(lower.getIntermediateTypes(), allocator::createColumn));
    }
  }

  static Relation pushAggregates(
      Relation relation, ColumnAllocator allocator, Estimator estimator) {
    Relation rewritten = relation.mapInputs(input -> pushAggregates(input, allocator, estimator));
    if (rewritten instanceof Aggregate aggregate
        && !DistinctCounts.usesFunction(aggregate)
        && aggregate.measures().values().stream()
            .noneMatch(measure -> measure.function().isCollection())) {
      boolean hasFilters =
          aggregate.measures().values().stream().anyMatch(measure -> measure.filter() != null);
      for (boolean keepsFilters : hasFilters ? List.of(false, true) : List.of(false)) {
        if (new AggregatePusher(allocator, estimator, aggregate, keepsFilters).tryPush()
            instanceof Relation pushed) {
          return pushed;
        }
      }
      if (ConditionalMeasures.tryConvertToFilters(aggregate, allocator)
              instanceof Aggregate filtered
          && new AggregatePusher(allocator, estimator, filtered, true).tryPush()
              instanceof Relation pushed) {
        return pushed;
      }
    }
    return rewritten;
  }

  private Measure getLowerMeasure(Measure measure) {
    return (keepsFilters ? measure.withFilter(null) : measure)
        .mapColumns(
            column ->
                argumentCopies.computeIfAbsent(column, _ -> allocator.createColumn(column.type())));
  }

  private @Nullable Relation tryPush() {
    Stream<ColumnReference> filters =
        aggregate.measures().values().stream()
            .filter(_ -> keepsFilters)
            .flatMap(measure -> Stream.ofNullable(measure.filter()));
    Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
    argumentCopies.forEach((argument, copy) -> arguments.put(copy, argument));
    Relation input =
        pushInto(
            aggregate.input(),
            new Request(
                copyColumns(Stream.concat(aggregate.keys().stream(), filters)),
                arguments,
                Double.POSITIVE_INFINITY));
    if (input == null) {
      return null;
    }
    Map<ColumnReference, Expression> additions = new LinkedHashMap<>();
    SequencedMap<ColumnReference, Measure> mergers = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach((output, measure) -> mergers.put(output, createMerger(measure, additions)));
    return new Aggregate(Project.appendColumns(input, additions), aggregate.keys(), mergers);
  }

  private Measure createMerger(Measure measure, Map<ColumnReference, Expression> additions) {
    Measure lower = getLowerMeasure(measure);
    List<ColumnReference> columns = requireNonNull(intermediates.get(lower));
    List<Expression> conditions = new ArrayList<>();
    if (keepsFilters && measure.filter() != null) {
      conditions.add(measure.filter());
    }
    if (isNullPadded) {
      conditions.add(createCall(ScalarFunction.IS_NOT_NULL, columns.getFirst()));
    }
    return lower
        .createMerger(columns)
        .withFilter(
            conditions.isEmpty()
                ? null
                : allocator.assignColumn(createConjunction(conditions), additions));
  }

  /** Returns the request's keys and the intermediates, or null if no preaggregation would pay. */
  private @Nullable Relation pushInto(Relation relation, Request request) {
    return switch (relation) {
      case Project project -> {
        Request inlined = request.inline(project.assignments());
        yield inlined
                .streamValues()
                .allMatch(value -> Expressions.countNodes(value) <= MAX_EXPRESSION_NODES)
            ? pushInto(project.input(), inlined)
            : null;
      }
      case Filter filter when !Estimator.isScanPipeline(filter) ->
          pushBelow(
              filter,
              filter.input(),
              request,
              Infallibility::isInfallible,
              lower ->
                  pushInto(filter.input(), lower) instanceof Relation input
                      ? new Filter(input, filter.conjuncts())
                      : null);
      case Relation.Expand expand -> pushIntoExpand(expand, request);
      case Join join when join.type() != JoinType.FULL_OUTER ->
          JoinInput.listInputs(join).stream()
              .filter(
                  input -> input.isLeft() || join.type() == JoinType.INNER || input.isNullPadded())
              .sorted(
                  Comparator.comparingDouble(input -> -estimator.estimateRows(input.getRelation())))
              .flatMap(input -> Stream.ofNullable(pushIntoJoin(input, request)))
              .findFirst()
              .orElse(null);
      default -> preaggregateKeyArguments(relation, request);
    };
  }

  /** Evaluates string functions in the keys once per group of their arguments, if those are few. */
  private @Nullable Relation preaggregateKeyArguments(Relation source, Request request) {
    if (request.keys.values().stream().noneMatch(AggregatePusher::transformsStrings)) {
      return null;
    }
    Request lower =
        new Request(
            copyColumns(findColumns(request.keys.values().stream()).stream()),
            request.arguments,
            request.usefulRowCount);
    double groupCount = countGroups(source, lower);
    return estimator.estimateRows(source)
                >= Math.max(MIN_SPECULATIVE_ROWS, MIN_ROWS_PER_ARGUMENT_GROUP * groupCount)
            && createPreaggregate(source, lower, choosePartitionKeys(lower, groupCount))
                instanceof Relation groups
        ? Project.create(groups, listIntermediates(), request.keys)
        : null;
  }

  /** Predicates need no such help, because their outcomes are cached per dictionary entry. */
  private static boolean transformsStrings(Expression expression) {
    return expression instanceof Call call
        && !call.type().equals(DataType.BOOLEAN)
        && call.arguments().stream()
            .anyMatch(
                argument ->
                    transformsStrings(argument)
                        || (argument instanceof ColumnReference
                            && argument.type().equals(DataType.VARCHAR)
                            && call.function() != ScalarFunction.COALESCE));
  }

  private static List<ColumnReference> choosePartitionKeys(Request request, double groupCount) {
    return groupCount > MAX_LOCAL_GROUPS ? List.copyOf(request.keys.keySet()) : List.of();
  }

  /**
   * Restates the request for {@code input}, from which {@code rewriteNode} rebuilds {@code node}. A
   * key that {@code input} cannot evaluate is computed above {@code node}, from further keys.
   */
  private @Nullable Relation pushBelow(
      Relation node,
      Relation input,
      Request request,
      Predicate<Expression> canEvaluate,
      Function<Request, @Nullable Relation> rewriteNode) {
    if (!request.arguments.values().stream().allMatch(canEvaluate)) {
      return null;
    }
    Map<ColumnReference, Expression> lowerKeys = new LinkedHashMap<>();
    Map<ColumnReference, Expression> upperKeys = new LinkedHashMap<>();
    request.keys.forEach(
        (key, value) ->
            upperKeys.put(
                key,
                !findColumns(value).isEmpty() && canEvaluate.test(value)
                    ? allocator.assignColumn(value, lowerKeys)
                    : value));
    Set<ColumnReference> read =
        findColumns(Stream.concat(upperKeys.values().stream(), node.streamExpressions()));
    lowerKeys.putAll(copyColumns(input.columns().stream().filter(read::contains)));
    Relation rewritten =
        rewriteNode.apply(
            new Request(
                lowerKeys,
                request.arguments,
                Math.min(request.usefulRowCount, estimator.estimateRows(node))));
    return rewritten == null ? null : Project.create(rewritten, listIntermediates(), upperKeys);
  }

  private @Nullable Relation pushIntoJoin(JoinInput input, Request request) {
    // A padded row has no state, but an ordered FIRST or LAST may have to return its NULL.
    if (input.isNullPadded()
        && aggregate.measures().values().stream()
            .anyMatch(measure -> !measure.orderings().isEmpty())) {
      return null;
    }
    Relation source = input.getRelation();
    List<ColumnReference> sourceColumns = source.columns();
    boolean keepsRows =
        input.isLeft()
            && (input.join().type() == JoinType.PROBE_OUTER
                || input.join().type() == JoinType.MARK);
    return pushBelow(
        input.join(),
        source,
        request,
        value -> keepsRows ? readsOnly(value, sourceColumns) : input.canEvaluate(value),
        lower -> {
          Relation groups =
              pushInto(source, lower) instanceof Relation deeper
                  ? deeper
                  : preaggregateJoinInput(input, request, lower);
          return groups == null
              ? null
              : input.isNullPadded()
                  ? countPaddedRows(input.replaceRelation(groups))
                  : input.replaceRelation(groups);
        });
  }

  /** A row that the join pads with NULLs counts once in COUNT(*), and in no other measure. */
  private Relation countPaddedRows(Join join) {
    isNullPadded = true;
    Map<ColumnReference, Expression> counts = new LinkedHashMap<>();
    intermediates.forEach(
        (measure, columns) -> {
          if (measure.streamColumns().findAny().isEmpty()) {
            counts.put(
                columns.getFirst(),
                createCall(ScalarFunction.COALESCE, columns.getFirst(), createLong(1)));
          }
        });
    return Project.appendColumns(join, counts);
  }

  private @Nullable Relation preaggregateJoinInput(
      JoinInput input, Request upper, Request request) {
    Relation source = input.getRelation();
    Relation opposite = input.getOpposite().getRelation();
    double rowCount = estimator.estimateRows(source);
    double groupCount = countGroups(source, request);
    Set<ColumnReference> read =
        findColumns(Stream.concat(upper.streamValues(), input.join().streamExpressions()));
    double sourceBytes =
        estimator.estimateBytes(source, Lists.filter(source.columns(), read::contains));
    double oppositeBytes =
        estimator.estimateBytes(opposite, Lists.filter(opposite.columns(), read::contains));
    boolean isShuffled =
        input.isNullPadded()
            || !estimator.getBroadcastPolicy().shouldBroadcast(oppositeBytes, sourceBytes);
    boolean isExpanding = estimator.estimateRows(input.join()) >= MIN_ROWS_PER_GROUP * rowCount;
    if (Math.min(rowCount, request.usefulRowCount) < MIN_ROWS_PER_GROUP * groupCount) {
      return (isShuffled || isExpanding)
              && request.usefulRowCount > KeyFilterPolicy.MAX_MATCHED_FRACTION * rowCount
              && request.keys.size() <= MAX_SPECULATIVE_JOIN_KEYS
              && mayRepeatKeys(source, request)
          ? createPreaggregate(source, request, List.of())
          : null;
    }
    boolean isCostlyPerRow =
        estimator.estimateRows(opposite) >= MIN_OPPOSITE_ROWS
            && (isShuffled
                || groupCount <= MAX_LOCAL_GROUPS
                || estimator.estimateRows(aggregate) > MAX_CACHED_GROUPS);
    boolean isCheapToGroup =
        groupCount <= MAX_CACHED_GROUPS
            || (groupCount <= MAX_LOCAL_GROUPS
                && Math.min(rowCount, request.usefulRowCount)
                    >= MIN_ROWS_PER_UNCACHED_GROUP * groupCount);
    if (!isCostlyPerRow && !isExpanding && (!isCheapToGroup || rowCount < MIN_SPECULATIVE_ROWS)) {
      return null;
    }
    List<ColumnReference> joinKeys = input.listKeyColumns();
    boolean shufflesGroups =
        isShuffled
            || (groupCount > MAX_LOCAL_GROUPS
                && !estimator
                    .getBroadcastPolicy()
                    .shouldBroadcast(oppositeBytes, sourceBytes * groupCount / rowCount));
    return createPreaggregate(
        source,
        request,
        shufflesGroups && !joinKeys.isEmpty()
            ? joinKeys
            : choosePartitionKeys(request, groupCount));
  }

  /**
   * Statistics do not show that keys depend on each other or are clustered, as the sessions of a
   * log are. A preaggregation that finds few duplicates soon lets the rows pass.
   */
  private boolean mayRepeatKeys(Relation source, Request request) {
    double rowCount = estimator.estimateRows(source);
    return rowCount >= MIN_SPECULATIVE_ROWS
        && request.keys.values().stream()
            .allMatch(
                key ->
                    rowCount
                        >= MIN_ROWS_PER_GROUP
                            * estimator.estimateDistinctCount(source, List.of(key)));
  }

  private @Nullable Relation pushIntoExpand(Relation.Expand expand, Request request) {
    Map<ColumnReference, Expression> commonValues = new HashMap<>();
    for (int index = 0; index < expand.columns().size(); index++) {
      int column = index;
      if (expand.projections().stream().map(projection -> projection.get(column)).distinct().count()
          == 1) {
        commonValues.put(expand.columns().get(index), expand.projections().getFirst().get(index));
      }
    }
    if (!request.arguments.values().stream()
        .allMatch(value -> readsOnly(value, commonValues.keySet()))) {
      return null;
    }
    if (expand.projections().size() == 1) {
      return pushInto(expand.input(), request.inline(commonValues));
    }
    List<ColumnReference> outputs = List.copyOf(findColumns(request.keys.values().stream()));
    List<Integer> indexes = Lists.map(outputs, expand.columns()::indexOf);
    List<List<Expression>> projections =
        Lists.map(expand.projections(), projection -> Lists.map(indexes, projection::get));
    Request lower =
        new Request(
            copyColumns(findColumns(projections.stream().flatMap(List::stream)).stream()),
            substituteAll(request.arguments, commonValues),
            request.usefulRowCount);
    Relation groups =
        pushInto(expand.input(), lower) instanceof Relation deeper
            ? deeper
            : preaggregateExpandInput(expand, lower);
    return groups == null
        ? null
        : Project.create(
            new Relation.Expand(
                groups,
                Lists.concat(outputs, listIntermediates()),
                Lists.map(
                    projections, projection -> Lists.concat(projection, listIntermediates()))),
            listIntermediates(),
            request.keys);
  }

  private @Nullable Relation preaggregateExpandInput(Relation.Expand expand, Request request) {
    Relation source = expand.input();
    double rowCount = estimator.estimateRows(source);
    double groupCount = countGroups(source, request);
    if (rowCount >= MIN_ROWS_PER_GROUP * groupCount) {
      return createPreaggregate(source, request, choosePartitionKeys(request, groupCount));
    }
    return !(source instanceof Aggregate)
            && request.keys.size() <= MAX_SPECULATIVE_EXPAND_KEYS
            && (mayRepeatKeys(source, request)
                || (intermediates.isEmpty() && expand.projections().size() > 2))
        ? createPreaggregate(source, request, List.of())
        : null;
  }

  private double countGroups(Relation source, Request request) {
    return estimator.estimateDistinctCount(source, List.copyOf(request.keys.values()));
  }

  private @Nullable Relation createPreaggregate(
      Relation source, Request request, List<ColumnReference> partitionKeys) {
    // An expression above could distinguish floating-point values of one group, such as -0.0 and
    // 0.0.
    if (request.keys.isEmpty()
        || request.keys.keySet().stream()
            .anyMatch(key -> key.type().isFloatingPoint() || key.type().isNested())) {
      return null;
    }
    Map<ColumnReference, Expression> values = new LinkedHashMap<>(request.keys);
    values.putAll(request.arguments);
    return new Preaggregate(
        Project.create(source, List.of(), values),
        List.copyOf(request.keys.keySet()),
        intermediates,
        partitionKeys);
  }

  private List<ColumnReference> listIntermediates() {
    return intermediates.values().stream().flatMap(List::stream).toList();
  }

  private static Map<ColumnReference, Expression> copyColumns(Stream<ColumnReference> columns) {
    Map<ColumnReference, Expression> copies = new LinkedHashMap<>();
    columns.forEach(column -> copies.put(column, column));
    return copies;
  }

  private static Map<ColumnReference, Expression> substituteAll(
      Map<ColumnReference, Expression> assignments, Map<ColumnReference, Expression> values) {
    Map<ColumnReference, Expression> substituted = new LinkedHashMap<>(assignments);
    substituted.replaceAll((_, value) -> substitute(value, values));
    return substituted;
  }
}
