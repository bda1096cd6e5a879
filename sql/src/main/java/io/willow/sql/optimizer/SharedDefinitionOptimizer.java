package io.willow.sql.optimizer;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.CopyMerger;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import io.willow.sql.logical.StoredResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Optimizes a statement with {@link io.willow.sql.logical.SharedDefinitions}. Each is optimized
 * after its readers, for the union of their columns and the disjunction of their filters.
 */
public final class SharedDefinitionOptimizer {
  /** The disjunctions would otherwise grow with each level. */
  private static final int MAX_CONDITION_NODES = 100;

  /** What the readers of {@code result} need. Each reader has one list of conjuncts. */
  private record Demand(StoredResult result, BitSet columnIndexes, Set<List<Expression>> filters) {}

  private final ColumnAllocator allocator;
  private final Estimator estimator;
  private final Optimizer optimizer;
  private final Map<String, Integer> readerCounts = new HashMap<>();
  private final Map<String, UnaryOperator<Relation>> scanRewrites = new HashMap<>();
  private final Map<String, Demand> demands = new HashMap<>();

  public SharedDefinitionOptimizer(ColumnAllocator allocator, Estimator estimator) {
    this.allocator = allocator;
    this.estimator = estimator;
    this.optimizer = new Optimizer(allocator, estimator);
  }

  /** Takes the arguments of {@link Optimizer#optimize}. */
  public UserCallOptimizer.Result optimize(
      Relation bound, Set<ColumnReference> outputs, List<SortKey> order) {
    CopyMerger.Plan merged = allocator.getSharedDefinitions().mergeCopies(bound, allocator);
    Relation root = merged.root();
    List<StoredResult> definitions = findReadDefinitions(root, merged.storedResults());
    definitions.forEach(this::prepareDefinition);
    Relation optimized = optimizePart(rewriteScans(root), outputs, order);
    addDemands(optimized, Set.copyOf(Lists.concat(outputs, Lists.map(order, SortKey::column))));
    List<StoredResult> results = new ArrayList<>();
    for (StoredResult definition : definitions.reversed()) {
      if (demands.get(definition.name()) instanceof Demand demand && !demand.filters.isEmpty()) {
        results.addFirst(optimizeDefinition(demand));
      }
    }
    return new UserCallOptimizer.Result(optimized, results);
  }

  /** Also fills {@link #readerCounts}. */
  private List<StoredResult> findReadDefinitions(Relation root, List<StoredResult> definitions) {
    countReaders(root);
    for (StoredResult definition : definitions.reversed()) {
      if (readerCounts.containsKey(definition.name())) {
        countReaders(definition.relation());
      }
    }
    return Lists.filter(definitions, definition -> readerCounts.containsKey(definition.name()));
  }

  /** No part has a nondeterministic call, so none gets further stored results. */
  private Relation optimizePart(Relation part, Set<ColumnReference> outputs, List<SortKey> order) {
    return new UserCallOptimizer(allocator, estimator).optimize(part, outputs, order).relation();
  }

  private void countReaders(Relation relation) {
    if (relation instanceof Relation.Scan scan) {
      readerCounts.merge(scan.name(), 1, Integer::sum);
    }
    relation.inputs().forEach(this::countReaders);
  }

  /** A definition with one reader is inlined. The scans of another get its estimated size. */
  private void prepareDefinition(StoredResult definition) {
    String name = definition.name();
    Relation relation = rewriteScans(definition.relation());
    if (readerCounts.getOrDefault(name, 0) == 1) {
      StoredResult inlined = new StoredResult(name, relation, definition.columns());
      scanRewrites.put(name, scan -> inlined.renameColumns(scan.columns()));
      return;
    }
    DeferredColumns deferred = new DeferredColumns(definition);
    StoredResult result = new StoredResult(name, relation, deferred.listStoredColumns());
    Relation ordered =
        optimizer.pushPredicates(RowOrders.applyOrders(result.relation(), allocator), List.of());
    double rowCount = estimator.estimateRows(ordered);
    double sizeBytes = estimator.estimateBytes(ordered, result.columns());
    scanRewrites.put(
        result.name(),
        scan ->
            deferred.computeColumns(
                result.createScan(
                    deferred.createScanColumns(scan.columns(), allocator), rowCount, sizeBytes),
                scan.columns(),
                allocator));
    demands.put(result.name(), new Demand(result, new BitSet(), new LinkedHashSet<>()));
  }

  private Relation rewriteScans(Relation relation) {
    return relation instanceof Relation.Scan scan
        ? scanRewrites.getOrDefault(scan.name(), UnaryOperator.identity()).apply(scan)
        : relation.mapInputs(this::rewriteScans);
  }

  private void addDemands(Relation relation, Set<ColumnReference> required) {
    Set<ColumnReference> read = relation.findInputColumns(required);
    List<Expression> conjuncts = relation instanceof Filter filter ? filter.conjuncts() : List.of();
    if ((relation instanceof Filter filter ? filter.input() : relation)
            instanceof Relation.Scan scan
        && demands.get(scan.name()) instanceof Demand demand) {
      Map<ColumnReference, ColumnReference> renames = new HashMap<>();
      for (int index = 0; index < scan.columns().size(); index++) {
        renames.put(scan.columns().get(index), demand.result.columns().get(index));
        if (read.contains(scan.columns().get(index))) {
          demand.columnIndexes.set(index);
        }
      }
      demand.filters.add(
          conjuncts.stream()
              .filter(Infallibility::isInfallible)
              .filter(conjunct -> Expressions.countNodes(conjunct) <= MAX_CONDITION_NODES)
              .map(conjunct -> Expressions.substitute(conjunct, renames))
              .toList());
    } else {
      relation.inputs().forEach(input -> addDemands(input, read));
    }
  }

  private StoredResult optimizeDefinition(Demand demand) {
    StoredResult result = demand.result;
    List<ColumnReference> columns =
        demand.columnIndexes.isEmpty()
            ? result.columns().subList(0, 1)
            : demand.columnIndexes.stream().mapToObj(result.columns()::get).toList();
    List<Expression> conjuncts =
        demand.filters.contains(List.of())
            ? List.of()
            : List.of(
                new Call(
                    ScalarFunction.OR,
                    Lists.map(demand.filters, Expressions::createConjunction),
                    DataType.BOOLEAN));
    Relation optimized =
        optimizePart(Filter.create(result.relation(), conjuncts), Set.copyOf(columns), List.of());
    addDemands(optimized, Set.copyOf(columns));
    return new StoredResult(result.name(), optimized, columns);
  }
}
