package io.willow.sql.logical;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.file.RangeTable;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Derives the order in which Spark passes a relation's rows to {@code collect_list}, {@code first}
 * and the like: that of a sort, a window, an explode or an inline table. Rows here have no physical
 * order, so the order is expressed by sort keys, which depend only on the data.
 */
public final class RowOrders {
  /**
   * A relation with the columns that {@code keys} need.
   *
   * @param isTotal whether no two rows have equal keys
   */
  public record Ordered(Relation relation, List<SortKey> keys, boolean isTotal) {}

  /** The value of the unused column that {@link #markRepartitioned} adds. */
  private static final Literal REPARTITION_MARKER = new Literal("$repartitioned", DataType.VARCHAR);

  private final ColumnAllocator allocator;
  private final List<ColumnReference> groupKeys;

  /** Only the order among rows with equal {@code groupKeys} matters. */
  public RowOrders(ColumnAllocator allocator, List<ColumnReference> groupKeys) {
    this.allocator = allocator;
    this.groupKeys = groupKeys;
  }

  /** Records an ORDER BY without a limit, until {@link #applyOrders}. */
  public static Relation markSorted(
      Relation relation, List<SortKey> keys, ColumnAllocator allocator) {
    return keys.isEmpty()
        ? relation
        : Relation.Limit.create(relation, keys, Relation.Limit.UNLIMITED, 0, allocator);
  }

  /**
   * Records for {@link #hasRequestedOrder} that the query has chosen Spark's partitions. The
   * optimizer prunes the mark like any unused column, so it costs nothing.
   */
  public static Relation markRepartitioned(Relation relation, ColumnAllocator allocator) {
    return Project.appendColumns(
        relation, Map.of(allocator.createColumn(DataType.VARCHAR), REPARTITION_MARKER));
  }

  /** Returns whether all rows derive from literals, so that Spark reads them in a fixed order. */
  public static boolean readsOnlyLiterals(Relation relation) {
    return relation instanceof Relation.Scan scan
        ? RowOrigin.LITERALS.matchesScan(scan)
        : relation.inputs().stream().allMatch(RowOrders::readsOnlyLiterals);
  }

  /** Returns false only if {@link #deriveOrder} finds no keys. */
  public static boolean mayHaveOrder(Relation relation) {
    return switch (relation) {
      case Aggregate _ -> false;
      case Relation.Scan scan
          when StoredResult.isStoredName(scan.name()) || !CachedOrder.listKeys(scan).isEmpty() ->
          true;
      case Relation.Scan _, Relation.Union _ ->
          readsOnlyLiteralsAndRanges(relation)
              || (relation instanceof Relation.Union
                  && relation.inputs().stream().allMatch(RowOrders::isSingleRow));
      case Project _, Filter _, Join _ ->
          relation.inputs().stream().anyMatch(RowOrders::mayHaveOrder);
      default -> true;
    };
  }

  /** Returns whether a sort or a repartitioning by the query arranges the rows in Spark. */
  public static boolean hasRequestedOrder(Relation relation, SharedDefinitions definitions) {
    return switch (relation) {
      case Relation.Limit limit when !limit.keys().isEmpty() -> true;
      case Project project when project.assignments().containsValue(REPARTITION_MARKER) -> true;
      case Relation.Scan scan -> definitions.hasRequestedOrder(scan);
      case Aggregate _ -> false;
      default ->
          relation.inputs().stream().anyMatch(input -> hasRequestedOrder(input, definitions));
    };
  }

  public static boolean readsOnlyLiteralsAndRanges(Relation relation) {
    return relation instanceof Relation.Scan scan
        ? RangeTable.parseName(scan.name()).isPresent() || RowOrigin.RANGES.matchesScan(scan)
        : relation.inputs().stream().allMatch(RowOrders::readsOnlyLiteralsAndRanges);
  }

  /**
   * Spark does not sort an input of a join. Over a table its order is then unspecified, so there
   * the sort stays as the most useful one.
   */
  public static Relation removeSorts(Relation relation) {
    if (isSortMarker(relation) && readsOnlyLiteralsAndRanges(relation)) {
      return removeSorts(relation.inputs().getFirst());
    }
    return relation instanceof Project || relation instanceof Filter
        ? relation.mapInputs(RowOrders::removeSorts)
        : relation;
  }

