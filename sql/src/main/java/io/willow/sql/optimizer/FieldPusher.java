package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Makes scans read struct fields as columns of their own, named by their path. The other fields are
 * then not decoded, and the field has its dictionary and its statistics.
 */
final class FieldPusher {
  private final ColumnAllocator allocator;

  /** The field accesses of the whole plan, by the column that they start from. */
  private final Map<ColumnReference, Map<Expression, ColumnReference>> fieldsByColumn =
      new HashMap<>();

  private FieldPusher(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static Relation pushFields(Relation relation, ColumnAllocator allocator) {
    FieldPusher pusher = new FieldPusher(allocator);
    pusher.collectAccesses(relation);
    pusher.keepTieBreakingStructs(relation);
    return pusher.fieldsByColumn.isEmpty() ? relation : pusher.rewriteRelation(relation);
  }

  private void collectAccesses(Relation relation) {
    relation.streamExpressions().forEach(this::collectAccesses);
    relation.inputs().forEach(this::collectAccesses);
  }

  private void collectAccesses(Expression expression) {
    if (expression instanceof Call call) {
      if (findRoot(call) instanceof ColumnReference column) {
        fieldsByColumn
            .computeIfAbsent(column, _ -> new LinkedHashMap<>())
            .computeIfAbsent(call, _ -> allocator.createColumn(call.type()));
      } else {
        call.arguments().forEach(this::collectAccesses);
      }
    }
  }

  /** The copies of a window or limit would break ties differently if each had its own fields. */
  private void keepTieBreakingStructs(Relation relation) {
    if (CollectionSource.hasCopies(relation, allocator)) {
      relation.columns().forEach(fieldsByColumn::remove);
    }
    relation.inputs().forEach(this::keepTieBreakingStructs);
  }

  private static Expression findRoot(Expression access) {
    return access instanceof Call call && call.function() == ScalarFunction.GET_FIELD
        ? findRoot(call.arguments().getFirst())
        : access;
  }

  private Relation rewriteRelation(Relation original) {
    Relation relation = original.mapInputs(this::rewriteRelation);
    Set<ColumnReference> inputColumns =
        findColumns(relation.inputs().stream().flatMap(input -> input.columns().stream()));
    Map<Expression, ColumnReference> fields = new LinkedHashMap<>();
    inputColumns.forEach(column -> fields.putAll(fieldsByColumn.getOrDefault(column, Map.of())));
    fields.values().retainAll(inputColumns);
    UnaryOperator<Expression> replace = expression -> substitute(expression, fields);
    return switch (relation) {
      case Relation.Scan scan when scan.table().isColumnar() -> addFields(scan);
      case Filter filter -> new Filter(filter.input(), Lists.map(filter.conjuncts(), replace));
      case Join join ->
          new Join(
              join.type(),
              join.left(),
              join.right(),
              Lists.map(join.conjuncts(), replace),
              join.mark());
      case Project project -> {
        SequencedMap<ColumnReference, Expression> assignments =
            new LinkedHashMap<>(project.assignments());
        assignments.replaceAll((_, value) -> replace.apply(value));
        fields.forEach(
            (access, field) -> {
              if (findRoot(access).equals(assignments.get(findRoot(access)))) {
                assignments.put(field, field);
              }
            });
        yield new Project(project.input(), assignments);
      }
      default -> relation;
    };
  }

  private Relation addFields(Relation.Scan scan) {
    Relation.Scan extended = scan;
    for (ColumnReference column : scan.columns()) {
      for (Map.Entry<Expression, ColumnReference> access :
          fieldsByColumn.getOrDefault(column, Map.of()).entrySet()) {
        List<String> path = listPath(access.getKey(), scan);
        Field field =
            new Field(String.join(FieldMapping.PATH_SEPARATOR, path), access.getValue().type());
        if (path.stream().noneMatch(part -> part.contains(FieldMapping.PATH_SEPARATOR))
            && extended.table().schema().indexOf(field.name()) < 0) {
          extended = extended.withColumn(field, access.getValue());
        }
      }
    }
    return extended;
  }

  private static List<String> listPath(Expression access, Relation.Scan scan) {
    if (access instanceof Call call
        && call.arguments().getLast() instanceof Literal(Integer index, _)) {
      Expression struct = call.arguments().getFirst();
      return Lists.concat(
          listPath(struct, scan), List.of(struct.type().children().get(index).name()));
    }
    return List.of(scan.table().schema().field(scan.columns().indexOf(access)).name());
  }
}
