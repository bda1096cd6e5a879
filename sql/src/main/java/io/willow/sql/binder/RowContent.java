package io.willow.sql.binder;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SourceColumns;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Chooses the columns of a row that its random values hash. All actions on a DataFrame must choose
 * the same values, whether they read its source or its cache.
 */
final class RowContent {
  /** Starts the value of an unused column that lists the positions of its input's content. */
  private static final String MARKER_PREFIX = "$content:";

  private static final Pattern POSITION = Pattern.compile("\\d{1,9}");

  private RowContent() {}

  /** Lists the columns that tell rows apart, including those that the hash omits. */
  static List<ColumnReference> listColumns(Relation relation) {
    return SourceColumns.listColumns(replaceMarkers(relation));
  }

  /** Omits the columns that use the time, since each job has its own. */
  static List<ColumnReference> listHashedColumns(Relation relation, ColumnAllocator allocator) {
    Set<ColumnReference> clockColumns = ClockColumns.listColumns(relation, allocator);
    return Lists.filter(listColumns(relation), column -> !clockColumns.contains(column));
  }

  /**
   * Gives {@code copy}, whose columns correspond to those of {@code original}, the content of that.
   * If a cache would lack some of that content, the columns themselves are the content.
   */
  static Relation inheritContent(BoundQuery copy, BoundQuery original, ColumnAllocator allocator) {
    List<Expression> values = Lists.map(original.columns(), NamedColumn::value);
    List<ColumnReference> content =
        values.containsAll(listHashedColumns(original.relation(), allocator))
            ? Lists.filter(listColumns(original.relation()), values::contains)
            : List.copyOf(Expressions.findColumns(values.stream()));
    for (ColumnReference column : ClockColumns.listColumns(original.relation(), allocator)) {
      if (values.contains(column)) {
        allocator.markClockColumn(
            (ColumnReference) copy.columns().get(values.indexOf(column)).value());
      }
    }
    List<ColumnReference> copied =
        Lists.map(
            content,
            column -> (ColumnReference) copy.columns().get(values.indexOf(column)).value());
    if (copied.equals(listColumns(copy.relation()))) {
      return copy.relation();
    }
    List<ColumnReference> columns = copy.relation().columns();
    String marker =
        copied.stream()
            .map(column -> Integer.toString(columns.indexOf(column)))
            .collect(joining(",", MARKER_PREFIX, ""));
    return Relation.Project.appendColumns(
        copy.relation(),
        Map.of(allocator.createColumn(DataType.VARCHAR), Expressions.createString(marker)));
  }

  /** The result only serves to list columns. */
  private static Relation replaceMarkers(Relation relation) {
    if (relation instanceof Relation.Project project) {
      for (Expression value : project.assignments().values()) {
        if (value instanceof Literal(String text, _) && text.startsWith(MARKER_PREFIX)) {
          List<ColumnReference> columns = project.input().columns();
          return new Relation.Values(
              POSITION
                  .matcher(text)
                  .results()
                  .map(MatchResult::group)
                  .map(Integer::valueOf)
                  .filter(index -> index < columns.size())
                  .map(columns::get)
                  .toList(),
              List.of());
        }
      }
    }
    return relation.mapInputs(RowContent::replaceMarkers);
  }
}
