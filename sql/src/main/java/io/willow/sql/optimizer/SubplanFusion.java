package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one subplan from which the rows of several members can be selected. The members have the
 * same scans, joins, unions and grouping keys, but their own filters, projections and measures.
 *
 * <p>No expression that can fail is evaluated on a row that its member would not have had.
 */
final class SubplanFusion {
  /** Inlining nested projections can grow an expression exponentially. */
  private static final int MAX_EXPRESSION_NODES = 500;

  /** A disjunction that keeps more rows costs more than it saves. */
  private static final double MAX_FILTERED_FRACTION = 0.6;

  private static final double MIN_UNFILTERED_ROWS = 500_000;

  /** A node of one member, and those of its columns that are read. */
  record Source(Relation relation, Set<ColumnReference> required) {}

  /** One member's rows are those that satisfy {@code conditions}, with these column values. */
  record View(List<Expression> conditions, Map<ColumnReference, Expression> values) {
    Expression mapExpression(Expression expression) {
      return substitute(expression, values);
    }

    ColumnReference mapColumn(ColumnReference column) {
      return (ColumnReference) mapExpression(column);
    }
  }

  /** {@code isExact} if every row of {@code relation} belongs to one of {@code views}. */
  record Fused(Relation relation, List<View> views, boolean isExact) {
    boolean hasConditions() {
      return views.stream().anyMatch(view -> !view.conditions.isEmpty());
    }
  }

  private final ColumnAllocator allocator;
  private final Estimator estimator;

  /** The fused scans with their filters, and how many columns each reads. */
  private final List<Map.Entry<Relation, Integer>> scans = new ArrayList<>();

  SubplanFusion(ColumnAllocator allocator, Estimator estimator) {
    this.allocator = allocator;
    this.estimator = estimator;
  }

  /** Returns how many values the scans of the fused subplan read. */
  double estimateScannedValues() {
    return scans.stream()
        .mapToDouble(scan -> estimator.estimateScannedRows(scan.getKey()) * scan.getValue())
        .sum();
  }

  /**
   * Returns a fusion in which every value is a column, or null if there is none. Below their
   * filters and projections, all {@code sources} must have the same tree of operators.
   */
  @Nullable Fused tryFuse(List<Source> sources) {
    List<Source> bases = Lists.map(sources, SubplanFusion::findBase);
    Fused base =
        switch (bases.getFirst().relation) {
          case Relation.Scan scan -> fuseScans(scan, bases);
          case Join join -> tryFuseJoins(join.type(), bases);
          case Aggregate _ -> tryFuseAggregates(bases);
          case Relation.Union union -> tryFuseUnions(union.inputs().size(), bases);
          default -> null;
        };
    if (base == null) {
      return null;
    }
    List<View> views = new ArrayList<>();
    for (int member = 0; member < sources.size(); member++) {
      if (!(tryInline(sources.get(member), base.views.get(member)) instanceof View view)) {
        return null;
      }
      views.add(view);
    }
    if (!(tryApplyConditions(base, views) instanceof Fused filtered)) {
      return null;
    }
    if (base.relation instanceof Relation.Scan) {
      long columnCount =
          base.views.stream().flatMap(view -> view.values.values().stream()).distinct().count();
      scans.add(Map.entry(filtered.relation, (int) Math.max(1, columnCount)));
    }
    return computeValues(filtered);
  }

  private static Source findBase(Source source) {
    if (source.relation instanceof Aggregate aggregate) {
      // A measure that the member does not read could fail on its rows.
      return new Source(aggregate.retainMeasures(source.required::contains), source.required);
    }
    return source.relation instanceof Filter || source.relation instanceof Project
        ? findBase(getInput(source, 0))
        : source;
  }

  private static Source getInput(Source source, int index) {
    Relation input = source.relation.inputs().get(index);
    Set<ColumnReference> required = source.relation.findInputColumns(source.required);
    required.retainAll(new HashSet<>(input.columns()));
    return new Source(input, required);
  }

  private @Nullable Fused tryFuseInputs(List<Source> sources, int index) {
    return tryFuse(Lists.map(sources, source -> getInput(source, index)));
  }

