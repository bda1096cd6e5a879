package io.willow.sql.analysis;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.spi.RowScope;
import io.willow.sql.logical.ConstantFolder;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.JoinKind;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.Statement;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from a statement's text which rows it may read and write, so that jobs on different
 * partitions need not wait for each other. It recognizes the constants of a PARTITION clause, and
 * comparisons of a column with constants directly above a table. Anything else means all rows.
 */
public final class RowScopes {
  private final Map<String, RowScope> scopes = new TreeMap<>();
  private final Set<ParsedQuery> visitedViews = new HashSet<>();

  /** That of the query or temporary view that is being visited. */
  private String timeZone = "";

  /**
   * A condition on a USING column does not always prune the other side's files, so a job that
   * relies on it can fail on a deleted file. Directory writes have never relied on it.
   */
  private final boolean narrowsUsingJoins;

  private RowScopes(boolean narrowsUsingJoins) {
    this.narrowsUsingJoins = narrowsUsingJoins;
  }

  /** The cluster's default zone is unknown here, so it differs from every explicit one. */
  private static String getTimeZone(SessionSettings settings) {
    return settings.findValue(SessionSettings.TIME_ZONE).orElse("");
  }

  /** Returns {@code rows} with the strict bounds of {@code dateColumns} valid in every zone. */
  public static RowScope removeTimeZones(RowScope rows, Collection<String> dateColumns) {
    Map<String, RowScope.Range> ranges = new TreeMap<>(rows.ranges());
    for (String name : dateColumns) {
      String column = name.toLowerCase(Locale.ROOT);
      rows.ranges()
          .forEach(
              (key, range) -> {
                if (key.startsWith(formatZonedKey(column, ""))) {
                  ranges.merge(column, range, RowScopes::intersectDates);
                }
              });
    }
    return new RowScope(ranges);
  }

  private static RowScope.Range intersectDates(RowScope.Range left, RowScope.Range right) {
    return left.kind() != right.kind()
        ? right
        : new RowScope.Range(
            RowScope.Kind.DATE,
            Stream.of(left.min(), right.min())
                .filter(Objects::nonNull)
                .max(String::compareTo)
                .orElse(null),
            Stream.of(left.max(), right.max())
                .filter(Objects::nonNull)
                .min(String::compareTo)
                .orElse(null));
  }

  /**
   * In a TIMESTAMP column a date is midnight in the session's zone, so a strict bound excludes its
   * own day only for writers in the same zone. That range has a key of its own.
   */
  private static String formatZonedKey(String column, String timeZone) {
    return column + "\0" + timeZone;
  }

  /** Returns the rows whose columns have the constant {@code values}. */
  static RowScope createPartitionScope(Map<String, Expression> values) {
    Map<String, RowScope.Range> ranges = new TreeMap<>();
    values.forEach(
        (column, value) -> {
          if (formatConstant(ConstantFolder.foldTree(value)) instanceof String text) {
            ranges.compute(
                column.toLowerCase(Locale.ROOT), (_, _) -> RowScope.Range.create(text, text));
          }
        });
    return new RowScope(ranges);
  }

  public static RowScope findWriteScope(Statement statement, Session session) {
    Map<String, RowScope.Range> ranges = new TreeMap<>();
    if (statement instanceof Statement.Insert insert) {
      ranges.putAll(createPartitionScope(insert.partitionConstants()).ranges());
    }
    Map.copyOf(ranges)
        .forEach(
            (column, range) -> {
              if (range.kind() == RowScope.Kind.DATE) {
                ranges.put(formatZonedKey(column, getTimeZone(session.getSettings())), range);
              }
            });
    return new RowScope(ranges);
  }

  /** Omits the tables that are read whole. */
  public static Map<String, RowScope> findReadScopes(Statement statement, Session session) {
    RowScopes collector = new RowScopes(!(statement instanceof Statement.WriteDirectory));
    if ((statement instanceof Statement.Insert
            || statement instanceof Statement.CreateTable
            || statement instanceof Statement.WriteDirectory
            || statement instanceof Statement.StoreCache
            || statement instanceof Statement.Select)
        && statement.query() instanceof QueryNode query) {
      collector.visitQuery(session.wrapQuery(query));
    }
    collector.scopes.values().removeIf(RowScope.ALL::equals);
    return collector.scopes;
  }

  private void visitQuery(ParsedQuery query) {
    String outerTimeZone = timeZone;
    timeZone = getTimeZone(query.getSettings());
    visitNode(query.getRoot(), List.of(), query.getScope());
    timeZone = outerTimeZone;
  }