  /**
   * Recognizes the decorrelated form of {@code LATERAL (SELECT f(column))}. Spark turns its join
   * into a projection, which keeps the sort of the other input.
   */
  public static boolean isLateralProjection(Relation relation) {
    return relation instanceof Project project
        ? isLateralProjection(project.input())
        : relation instanceof Join join
            && isSingleRow(join.left())
            && join.right() instanceof Aggregate domain
            && domain.measures().isEmpty();
  }

  static boolean isSortMarker(Relation relation) {
    return relation instanceof Relation.Limit limit
        && limit.limit() == Relation.Limit.UNLIMITED
        && limit.offset() == 0;
  }

  /** Gives windows without an order of their own that of their input, and removes the markers. */
  public static Relation applyOrders(Relation relation, ColumnAllocator allocator) {
    if (isSortMarker(relation)) {
      return applyOrders(relation.inputs().getFirst(), allocator);
    }
    return applyInputOrder(relation, allocator).mapInputs(input -> applyOrders(input, allocator));
  }

  static Relation applyInputOrder(Relation relation, ColumnAllocator allocator) {
    return relation instanceof Window window && followsInputOrder(window)
        ? orderWindow(window, allocator)
        : relation;
  }

  static boolean followsInputOrder(Window window) {
    WindowCall call = window.call();
    boolean dependsOnOrder =
        !(call.aggregate() instanceof AggregateCall aggregate)
            || !call.frame().equals(WindowCall.WHOLE_PARTITION)
            || followsInputOrder(Measure.fromCall(aggregate, window.operands()));
    return dependsOnOrder
        && !call.usesPeers()
        && window.orderKeys().stream()
            .allMatch(
                key ->
                    window.partitionKeys().contains(key.column())
                        || Expressions.inlineConstant(window.input(), key.column())
                            instanceof Literal)
        && !window.partitionKeys().containsAll(SourceColumns.listColumns(window.input()));
  }

  private static Relation orderWindow(Window window, ColumnAllocator allocator) {
    Ordered input =
        new RowOrders(allocator, window.partitionKeys())
            .deriveOrder(window.input(), Set.copyOf(window.input().columns()));
    List<SortKey> keys =
        Lists.filter(input.keys, key -> !window.partitionKeys().contains(key.column()));
    return keys.isEmpty()
        ? window
        : new Window(
            input.relation,
            window.partitionKeys(),
            keys,
            window.call(),
            window.operands(),
            window.output());
  }

  /** Gives each order-dependent measure without an ORDER BY the order of the input. */
  public static Aggregate orderMeasures(Aggregate aggregate, ColumnAllocator allocator) {
    List<Measure> unordered =
        Lists.filter(aggregate.measures().values(), RowOrders::followsInputOrder);
    if (unordered.isEmpty()) {
      return aggregate;
    }
    Ordered input =
        new RowOrders(allocator, aggregate.keys())
            .deriveOrder(
                aggregate.input(),
                findColumns(unordered.stream().map(measure -> measure.arguments().getFirst())));
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
    measures.replaceAll(
        (_, measure) -> followsInputOrder(measure) ? measure.withOrder(input.keys) : measure);
    return new Aggregate(input.relation, aggregate.keys(), measures);
  }

  private static boolean followsInputOrder(Measure measure) {
    return !measure.distinct()
        && measure.orderings().isEmpty()
        && switch (measure.function()) {
          case FIRST, LAST, COLLECT_LIST, STRING_AGG -> true;
          default -> false;
        };
  }

  /** Returns no keys if the order is unknown. Rows that agree in {@code values} may tie. */
  public Ordered deriveOrder(Relation relation, Set<ColumnReference> values) {
    Ordered ordered =
        switch (relation) {
          case Relation.Values table -> numberRows(table);
          case Relation.Scan scan when RangeTable.parseName(scan.name()).isPresent() ->
              new Ordered(scan, List.of(SortKey.createAscending(scan.columns().getFirst())), true);
          case Relation.Scan scan -> {
            allocator.getSharedDefinitions().requireOrder(scan);
            yield new Ordered(scan, CachedOrder.listKeys(scan), false);
          }
          case Relation.Union union when union.inputs().stream().allMatch(RowOrders::isSingleRow) ->
              numberBranches(union);
          case Relation.Union union when readsOnlyLiteralsAndRanges(union) -> orderBranches(union);
          case Relation.Limit limit when !isSortMarker(limit) ->
              new Ordered(limit, limit.keys(), false);
          case Relation.Limit sort -> prependKeys(sort, sort.keys(), values);
          case Filter filter -> prependKeys(filter, List.of(), values);
          case Window window ->
              prependKeys(
                  window,
                  listWindowKeys(window),
                  Set.copyOf(Lists.concat(values, window.operands())));
          case Project project -> projectKeys(project, values);
          case Relation.Explode explode -> orderElements(explode, values);
          case Relation.Expand expand -> orderProjections(expand);
          case Join join when join.type() != JoinType.FULL_OUTER -> orderPairs(join, values);
          default -> new Ordered(relation, List.of(), false);
        };
    return new Ordered(
        ordered.relation, SortKey.removeRedundantKeys(ordered.keys), ordered.isTotal);
  }

