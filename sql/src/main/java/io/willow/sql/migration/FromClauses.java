package io.willow.sql.migration;

import io.willow.columnar.WillowException;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds parts of the FROM clauses of a query on their own, under the WITH clauses around them. */
record FromClauses(QueryEditor editor, PlanningContext context) {
  /** Is true if that cannot be determined, as for a correlated relation. */
  boolean mayHaveOrder(@Nullable RelationNode from) {
    return from != null
        && bindSelect(Select.createAll(from), from)
            .map(query -> RowOrders.mayHaveOrder(query.relation()))
            .orElse(true);
  }

  /** Returns whether the columns of {@code from} are all those of one table. */
  boolean isTable(@Nullable RelationNode from) {
    return from != null
        && bindSelect(Select.createAll(from), from)
            .filter(
                query ->
                    query.relation() instanceof Relation.Scan
                        || (query.relation() instanceof Relation.Project project
                            && project.assignments().isEmpty()
                            && project.input() instanceof Relation.Scan))
            .isPresent();
  }

  List<String> listColumns(@Nullable RelationNode from) {
    return from == null
        ? List.of()
        : listColumns(new Star(from.span(), List.of(), List.of()), from);
  }

  /** Is empty if {@code star} does not refer to {@code from}. */
  List<String> listColumns(Star star, RelationNode from) {
    return bindSelect(
            Select.create(star.span(), List.of(star), from),
            editor.findParent(from) == null ? star : from)
        .map(query -> Lists.map(query.columns(), NamedColumn::name))
        .orElse(List.of());
  }

  private Optional<BoundQuery> bindSelect(Select select, Node position) {
    QueryNode query = select;
    for (Node child = position; editor.findParent(child) instanceof Node parent; child = parent) {
      if (parent instanceof QueryNode.With with) {
        int start = child.span().start();
        query =
            new QueryNode.With(
                with.span(),
                Lists.filter(with.tables(), table -> table.query().span().end() <= start),
                query);
      }
    }
    try {
      return Optional.of(
          QueryBinder.bindQuery(editor.getQuery().withRoot(query), context, new ColumnAllocator()));
    } catch (WillowException dependent) {
      return Optional.empty();
    }
  }
}