  /** Only rows of {@code node} that satisfy all {@code conditions} matter. */
  private void visitNode(Node node, List<ExpressionNode> conditions, TableScope names) {
    switch (node) {
      case TableName table -> addTable(table, table.parts().getLast(), conditions, names);
      case AliasedRelation(_, TableName table, String alias, List<String> columns)
          when columns.isEmpty() ->
          addTable(table, alias, conditions, names);
      case RelationNode.SharedRelation shared -> visitNode(shared.input(), conditions, names);
      case JoinedRelation join
          when !join.isLateral()
              && (narrowsUsingJoins || (!join.isNatural() && join.usingColumns().isEmpty())) -> {
        // A row without a match is NULL on the other side, which a comparison rejects, too.
        boolean hidesRight = join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
        boolean preservesRight = join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL;
        List<ExpressionNode> matchConditions =
            preservesRight ? List.of() : Stream.ofNullable(join.condition()).toList();
        // A scan opens every partition that the optimizer does not prune, as left of a semi join.
        boolean filtersLeft = join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT;
        List<ExpressionNode> inputConditions =
            conditions.stream()
                .flatMap(condition -> selectInputConjuncts(condition, join))
                .toList();
        visitNode(
            join.left(),
            Lists.concat(
                inputConditions,
                filtersLeft ? Stream.ofNullable(join.condition()).toList() : List.of()),
            names);
        visitNode(
            join.right(),
            Lists.concat(hidesRight ? List.of() : inputConditions, matchConditions),
            names);
        Stream.ofNullable(join.condition())
            .forEach(condition -> visitNode(condition, List.of(), names));
      }
      default -> {
        for (Node child : node.listChildren()) {
          visitNode(
              child,
              node instanceof QueryNode.Select select && child instanceof RelationNode
                  ? Stream.ofNullable(select.where()).toList()
                  : List.of(),
              names);
        }
      }
    }
  }

  /** A full join coalesces its USING columns, so a comparison of one prunes neither input. */
  private static Stream<ExpressionNode> selectInputConjuncts(
      ExpressionNode condition, JoinedRelation join) {
    if (join.kind() != JoinKind.FULL
        || !(condition instanceof Operation(_, Operator operator, List<ExpressionNode> operands))) {
      return Stream.of(condition);
    }
    if (operator == Operator.AND) {
      return operands.stream().flatMap(operand -> selectInputConjuncts(operand, join));
    }
    boolean isCoalesced =
        operands.getFirst() instanceof ColumnName(_, List<String> parts)
            && parts.size() == 1
            && (join.isNatural()
                || join.usingColumns().stream().anyMatch(parts.getFirst()::equalsIgnoreCase));
    return isCoalesced ? Stream.of() : Stream.of(condition);
  }

  private void addTable(
      TableName table, String alias, List<ExpressionNode> conditions, TableScope names) {
    Map<String, RowScope.Range> ranges = new TreeMap<>();
    conditions.forEach(condition -> addRanges(condition, alias, ranges));
    scopes.merge(names.resolveName(table.parts()), new RowScope(ranges), RowScope::merge);
    Stream.ofNullable(names.findOwningTable(table.parts()))
        .forEach(owner -> scopes.put(owner, RowScope.ALL));
    String writtenName = TableScope.joinName(table.parts());
    if (names.temporaryViews().get(writtenName) instanceof ParsedQuery view
        && visitedViews.add(view)) {
      visitQuery(view);
    }
  }

  private void addRanges(
      ExpressionNode condition, String alias, Map<String, RowScope.Range> ranges) {
    if (!(condition instanceof Operation(_, Operator operator, List<ExpressionNode> operands))) {
      return;
    }
    if (operator == Operator.AND) {
      operands.forEach(operand -> addRanges(operand, alias, ranges));
      return;
    }
    List<String> values =
        operands.stream().skip(1).map(RowScopes::formatConstant).filter(Objects::nonNull).toList();
    if (!(operands.getFirst() instanceof ColumnName(_, List<String> parts))
        || !(parts.size() == 1 || (parts.size() == 2 && parts.getFirst().equalsIgnoreCase(alias)))
        || values.isEmpty()
        || values.size() < operands.size() - 1) {
      return;
    }
    String column = parts.getLast().toLowerCase(Locale.ROOT);
    boolean isNumeric =
        operands.stream()
            .skip(1)
            .allMatch(
                operand ->
                    operand instanceof Constant(_, Expression.Literal literal)
                        && literal.type().isInteger());
    RowScope.Range known = ranges.get(column);
    String first = values.getFirst();
    RowScope.Range range =
        switch (operator) {
          case EQUAL, BETWEEN ->
              isNumeric ? encloseNumbers(values) : RowScope.Range.create(first, values.getLast());
          case IN -> isNumeric ? encloseNumbers(values) : RowScope.Range.enclose(values);
          case LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
              addBound(known, operator, first, isNumeric, /* isZoned= */ false);
          default -> null;
        };
    if (range != null) {
      ranges.put(column, range);
      if (range.kind() == RowScope.Kind.DATE
          && !Set.of(Operator.EQUAL, Operator.BETWEEN, Operator.IN).contains(operator)) {
        ranges.compute(
            formatZonedKey(column, timeZone),
            (_, zoned) -> addBound(zoned, operator, first, isNumeric, /* isZoned= */ true));
      }
    }
  }

