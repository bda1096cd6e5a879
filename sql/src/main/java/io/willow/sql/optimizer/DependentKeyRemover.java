package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Computes the grouping keys that are constants or functions of other keys once per group. */
final class DependentKeyRemover {
  private DependentKeyRemover() {}

  static Relation removeKeys(Relation relation) {
    Relation rewritten = relation.mapInputs(DependentKeyRemover::removeKeys);
    return rewritten instanceof Aggregate aggregate && aggregate.input() instanceof Project project
        ? removeKeys(aggregate, project.assignments())
        : rewritten;
  }

  private static Relation removeKeys(Aggregate aggregate, Map<ColumnReference, Expression> values) {
    // A function can distinguish floating-point values that form one group, such as -0.0 and 0.0.
    Map<ColumnReference, ColumnReference> keysBySource = new HashMap<>();
    for (ColumnReference key : aggregate.keys()) {
      if (values.get(key) instanceof ColumnReference source
          && !source.type().isFloatingPoint()
          && !source.type().isNested()) {
        keysBySource.putIfAbsent(source, key);
      }
    }
    Map<ColumnReference, Expression> dependents = new LinkedHashMap<>();
    for (ColumnReference key : aggregate.keys()) {
      if (values.get(key) instanceof Expression value
          && !keysBySource.containsValue(key)
          && !key.type().isFloatingPoint()
          && !key.type().isNested()
          && readsOnly(value, keysBySource.keySet())) {
        dependents.put(key, substitute(value, keysBySource));
      }
    }
    List<ColumnReference> keys =
        Lists.filter(aggregate.keys(), key -> !dependents.containsKey(key));
    // Without keys, an empty input would give a row.
    return keys.isEmpty()
        ? aggregate
        : Project.appendColumns(
            new Aggregate(aggregate.input(), keys, aggregate.measures()), dependents);
  }
}