  /** Applies the filters and projections at the top of {@code source} to the view of its base. */
  private static @Nullable View tryInline(Source source, View base) {
    if (!(source.relation instanceof Filter || source.relation instanceof Project)) {
      return base;
    }
    if (!(tryInline(getInput(source, 0), base) instanceof View input)) {
      return null;
    }
    Map<ColumnReference, Expression> definitions =
        source.relation instanceof Project project ? project.assignments() : Map.of();
    Map<ColumnReference, Expression> values = new LinkedHashMap<>();
    for (ColumnReference column :
        Lists.filter(source.relation.columns(), source.required::contains)) {
      values.put(column, input.mapExpression(definitions.getOrDefault(column, column)));
    }
    List<Expression> added =
        source.relation instanceof Filter filter
            ? Lists.map(filter.conjuncts(), input::mapExpression)
            : List.of();
    return values.values().stream()
            .allMatch(value -> Expressions.countNodes(value) <= MAX_EXPRESSION_NODES)
        ? new View(Lists.union(input.conditions, added), values)
        : null;
  }

  /** Drops the rows that belong to none of {@code views}, unless they are few and harmless. */
  private @Nullable Fused tryApplyConditions(Fused base, List<View> views) {
    List<Expression> common =
        Lists.filter(
            views.getFirst().conditions,
            condition -> views.stream().allMatch(view -> view.conditions.contains(condition)));
    List<View> remainders =
        Lists.map(
            views,
            view ->
                new View(
                    Lists.filter(view.conditions, condition -> !common.contains(condition)),
                    view.values));
    boolean differ = remainders.stream().anyMatch(view -> !view.conditions.isEmpty());
    if (differ
        && !views.stream()
            .flatMap(view -> view.conditions.stream())
            .allMatch(Infallibility::isInfallible)) {
      return null;
    }
    boolean needsDisjunction =
        remainders.stream().noneMatch(view -> view.conditions.isEmpty())
            && !(base.isExact
                && Lists.map(remainders, View::conditions)
                    .equals(Lists.map(base.views, View::conditions)));
    Relation shared = Filter.create(base.relation, common);
    if (!needsDisjunction) {
      return new Fused(shared, remainders, true);
    }
    Expression disjunction =
        new Call(
            ScalarFunction.OR,
            remainders.stream().map(view -> createConjunction(view.conditions)).distinct().toList(),
            DataType.BOOLEAN);
    Relation exact = Filter.create(base.relation, Lists.concat(common, List.of(disjunction)));
    return estimator.estimateRows(shared) >= MIN_UNFILTERED_ROWS
            && estimator.estimateRows(exact)
                > MAX_FILTERED_FRACTION * estimator.estimateRows(shared)
            && estimator.estimateScannedRows(exact) >= estimator.estimateScannedRows(shared)
        ? new Fused(shared, remainders, false)
        : new Fused(exact, remainders, true);
  }

  /** Makes a column of each value. */
  private Fused computeValues(Fused fused) {
    Map<Expression, ColumnReference> columns = new LinkedHashMap<>();
    List<View> views = new ArrayList<>();
    for (View view : fused.views) {
      Map<ColumnReference, Expression> values = new LinkedHashMap<>(view.values);
      values.replaceAll(
          (_, value) -> {
            // If each row has a member, a value that all of them compute needs no guard.
            boolean isSafe =
                view.conditions.isEmpty()
                    || Infallibility.isInfallible(value)
                    || (fused.isExact
                        && fused.views.stream()
                            .allMatch(other -> other.values.containsValue(value)));
            return assignColumn(
                isSafe
                    ? value
                    : new Call(
                        ScalarFunction.CASE,
                        List.of(createConjunction(view.conditions), value),
                        value.type()),
                columns);
          });
      views.add(new View(view.conditions, values));
    }
    return new Fused(
        Project.appendColumns(fused.relation, invertMap(columns)), views, fused.isExact);
  }

  private ColumnReference assignColumn(Expression value, Map<Expression, ColumnReference> columns) {
    return value instanceof ColumnReference column
        ? column
        : columns.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
  }

  private static <T> SequencedMap<ColumnReference, T> invertMap(Map<T, ColumnReference> columns) {
    SequencedMap<ColumnReference, T> inverted = new LinkedHashMap<>();
    columns.forEach((value, column) -> inverted.put(column, value));
    return inverted;
  }

  private static <T> List<T> mapMembers(List<Source> sources, IntFunction<T> mapper) {
    return IntStream.range(0, sources.size()).mapToObj(mapper).toList();
  }

