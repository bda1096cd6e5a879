package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes functions of a collected list, set or string from the aggregation's input rows, so that
 * the collection is never built and may have any size. {@code size(collect_set(x))} becomes {@code
 * count(DISTINCT x)}; {@link CollectionUses} has the rules.
 */
final class CollectionRewriter {
  private final ColumnAllocator allocator;

  /** Collections that the statement reads whole, so that functions may as well use them. */
  private final Set<ColumnReference> builtCollections = new HashSet<>();

  private final Set<ColumnReference> rewrittenCollections = new HashSet<>();
  private final Set<ColumnReference> liveColumns = new HashSet<>();

  private CollectionRewriter(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static Relation rewriteCollections(
      Relation relation, Set<ColumnReference> outputs, ColumnAllocator allocator) {
    if (!hasCollection(relation)) {
      return relation;
    }
    CollectionRewriter rewriter = new CollectionRewriter(allocator);
    rewriter.markLiveColumns(rewriter.rewriteUses(relation), outputs);
    rewriter.builtCollections.addAll(rewriter.liveColumns);
    rewriter.rewrittenCollections.clear();
    rewriter.liveColumns.clear();
    Relation rewritten = rewriter.rewriteUses(relation);
    rewriter.markLiveColumns(rewritten, outputs);
    return rewriter.rewrittenCollections.isEmpty()
        ? relation
        : rewriter.removeDeadCollections(rewritten);
  }

  private static boolean hasCollection(Relation relation) {
    return switch (relation) {
          case Aggregate aggregate ->
              aggregate.measures().values().stream()
                  .anyMatch(measure -> measure.function().isCollection());
          case Window window ->
              window.call().aggregate() instanceof AggregateCall call
                  && call.function().isCollection();
          default -> false;
        }
        || relation.inputs().stream().anyMatch(CollectionRewriter::hasCollection);
  }

  private Relation rewriteUses(Relation original) {
    return switch (original.mapInputs(this::rewriteUses)) {
      case Project project -> {
        CollectionUses uses = createUses(project.input(), true);
        SequencedMap<ColumnReference, Expression> assignments =
            new LinkedHashMap<>(project.assignments());
        assignments.replaceAll((_, value) -> uses.rewriteExpression(value));
        yield new Project(uses.getInput(), assignments);
      }
      case Filter filter -> rewriteFilter(filter.input(), filter.conjuncts(), filter);
      case Join join when join.type() == JoinType.INNER ->
          rewriteFilter(removeCondition(join), join.conjuncts(), join);
      case Join join -> {
        CollectionUses uses = createUses(removeCondition(join), false);
        List<Expression> conjuncts = Lists.map(join.conjuncts(), uses::rewriteExpression);
        List<Relation> inputs = uses.getInput().inputs();
        yield new Join(join.type(), inputs.getFirst(), inputs.getLast(), conjuncts, join.mark());
      }
      case Relation.Explode explode -> createUses(explode.input(), true).rewriteExplode(explode);
      case Relation other -> other;
    };
  }

  private static Join removeCondition(Join join) {
    return new Join(JoinType.INNER, join.left(), join.right(), List.of());
  }

  private Relation rewriteFilter(Relation input, List<Expression> conjuncts, Relation unchanged) {
    CollectionUses uses = createUses(input, true);
    List<Expression> rewritten = Lists.map(conjuncts, uses::rewriteConjunct);
    return rewritten.equals(conjuncts) ? unchanged : new Filter(uses.getInput(), rewritten);
  }

  private CollectionUses createUses(Relation input, boolean mayJoin) {
    return new CollectionUses(allocator, input, mayJoin, builtCollections, rewrittenCollections);
  }

  private void markLiveColumns(Relation relation, Set<ColumnReference> required) {
    liveColumns.addAll(Lists.filter(relation.columns(), required::contains));
    Stream<? extends Expression> read =
        switch (relation) {
          case Project project ->
              required.stream()
                  .flatMap(column -> Stream.ofNullable(project.assignments().get(column)));
          case Aggregate aggregate ->
              Stream.concat(
                  aggregate.keys().stream(),
                  required.stream()
                      .flatMap(column -> Stream.ofNullable(aggregate.measures().get(column)))
                      .flatMap(Measure::streamColumns));
          case Relation.Union union -> union.columns().stream();
          case Relation copied when CollectionSource.hasCopies(copied, allocator) ->
              Stream.concat(required.stream(), copied.inputs().getFirst().columns().stream());
          case Window window when !required.contains(window.output()) -> required.stream();
          default -> Stream.concat(required.stream(), relation.streamExpressions());
        };
    Set<ColumnReference> inputRequired = findColumns(read);
    relation.inputs().forEach(input -> markLiveColumns(input, inputRequired));
  }

  /** Later rewrites would copy rows for a collection that only physical planning prunes. */
  private Relation removeDeadCollections(Relation original) {
    Relation relation = original.mapInputs(this::removeDeadCollections);
    Set<ColumnReference> available =
        findColumns(relation.inputs().stream().flatMap(input -> input.columns().stream()));
    return switch (relation) {
      case Aggregate aggregate -> {
        SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
        measures.keySet().removeIf(column -> !liveColumns.contains(column));
        measures
            .values()
            .removeIf(measure -> !measure.streamColumns().allMatch(available::contains));
        yield new Aggregate(aggregate.input(), aggregate.keys(), measures);
      }
      case Project project -> {
        SequencedMap<ColumnReference, Expression> assignments =
            new LinkedHashMap<>(project.assignments());
        assignments.values().removeIf(value -> !readsOnly(value, available));
        yield new Project(project.input(), assignments);
      }
      case Window window
          when !window.streamExpressions().allMatch(available::contains)
              || (rewrittenCollections.contains(window.output())
                  && !liveColumns.contains(window.output())) ->
          window.input();
      default -> relation;
    };
  }
}
