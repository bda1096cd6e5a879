package io.willow.sql.logical;

import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the columns that make up the content of a row, without those that are derived from them.
 */
public final class SourceColumns {
  private static final Set<Field> POSITION_FIELDS =
      Set.of(
          MetadataColumns.FILE_NAME,
          MetadataColumns.ROW_ID,
          MetadataColumns.SEQUENCE_NUMBER,
          MetadataColumns.PARTITION_KEY);

  private SourceColumns() {}

  /** The result does not depend on which expressions have been bound over {@code relation}. */
  public static List<ColumnReference> listColumns(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan ->
          IntStream.range(0, scan.columns().size())
              .filter(index -> !POSITION_FIELDS.contains(scan.table().schema().field(index)))
              .filter(
                  index ->
                      !CachedOrder.isOrderField(scan.name(), scan.table().schema().field(index)))
              .mapToObj(scan.columns()::get)
              .toList();
      case Project project
          when project.assignments().keySet().containsAll(project.input().columns()) ->
          listColumns(project.input());
      case Filter _, Relation.Sorting _ -> listColumns(relation.inputs().getFirst());
      case Relation.Explode explode ->
          Lists.concat(listColumns(explode.input()), explode.outputs());
      case Join join ->
          switch (join.type()) {
            case PROBE_SEMI, PROBE_ANTI, MARK -> listColumns(join.left());
            default ->
                Lists.concat(
                    listColumns(join.left()),
                    looksUpOneGroup(join) ? List.of() : listColumns(join.right()));
          };
      default -> relation.columns();
    };
  }

  /** Recognizes the join of a scalar subquery. */
  private static boolean looksUpOneGroup(Join join) {
    Map<ColumnReference, Expression> renames =
        join.right() instanceof Project project ? project.assignments() : Map.of();
    Relation right = join.right() instanceof Project project ? project.input() : join.right();
    return join.type() != JoinType.FULL_OUTER
        && right instanceof Aggregate groups
        && join.conjuncts().stream()
            .flatMap(conjunct -> Equality.match(conjunct, join.right().columns()).stream())
            .map(equality -> Expressions.substitute(equality.left(), renames))
            .toList()
            .containsAll(groups.keys());
  }
}
