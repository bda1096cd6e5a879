package io.willow.sql.binder;

import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SharedDefinitions;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.QueryNode.DeferredQuery;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.StepBinder;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the steps of a {@link DeferredQuery} in the environment of that query. */
record DeferredQueries(Environment environment) implements StepBinder {
  /** Numbering the rows of a union's input takes a stage. */
  private static final int MAX_ORDERED_UNION_INPUTS = 256;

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