  /**
   * The read columns get new ids. Decorrelation puts one scan below both inputs of a join, and only
   * projections, which the fusion inlines, tell them apart.
   */
  private Fused fuseScans(Relation.Scan scan, List<Source> sources) {
    Map<Integer, ColumnReference> readColumns = new HashMap<>();
    List<View> views = new ArrayList<>();
    for (Source source : sources) {
      Map<ColumnReference, Expression> values = new LinkedHashMap<>();
      List<ColumnReference> columns = source.relation.columns();
      for (int index = 0; index < columns.size(); index++) {
        ColumnReference column = columns.get(index);
        if (source.required.contains(column)) {
          values.put(
              column,
              readColumns.computeIfAbsent(index, _ -> allocator.createColumn(column.type())));
        }
      }
      views.add(new View(List.of(), values));
    }
    List<ColumnReference> columns = new ArrayList<>(scan.columns());
    readColumns.forEach(columns::set);
    return new Fused(new Relation.Scan(scan.name(), scan.table(), columns), views, true);
  }

  private @Nullable Fused tryFuseJoins(JoinType type, List<Source> sources) {
    if (type == JoinType.MARK
        || type == JoinType.FULL_OUTER
        || !(tryFuseInputs(sources, 0) instanceof Fused left)
        || !(tryFuseInputs(sources, 1) instanceof Fused right)
        || (type != JoinType.INNER && right.hasConditions())) {
      return null;
    }
    List<View> views =
        mapMembers(
            sources,
            member -> {
              Map<ColumnReference, Expression> values =
                  new LinkedHashMap<>(left.views.get(member).values);
              values.putAll(right.views.get(member).values);
              return new View(
                  Lists.concat(
                      left.views.get(member).conditions, right.views.get(member).conditions),
                  values);
            });
    List<List<Expression>> conjuncts =
        mapMembers(
            sources,
            member ->
                sources
                    .get(member)
                    .relation
                    .streamExpressions()
                    .map(views.get(member)::mapExpression)
                    .toList());
    Join first = (Join) sources.getFirst().relation;
    boolean isExact =
        left.isExact && right.isExact && (!left.hasConditions() || !right.hasConditions());
    if (conjuncts.stream().map(Set::copyOf).distinct().count() > 1
        || (!isExact && !conjuncts.getFirst().stream().allMatch(Infallibility::isInfallible))
        || (right.hasConditions() && mayPruneByKeys(new JoinInput(first, true)))
        || (left.hasConditions() && mayPruneByKeys(new JoinInput(first, false)))) {
      return null;
    }
    Join join = new Join(type, left.relation, right.relation, conjuncts.getFirst());
    return new Fused(join, retainRequired(sources, views), isExact);
  }

  private static List<View> retainRequired(List<Source> sources, List<View> views) {
    return mapMembers(
        sources,
        member -> {
          Map<ColumnReference, Expression> values = new LinkedHashMap<>(views.get(member).values);
          values.keySet().retainAll(sources.get(member).required);
          return new View(views.get(member).conditions, values);
        });
  }

  /** The key range of all members could include many row groups that none of them would read. */
  private boolean mayPruneByKeys(JoinInput input) {
    return input.discardsUnmatchedRows()
        && estimator.estimateScannedRows(input.getRelation())
            > estimator.estimateScannedRows(input.getOpposite().getRelation())
        && input.listKeyColumns().stream()
            .anyMatch(key -> estimator.isClusteredBy(input.getRelation(), key));
  }