  private static RowScope.Range encloseNumbers(List<String> values) {
    Comparator<String> order = Comparator.comparingLong(Long::parseLong);
    return new RowScope.Range(
        RowScope.Kind.NUMBER, Collections.min(values, order), Collections.max(values, order));
  }

  /** Returns the range of an inequality, with the opposite bound of {@code known}. */
  private static RowScope.@Nullable Range addBound(
      RowScope.@Nullable Range known,
      Operator operator,
      String value,
      boolean isNumeric,
      boolean isZoned) {
    if (!(RowScope.Range.create(value, null) instanceof RowScope.Range classified)) {
      return null;
    }
    RowScope.Kind kind = isNumeric ? RowScope.Kind.NUMBER : classified.kind();
    String min = known != null && known.kind() == kind ? known.min() : null;
    String max = known != null && known.kind() == kind ? known.max() : null;
    int step = kind == RowScope.Kind.DATE && !isZoned ? 0 : 1;
    switch (operator) {
      case LESS_THAN -> max = findAdjacentValue(kind, value, -step);
      case LESS_THAN_OR_EQUAL -> max = value;
      case GREATER_THAN -> min = findAdjacentValue(kind, value, step);
      default -> min = value;
    }
    // As text, '050' is between '05' and '06', so that range is more than the single value 5.
    return new RowScope.Range(
        kind, kind == RowScope.Kind.INTEGER && Objects.equals(min, max) ? null : min, max);
  }

  /** Returns {@code value} itself if its neighbor cannot be written in the same form. */
  private static String findAdjacentValue(RowScope.Kind kind, String value, int step) {
    if (kind == RowScope.Kind.NUMBER) {
      return Long.toString(Long.parseLong(value) + step);
    }
    String adjacent =
        kind == RowScope.Kind.DATE
            ? addDays(value, step)
            : String.format(Locale.ROOT, "%0" + value.length() + "d", Long.parseLong(value) + step);
    return adjacent != null && RowScope.Range.enclose(List.of(value, adjacent)) != null
        ? adjacent
        : value;
  }

  private static @Nullable String formatConstant(ExpressionNode node) {
    return switch (node) {
      case Constant constant -> formatConstant(constant.literal());
      case Cast cast when cast.type().equals(DataType.DATE) ->
          addDays(formatConstant(cast.value()), 0);
      case FunctionCall call
          when call.name().matches("date_add|date_sub")
              && call.arguments().size() == 2
              && call.arguments().getLast()
                  instanceof Constant(_, Expression.Literal(Integer days, _)) ->
          addDays(
              formatConstant(call.arguments().getFirst()),
              call.name().equals("date_add") ? days : -(long) days);
      case FunctionCall call
          when call.name().matches("date|to_date") && call.arguments().size() == 1 ->
          addDays(formatConstant(call.arguments().getFirst()), 0);
      // A string constant plus an interval is no date.
      case Operation(_, Operator operator, List<ExpressionNode> operands)
          when (operator == Operator.ADD || operator == Operator.SUBTRACT)
              && !(operands.getFirst() instanceof Constant)
              && findDayCount(operands.getLast()) instanceof Integer days ->
          addDays(
              formatConstant(operands.getFirst()), operator == Operator.ADD ? days : -(long) days);
      default -> null;
    };
  }

  private static @Nullable Integer findDayCount(ExpressionNode node) {
    return switch (node) {
      case Constant(_, Expression.Literal(Integer days, _)) -> days;
      case ExpressionNode.IntervalConstant interval
          when interval.firstUnit() == null && interval.text().matches("(?i)\\d{1,6} days?") ->
          Integer.valueOf(interval.text().substring(0, interval.text().indexOf(' ')));
      default -> null;
    };
  }

  private static @Nullable String addDays(@Nullable String date, long days) {
    try {
      return date != null ? LocalDate.parse(date).plusDays(days).toString() : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static @Nullable String formatConstant(Expression expression) {
    return expression instanceof Expression.Literal(Object value, DataType type)
            && value != null
            && (type.isInteger() || type.equals(DataType.VARCHAR) || type.equals(DataType.DATE))
        ? value.toString()
        : null;
  }
}
