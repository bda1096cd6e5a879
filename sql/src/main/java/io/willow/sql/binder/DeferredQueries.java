package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RandomSeeds;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RepeatableTies;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SharedDefinitions;
import io.willow.sql.logical.SortKey;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.QueryNode.DeferredQuery;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.StepBinder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the steps of a {@link DeferredQuery} in the environment of that query. */
final class DeferredQueries implements StepBinder {
  /** Numbering the rows of a union's input takes a stage. */
  private static final int MAX_ORDERED_UNION_INPUTS = 256;

  private final Environment environment;

  /** The nodes with a lower id have been through {@link #bindRepeatably}. */
  private int firstUncheckedId;

  DeferredQueries(Environment environment) {
    this.environment = environment;
  }

  private static int countUnionInputs(Relation relation) {
    long nestedCount =
        relation.inputs().stream().mapToLong(DeferredQueries::countUnionInputs).sum();
    // Each level of nesting numbers the rows below it again.
    long count =
        relation instanceof Relation.Union
            ? relation.inputs().size() + 2 * nestedCount
            : nestedCount;
    return (int) Math.min(count, MAX_ORDERED_UNION_INPUTS + 1);
  }

  BoundQuery bindQuery(DeferredQuery query) {
    return (BoundQuery) query.builder().apply(this).binding();
  }

  @Override
  public BoundRelation bindStep(RelationNode node) {
    return new BoundRelation(node.span(), FromBinder.bindFrom(node, environment));
  }

  @Override
  public <T> T bindDefinition(Span definition, Supplier<T> steps) {
    SharedDefinitions shared = environment.allocator().getSharedDefinitions();
    // The first binding also creates the stored results inside, and all copies must be alike.
    if (shared.isSharing() && !shared.isCopied(definition)) {
      shared.markCopied(definition);
      var _ = steps.get();
    }
    return environment.allocator().expandDefinition(definition, steps);
  }

  @Override
  public @Nullable BoundRelation findCachedRows(String name) {
    return environment.source().getScope().temporaryViews().get(name) instanceof ParsedQuery view
            && new TableBinder(environment)
                    .findCachedRows(CachedViews.formatTemporaryName(name), view)
                instanceof BoundQuery rows
        ? new BoundRelation(view.getRoot().span(), rows)
        : null;
  }

  @Override
  public <T> T bindRepeatably(Supplier<T> steps, Function<T, BoundRelation> outputs) {
    ColumnAllocator allocator = environment.allocator();
    int firstId = allocator.getColumnCount();
    T result = steps.get();
    BoundQuery query = (BoundQuery) outputs.apply(result).binding();
    if (RepeatableTies.breaksTies(query.relation(), firstUncheckedId)) {
      allocator.markShared(
          firstId,
          RepeatableTies.listTieColumns(
              query.relation(),
              Expressions.findColumns(
                  query.columns().stream()
                      .map(NamedColumn::value)
                      .filter(
                          value ->
                              !value
                                  .type()
                                  .containsType(type -> type.kind() == TypeKind.UNREADABLE)))));
    }
    firstUncheckedId = allocator.getColumnCount();
    return result;
  }

  @Override
  public BoundRelation inheritRandomValues(BoundRelation copy, BoundRelation original) {
    BoundQuery rows = (BoundQuery) copy.binding();
    BoundQuery source = (BoundQuery) original.binding();
    Relation marked =
        RandomSeeds.inheritSeeds(
            RowContent.inheritContent(rows, source, environment.allocator()),
            source.relation(),
            environment.allocator());
    return new BoundRelation(copy.span(), new BoundQuery(marked, rows.columns(), rows.order()));
  }

  @Override
  public @Nullable BoundRelation orderByUnionInput(BoundRelation relation) {
    BoundQuery query = (BoundQuery) relation.binding();
    Relation base = query.relation();
    while (base instanceof Relation.Project || base instanceof Relation.Filter) {
      base = base.inputs().getFirst();
    }
    if (!(base instanceof Relation.Union) || RowOrders.mayHaveOrder(base)) {
      return null;
    }
    ColumnReference number = environment.allocator().createColumn(DataType.INTEGER);
    return new BoundRelation(
        relation.span(),
        new BoundQuery(
            numberUnionInputs(query.relation(), number, new AtomicInteger()),
            query.columns(),
            List.of(SortKey.createAscending(number))));
  }

  /** Adds {@code number}, which counts the inputs of nested unions from the left. */
  private static Relation numberUnionInputs(
      Relation relation, ColumnReference number, AtomicInteger inputCount) {
    return switch (relation) {
      case Relation.Union union ->
          new Relation.Union(
              Lists.map(union.inputs(), input -> numberUnionInputs(input, number, inputCount)),
              Lists.concat(union.columns(), List.of(number)));
      case Relation.Project project -> {
        SequencedMap<ColumnReference, Expression> values =
            new LinkedHashMap<>(project.assignments());
        values.put(number, number);
        yield new Relation.Project(numberUnionInputs(project.input(), number, inputCount), values);
      }
      case Relation.Filter filter ->
          filter.mapInputs(input -> numberUnionInputs(input, number, inputCount));
      default ->
          Relation.Project.appendColumns(
              relation, Map.of(number, Expressions.createInteger(inputCount.getAndIncrement())));
    };
  }

  @Override
  public BoundRelation keepInputOrder(BoundRelation relation) {
    BoundQuery query = (BoundQuery) relation.binding();
    if (!query.order().isEmpty()
        || environment.outer() != null
        || !RowOrders.readsOnlyLiteralsAndRanges(query.relation())
        || countUnionInputs(query.relation()) > MAX_ORDERED_UNION_INPUTS) {
      return relation;
    }
    RowOrders.Ordered ordered =
        new RowOrders(environment.allocator(), List.of())
            .deriveOrder(
                query.relation(),
                Expressions.findColumns(query.columns().stream().map(NamedColumn::value)));
    return new BoundRelation(
        relation.span(), new BoundQuery(ordered.relation(), query.columns(), ordered.keys()));
  }
}