  private @Nullable Fused tryFuseAggregates(List<Source> sources) {
    List<Aggregate> aggregates = Lists.map(sources, source -> (Aggregate) source.relation);
    if (!(tryFuseInputs(sources, 0) instanceof Fused input)) {
      return null;
    }
    List<List<ColumnReference>> keyLists =
        mapMembers(
            sources,
            member -> Lists.map(aggregates.get(member).keys(), input.views.get(member)::mapColumn));
    if (keyLists.stream().map(Set::copyOf).distinct().count() > 1) {
      return null;
    }
    List<ColumnReference> keys = keyLists.getFirst().stream().distinct().toList();
    // A condition can distinguish floating-point values of one group, such as -0.0 and 0.0.
    List<ColumnReference> exactKeys =
        Lists.filter(keys, key -> !key.type().containsType(DataType::isFloatingPoint));
    List<List<Measure>> measureLists =
        mapMembers(
            sources,
            member ->
                Lists.map(
                    aggregates.get(member).measures().values(),
                    measure -> measure.mapColumns(input.views.get(member)::mapColumn)));
    Map<Expression, ColumnReference> filters = new LinkedHashMap<>();
    Map<Measure, ColumnReference> outputs = new LinkedHashMap<>();
    List<View> views = new ArrayList<>();
    for (int member = 0; member < sources.size(); member++) {
      List<Expression> conditions = input.views.get(member).conditions;
      boolean selectsGroups =
          conditions.stream()
              .allMatch(condition -> !keys.isEmpty() && readsOnly(condition, exactKeys));
      List<ColumnReference> values = new ArrayList<>(keyLists.get(member));
      for (Measure measure : measureLists.get(member)) {
        // A measure that only some members have could overflow in the groups of the others.
        boolean isCommon =
            input.isExact && measureLists.stream().allMatch(others -> others.contains(measure));
        values.add(
            addMeasure(
                measure, selectsGroups && isCommon ? List.of() : conditions, filters, outputs));
      }
      Map<ColumnReference, Expression> valuesByColumn = new LinkedHashMap<>();
      List<ColumnReference> columns = aggregates.get(member).columns();
      for (int index = 0; index < columns.size(); index++) {
        valuesByColumn.put(columns.get(index), values.get(index));
      }
      views.add(
          new View(
              selectsGroups
                  ? conditions
                  : keys.isEmpty()
                      ? List.of()
                      : List.of(
                          createCall(
                              ScalarFunction.GREATER_THAN,
                              addMeasure(
                                  Measure.create(AggregateFunction.COUNT),
                                  conditions,
                                  filters,
                                  outputs),
                              Expressions.createLong(0))),
              valuesByColumn));
    }
    return new Fused(
        new Aggregate(
            Project.appendColumns(input.relation, invertMap(filters)), keys, invertMap(outputs)),
        retainRequired(sources, views),
        input.isExact || keys.isEmpty());
  }

  private ColumnReference addMeasure(
      Measure measure,
      List<Expression> conditions,
      Map<Expression, ColumnReference> filters,
      Map<Measure, ColumnReference> outputs) {
    Measure filtered =
        conditions.isEmpty()
            ? measure
            : measure.withFilter(
                assignColumn(
                    createConjunction(
                        Lists.concat(conditions, Stream.ofNullable(measure.filter()).toList())),
                    filters));
    return outputs.computeIfAbsent(filtered, _ -> allocator.createColumn(measure.getType()));
  }

  private @Nullable Fused tryFuseUnions(int branchCount, List<Source> sources) {
    List<Fused> branches = new ArrayList<>();
    for (int index = 0; index < branchCount; index++) {
      if (!(tryFuseInputs(sources, index) instanceof Fused branch)) {
        return null;
      }
      branches.add(branch);
    }
    // Each column of the union is identified by its values in the branches.
    Map<List<Expression>, ColumnReference> columns = new LinkedHashMap<>();
    List<View> views = new ArrayList<>();
    for (Source source : sources) {
      List<View> branchViews = Lists.map(branches, branch -> branch.views.get(views.size()));
      Map<ColumnReference, Expression> values = new LinkedHashMap<>();
      for (ColumnReference column :
          Lists.filter(source.relation.columns(), source.required::contains)) {
        values.put(
            column,
            addUnionColumn(Lists.map(branchViews, view -> view.mapExpression(column)), columns));
      }
      views.add(
          new View(
              branchViews.stream().allMatch(view -> view.conditions.isEmpty())
                  ? List.of()
                  : List.of(
                      addUnionColumn(
                          Lists.map(branchViews, view -> createConjunction(view.conditions)),
                          columns)),
              values));
    }
    List<Relation> inputs = new ArrayList<>();
    for (Fused branch : branches) {
      Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
      columns.forEach((values, column) -> assignments.put(column, values.get(inputs.size())));
      inputs.add(Project.create(branch.relation, List.of(), assignments));
    }
    return new Fused(
        new Relation.Union(inputs, List.copyOf(columns.values())),
        views,
        branches.stream().allMatch(Fused::isExact));
  }

  private ColumnReference addUnionColumn(
      List<Expression> values, Map<List<Expression>, ColumnReference> columns) {
    return columns.computeIfAbsent(values, _ -> allocator.createColumn(values.getFirst().type()));
  }
}