  /**
   * A key that {@code project} drops gets a new id, since another join input may have the old one.
   */
  private Ordered projectKeys(Project project, Set<ColumnReference> values) {
    Ordered input = deriveOrder(project.input(), project.findInputColumns(values));
    SequencedMap<ColumnReference, Expression> assignments =
        new LinkedHashMap<>(project.assignments());
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : input.keys) {
      boolean isDropped =
          !assignments.containsKey(key.column())
              && project.input().columns().contains(key.column());
      ColumnReference column = isDropped ? allocator.createCopy(key.column()) : key.column();
      assignments.putIfAbsent(column, key.column());
      keys.add(new SortKey(column, key.descending(), key.nullsFirst()));
    }
    return new Ordered(new Project(input.relation, assignments), keys, input.isTotal);
  }

  private Ordered prependKeys(
      Relation.Unary node, List<SortKey> keys, Set<ColumnReference> values) {
    Ordered input = deriveOrder(node.input(), values);
    return new Ordered(
        node.mapInputs(_ -> input.relation), Lists.concat(keys, input.keys), input.isTotal);
  }

  /** A row number also tells how the window broke ties. */
  private static List<SortKey> listWindowKeys(Window window) {
    if (window.orderKeys().isEmpty()) {
      return List.of();
    }
    return window.call().function() == WindowCall.Function.ROW_NUMBER
        ? Lists.concat(window.listSortKeys(), List.of(SortKey.createAscending(window.output())))
        : window.listSortKeys();
  }

  /** Spark streams one input of a join with a small table, which keeps that input's order. */
  private Ordered orderPairs(Join join, Set<ColumnReference> values) {
    Ordered left = deriveOrder(join.left(), values);
    Ordered right =
        join.type() == JoinType.INNER || join.type() == JoinType.PROBE_OUTER
            ? deriveOrder(join.right(), values)
            : new Ordered(join.right(), List.of(), false);
    // An inline table is the small one.
    List<SortKey> keys =
        isInline(join.left()) && !isInline(join.right())
            ? Lists.concat(right.keys, left.keys)
            : Lists.concat(left.keys, right.keys);
    return new Ordered(
        new Join(join.type(), left.relation, right.relation, join.conjuncts(), join.mark()),
        keys,
        false);
  }

  public static RowOrigin findOrigin(Relation relation) {
    if (readsOnlyLiterals(relation)) {
      return isInline(relation) ? RowOrigin.INLINE_TABLE : RowOrigin.LITERALS;
    }
    return readsOnlyLiteralsAndRanges(relation) ? RowOrigin.RANGES : RowOrigin.TABLES;
  }

  private static boolean isInline(Relation relation) {
    return relation instanceof Relation.Values
        || (relation instanceof Relation.Scan scan && RowOrigin.INLINE_TABLE.matchesScan(scan))
        || ((relation instanceof Project || relation instanceof Relation.Union)
            && relation.inputs().stream().allMatch(RowOrders::isInline));
  }

  private static boolean isSingleRow(Relation relation) {
    return relation instanceof Project project
        ? isSingleRow(project.input())
        : relation.equals(Relation.Values.SINGLE_ROW);
  }

  private Ordered numberRows(Relation.Values table) {
    if (table.rows().size() <= 1) {
      return new Ordered(table, List.of(), true);
    }
    ColumnReference number = allocator.createColumn(DataType.INTEGER);
    List<List<Literal>> rows =
        IntStream.range(0, table.rows().size())
            .mapToObj(index -> Lists.concat(table.rows().get(index), List.of(createInteger(index))))
            .toList();
    return new Ordered(
        new Relation.Values(Lists.concat(table.columns(), List.of(number)), rows),
        List.of(SortKey.createAscending(number)),
        true);
  }

  private Ordered numberBranches(Relation.Union union) {
    ColumnReference number = allocator.createColumn(DataType.INTEGER);
    List<Relation> branches =
        IntStream.range(0, union.inputs().size())
            .mapToObj(
                index ->
                    Project.appendColumns(
                        union.inputs().get(index), Map.of(number, createInteger(index))))
            .toList();
    return new Ordered(
        new Relation.Union(branches, Lists.concat(union.columns(), List.of(number))),
        List.of(SortKey.createAscending(number)),
        true);
  }

  /** Orders by branch, then by each branch's own order. */
  private Ordered orderBranches(Relation.Union union) {
    ColumnReference position = allocator.createColumn(DataType.BIGINT);
    List<ColumnReference> columns = Lists.concat(union.columns(), List.of(position));
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.inputs()) {
      Ordered input = deriveOrder(branch, Set.copyOf(union.columns()));
      branches.add(
          Project.create(
              Window.createRowNumber(input.relation, List.of(), input.keys, position),
              columns,
              Map.of()));
    }
    Ordered numbered = numberBranches(new Relation.Union(branches, columns));
    return new Ordered(
        numbered.relation,
        Lists.concat(numbered.keys, List.of(SortKey.createAscending(position))),
        true);
  }

  /** The elements of one input row stay together, so the input needs a total order. */
  private Ordered orderElements(Relation.Explode explode, Set<ColumnReference> values) {
    if (Collections.disjoint(explode.outputs(), values)) {
      Ordered repeated = prependKeys(explode, List.of(), values);
      return new Ordered(repeated.relation, repeated.keys, false);
    }
    Ordered partial =
        deriveOrder(
            explode.input(), Set.copyOf(Lists.concat(values, List.of(explode.collection()))));
    Ordered input = partial.isTotal ? partial : numberTies(partial, explode.collection());
    return new Ordered(
        explode.mapInputs(_ -> input.relation),
        Lists.concat(input.keys, List.of(SortKey.createAscending(explode.outputs().getFirst()))),
        true);
  }

  /** UNPIVOT gives the values of one input row together, in the order of its list. */
  private Ordered orderProjections(Relation.Expand expand) {
    List<ColumnReference> inputColumns = expand.input().columns();
    if (inputColumns.isEmpty()) {
      return new Ordered(expand, List.of(), false);
    }
    Ordered partial = deriveOrder(expand.input(), findColumns(expand.streamExpressions()));
    // A computed column that no reader uses may fail.
    allocator.getSharedDefinitions().requireSourceColumns(expand.input());
    List<ColumnReference> sources = SourceColumns.listColumns(expand.input());
    Ordered input =
        partial.isTotal
            ? partial
            : numberTies(partial, (sources.isEmpty() ? inputColumns : sources).getLast());
    List<ColumnReference> addedKeys =
        Lists.filter(
            Lists.map(SortKey.removeRedundantKeys(input.keys), SortKey::column),
            key -> !expand.columns().contains(key));
    List<List<Expression>> projections = new ArrayList<>();
    for (List<Expression> original : expand.projections()) {
      List<Expression> projection = new ArrayList<>(original);
      projection.addAll(addedKeys);
      projection.add(createInteger(projections.size()));
      projections.add(projection);
    }
    ColumnReference number = allocator.createColumn(DataType.INTEGER);
    return new Ordered(
        new Relation.Expand(
            input.relation,
            Lists.concat(expand.columns(), Lists.concat(addedKeys, List.of(number))),
            projections),
        Lists.concat(input.keys, List.of(SortKey.createAscending(number))),
        true);
  }

  /** Numbers the rows within partitions, by the group keys if possible, which saves a shuffle. */
  private Ordered numberTies(Ordered input, ColumnReference hashedColumn) {
    List<ColumnReference> partitionKeys =
        Lists.filter(groupKeys, input.relation.columns()::contains);
    Map<ColumnReference, Expression> hashes = new LinkedHashMap<>();
    if (partitionKeys.isEmpty()) {
      partitionKeys =
          input.keys.isEmpty()
              ? List.of(
                  allocator.assignColumn(createCall(ScalarFunction.XXHASH64, hashedColumn), hashes))
              : Lists.map(input.keys, SortKey::column);
    }
    ColumnReference number = allocator.createColumn(DataType.BIGINT);
    return new Ordered(
        Window.createRowNumber(
            Project.appendColumns(input.relation, hashes), partitionKeys, List.of(), number),
        Lists.concat(
            input.keys,
            Lists.map(Lists.concat(partitionKeys, List.of(number)), SortKey::createAscending)),
        true);
  }
}
