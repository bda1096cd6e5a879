package io.willow.sql.binder;

import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import java.util.List;
import java.util.stream.IntStream;

/** A relation with the names of its visible columns, and the order that a top-level query has. */
public record BoundQuery(Relation relation, List<NamedColumn> columns, List<SortKey> order)
    implements BoundRelation.Binding {
  BoundQuery(Relation relation, List<NamedColumn> columns) {
    this(relation, columns, List.of());
  }

  /** Applies a table alias and, unless {@code names} is empty, column aliases. */
  public BoundQuery applyAlias(String qualifier, List<String> names) {
    if (!names.isEmpty() && names.size() != columns.size()) {
      throw Errors.createInvalid(
          qualifier + " has " + columns.size() + " columns but " + names.size() + " column names");
    }
    return new BoundQuery(
        relation,
        IntStream.range(0, columns.size())
            .filter(index -> !columns.get(index).requiresQualifier())
            .mapToObj(
                index ->
                    new NamedColumn(
                        qualifier,
                        names.isEmpty() ? columns.get(index).name() : names.get(index),
                        columns.get(index).value()))
            .toList(),
        order);
  }
}
