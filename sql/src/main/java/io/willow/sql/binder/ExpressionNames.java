package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCast;
import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import io.willow.columnar.IntervalText;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.IntervalLiteral;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TypeNames;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.AnyComparison;
import io.willow.sql.syntax.ExpressionNode.Assignment;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Exists;
import io.willow.sql.syntax.ExpressionNode.FieldAccess;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;
import io.willow.sql.syntax.ExpressionNode.Lambda;
import io.willow.sql.syntax.ExpressionNode.MetadataColumn;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.ExpressionNode.ScalarSubquery;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.WindowDefinition.FrameBound;
import io.willow.sql.syntax.WindowDefinition.FrameClause;
import io.willow.sql.syntax.WindowDefinition.Specification;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Names a column that has no alias after its expression, as Spark does. */
public final class ExpressionNames {
  /** If true, the struct field {@code s['a']} is named {@code s[a]}, as before feature level 8. */
  public static final String LEGACY_SUBSCRIPT_NAMES = "willow.legacy.subscriptNames";

  /** Bounds the name of a long IN list or CASE. */
  private static final int MAX_NAME_LENGTH = 1_000;

  private static final String LAMBDA_VARIABLE = "namedlambdavariable()";

  private final ExpressionBinder binder;
  private final Deque<List<String>> lambdaParameters = new ArrayDeque<>();

  /** {@code binder} has bound the expressions. */
  ExpressionNames(ExpressionBinder binder) {
    this.binder = binder;
  }

  String deriveName(ExpressionNode item) {
    boolean isComputedField =
        item instanceof FieldAccess || (item instanceof ColumnName name && isCurrentValue(name));
    return !isComputedField && findOwnName(item) instanceof String name
        ? name
        : formatExpression(item);
  }

  private boolean isCurrentValue(ColumnName name) {
    return name.isSimple()
        && name.parts().getFirst().matches("(?i)current_(date|timestamp|user)|session_user")
        && binder.findValue(name) instanceof Literal;
  }

  /** Returns an alias, or the name of a column or field that is at most cast. */
  public static @Nullable String findOwnName(ExpressionNode item) {
    return switch (item) {
      case Alias alias -> alias.names().getFirst();
      case ColumnName name -> name.parts().getLast();
      case ExpressionNode.BoundColumn column -> column.name();
      case Cast cast -> findOwnName(cast.value());
      case FieldAccess access -> access.field();
      case FunctionCall call when TimeWindows.isTimeWindow(call) -> call.name();
      case FunctionCall call when isCastFunction(call) -> findOwnName(call.arguments().getFirst());
      default -> null;
    };
  }

  private static boolean isCastFunction(FunctionCall call) {
    return call.arguments().size() == 1
        && call.name()
            .matches(
                "date|timestamp|string|(tiny|small|big)?int|float|double|boolean|binary|decimal");
  }

  String formatExpression(ExpressionNode node) {
    String text =
        switch (node) {
          case Constant(_, Literal(Number amount, DataType type)) when type.isInterval() ->
              IntervalText.formatInterval(type, amount.longValue());
          case ExpressionNode.BoundColumn column -> column.name();
          case Constant constant -> formatValue(constant.literal().value());
          case ColumnName name -> formatName(name);
          case Alias alias -> formatExpression(alias.value()) + " AS " + alias.names().getFirst();
          case FieldAccess access -> formatExpression(access.value()) + "." + access.field();
          case Cast(Span span, Constant value, DataType type, _) when span.equals(value.span()) ->
              formatType(type) + " '" + formatDatetime(node, value) + "'";
          case Cast(_, Constant(_, Literal literal), DataType type, _)
              when literal.value() == null && type.isNested() ->
              "NULL";
          case Cast cast ->
              "%sCAST(%s AS %s)"
                  .formatted(
                      cast.isTry() ? "TRY_" : "",
                      formatExpression(cast.value()),
                      formatType(cast.type()));
          case IntervalConstant interval -> formatInterval(interval);
          case Operation operation -> formatOperation(operation);
          case Case branches -> formatCase(branches);
          case FunctionCall call -> formatCall(call);
          case ExpressionNode.UserCall call ->
              call.name()
                  + "("
                  + String.join(", ", Lists.map(call.arguments(), this::formatExpression))
                  + ")";
          case Over over ->
              formatCall(over.call())
                  + (over.call().ignoreNulls() && over.call().name().equals("nth_value")
                      ? " ignore nulls"
                      : "")
                  + " OVER "
                  + formatWindow(over);
          case Row row -> formatRow(row);
          case Star star ->
              String.join(", ", Lists.map(binder.scope.expandStar(star), NamedColumn::name));
          case Lambda lambda -> formatLambda(lambda);
          case ScalarSubquery query -> "scalarsubquery(" + formatCorrelation(query) + ")";
          case Exists query -> "exists(" + formatCorrelation(query) + ")";
          case AnyComparison any ->
              "("
                  + formatExpression(any.value())
                  + " IN (listquery("
                  + formatCorrelation(any)
                  + ")))";
          case GroupingSets _, Assignment _, MetadataColumn _ -> "";
        };
    return text.length() > MAX_NAME_LENGTH ? text.substring(0, MAX_NAME_LENGTH) : text;
  }

  private String formatName(ColumnName name) {
    List<String> parts = name.parts();
    if (lambdaParameters.stream()
        .flatMap(List::stream)
        .anyMatch(parts.getFirst()::equalsIgnoreCase)) {
      return String.join(".", Lists.replace(parts, 0, LAMBDA_VARIABLE));
    }
    if (isCurrentValue(name)) {
      return parts.getFirst().toLowerCase(Locale.ROOT).replace("session_", "current_") + "()";
    }
    List<String> path = binder.scope.stripQualifier(parts);
    if (!path.isEmpty()) {
      return String.join(".", path);
    }
    return binder.names.isAlias(name)
        ? "lateralAliasReference(" + String.join(".", parts) + ")"
        : parts.getLast();
  }

  /** A typed literal has the text of its value in the session's zone. */
  private String formatDatetime(ExpressionNode literal, Constant text) {
    return binder.findValue(literal) instanceof Literal value
            && createCast(value, DataType.VARCHAR) instanceof Literal(String canonical, _)
        ? canonical
        : formatExpression(text);
  }

  private String formatRow(Row row) {
    return IntStream.range(0, row.fields().size())
        .mapToObj(
            index ->
                Objects.toString(findOwnName(row.fields().get(index)), "col" + (index + 1))
                    + ", "
                    + formatExpression(row.fields().get(index).stripAlias()))
        .collect(joining(", ", "named_struct(", ")"));
  }

  private String formatLambda(Lambda lambda) {
    lambdaParameters.push(lambda.parameters());
    String body = formatExpression(lambda.body());
    lambdaParameters.pop();
    return "lambdafunction("
        + body
        + (", " + LAMBDA_VARIABLE).repeat(lambda.parameters().size())
        + ")";
  }

  private String formatCorrelation(ExpressionNode.Subquery subquery) {
    return formatList(List.copyOf(binder.names.listCorrelatedNames(subquery)));
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case byte[] bytes -> "X'" + HexFormat.of().withUpperCase().formatHex(bytes) + "'";

      default -> value.toString();
    };
  }

  private static String formatType(DataType type) {
    return TypeNames.formatType(type).toUpperCase(Locale.ROOT);
  }

  private String formatList(List<ExpressionNode> nodes) {
    return String.join(", ", Lists.map(nodes, this::formatExpression));
  }

  private String formatCall(FunctionCall call) {
    if (isCastFunction(call)) {
      return formatExpression(call.arguments().getFirst());
    }
    String name = call.name();
    List<String> arguments =
        name.equals("count") && AggregateCallBinder.listArguments(call).isEmpty()
            ? List.of("1")
            : Lists.map(call.arguments(), this::formatExpression);
    if (name.equals("trim") && arguments.size() == 2) {
      // The parser gives trim its side as a first argument.
      name =
          switch (arguments.getFirst()) {
            case "LEADING" -> "ltrim";
            case "TRAILING" -> "rtrim";
            default -> name;
          };
      arguments = arguments.subList(1, 2);
    } else if (name.matches("to_(var)?char")
        && findType(call.arguments().getFirst()) instanceof DataType type
        && type.isDatetime()) {
      name = "date_format";
    } else if (name.matches("make_(dt_|ym_)?interval")) {
      List<String> defaults =
          name.contains("ym")
              ? List.of("0", "0")
              : Lists.concat(
                  Collections.nCopies(name.contains("dt") ? 3 : 6, "0"), List.of("0.000000"));
      arguments = Lists.concat(arguments, defaults.subList(arguments.size(), defaults.size()));
    }
    if (name.equals("from_json")
        && findType(call) instanceof DataType type
        && type.kind() == TypeKind.MAP) {
      return "entries";
    }
    if (call.distinct()) {
      arguments = Lists.replace(arguments, 0, "DISTINCT " + arguments.getFirst());
    }
    return CallNames.formatCall(name, arguments)
        + formatWithinGroup(call)
        + (call.filter() == null ? "" : " FILTER (WHERE " + formatExpression(call.filter()) + ")");
  }

  private String formatWithinGroup(FunctionCall call) {
    return call.order().isEmpty()
        ? ""
        : call.order().stream()
            .map(
                item ->
                    call.name().matches("listagg|string_agg")
                        ? formatSortItem(item)
                        : formatExpression(item.key())
                            + (item.descending() != call.name().equals("mode") ? " DESC" : ""))
            .collect(joining(", ", " WITHIN GROUP (ORDER BY ", ")"));
  }

  private String formatSortItem(SortItem item) {
    return formatExpression(item.key())
        + (item.descending() ? " DESC" : " ASC")
        + (item.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private String formatWindow(Over over) {
    Specification window = binder.resolveWindow(over.window());
    List<String> clauses = new ArrayList<>();
    if (!window.partitionKeys().isEmpty()) {
      clauses.add("PARTITION BY " + formatList(window.partitionKeys()));
    }
    if (!window.order().isEmpty()) {
      clauses.add(
          window.order().stream()
              .map(this::formatSortItem)
              .collect(joining(", ", "ORDER BY ", "")));
    }
    if (over.call().name().matches("lag|lead")) {
      List<ExpressionNode> arguments = over.call().arguments();
      String offset =
          ((over.call().name().equals("lag") ? "-" : "")
                  + (arguments.size() > 1 ? formatExpression(arguments.get(1)) : "1"))
              .replace("--", "");
      return "(%s ROWS BETWEEN %2$s FOLLOWING AND %2$s FOLLOWING)"
          .formatted(String.join(" ", clauses), offset);
    }
    clauses.add(
        window.frame() instanceof FrameClause frame
            ? "%s BETWEEN %s AND %s"
                .formatted(
                    frame.rows() ? "ROWS" : "RANGE",
                    formatBound(frame.start()),
                    formatBound(frame.end()))
            : window.order().isEmpty()
                ? "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
                : (over.call().name().matches("row_number|.*rank|ntile") ? "ROWS" : "RANGE")
                    + " BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW");
    return "(" + String.join(" ", clauses) + ")";
  }

  private String formatBound(FrameBound bound) {
    return (bound.offset() == null ? "" : formatExpression(bound.offset()) + " ")
        + bound.kind().name().replace('_', ' ');
  }

  private String formatCase(Case node) {
    String operand = node.operand() == null ? null : formatExpression(node.operand());
    StringBuilder text = new StringBuilder("CASE");
    for (int index = 0; index < node.conditions().size(); index++) {
      String condition = formatExpression(node.conditions().get(index));
      text.append(" WHEN ")
          .append(operand == null ? condition : "(" + operand + " = " + condition + ")")
          .append(" THEN ")
          .append(formatExpression(node.results().get(index)));
    }
    // The parser supplies a missing ELSE at the position of the whole CASE.
    boolean hasElse = !node.otherwise().span().equals(node.span());
    return text + (hasElse ? " ELSE " + formatExpression(node.otherwise()) : "") + " END";
  }

  private String formatOperation(Operation node) {
    List<String> operands = Lists.map(node.operands(), this::formatExpression);
    String first = operands.getFirst();
    String rest = String.join(", ", operands.subList(1, operands.size()));
    if (node.operator() == Operator.LIKE && operands.size() == 3) {
      return CallNames.formatCall("like", operands);
    }
    if (node.operator() == Operator.SUBSCRIPT
        && binder
            .environment
            .getSettings()
            .findValue(LEGACY_SUBSCRIPT_NAMES)
            .filter("true"::equals)
            .isEmpty()
        && node.operands().getLast() instanceof Constant(_, Literal(String _, _))
        && findType(node.operands().getFirst()) instanceof DataType type
        && (type.kind() == TypeKind.STRUCT
            || (type.kind() == TypeKind.ARRAY && type.elementType().kind() == TypeKind.STRUCT))) {
      return first + "." + rest;
    }
    if (node.operator() == Operator.AND || node.operator() == Operator.OR) {
      return operands.stream()
          .limit(MAX_NAME_LENGTH)
          .reduce((left, right) -> "(" + left + " " + node.operator() + " " + right + ")")
          .orElseThrow();
    }
    return Objects.requireNonNullElseGet(
            findDatetimeTemplate(node), () -> getTemplate(node.operator()))
        .formatted(first, rest);
  }

  /** Spark names datetime arithmetic after the function that it resolves to. */
  private @Nullable String findDatetimeTemplate(Operation node) {
    boolean isSum = node.operator() == Operator.ADD;
    if (node.operator() == Operator.MULTIPLY) {
      return findType(node.operands().getLast()) instanceof DataType type && type.isInterval()
          ? "(%2$s * %1$s)"
          : null;
    }
    if (!isSum && node.operator() != Operator.SUBTRACT) {
      return null;
    }
    DataType left = findType(node.operands().getFirst());
    DataType right = findType(node.operands().getLast());
    if (left == null || right == null) {
      return null;
    }
    boolean isSwapped = isSum && (left.isInterval() || left.isInteger());
    DataType start = isSwapped ? right : left;
    DataType amount = isSwapped ? left : right;
    String startText = isSwapped ? "%2$s" : "%1$s";
    String amountText = isSwapped ? "%1$s" : "%2$s";
    boolean isDate = start.equals(DataType.DATE);
    if (isDate && amount.isInteger()) {
      return (isSum ? "date_add(%s, %s)" : "date_sub(%s, %s)").formatted(startText, amountText);
    }
    if (isDate && amount.equals(DataType.interval(IntervalField.DAY, IntervalField.DAY))) {
      String days = "extractansiintervaldays(" + amountText + ")";
      return "date_add(%s, %s)".formatted(startText, isSum ? days : "(- " + days + ")");
    }
    return (amount.isInterval() || amount.equals(TypeCoercion.CALENDAR_INTERVAL))
            && (isDate || start.isTimestamp() || start.equals(DataType.VARCHAR))
        ? startText + (isSum ? " + " : " - ") + amountText
        : null;
  }

  private @Nullable DataType findType(ExpressionNode node) {
    return binder.findValue(node) instanceof Expression value ? value.type() : null;
  }

  private static String formatInterval(IntervalConstant interval) {
    return IntervalLiteral.parseInterval(interval) instanceof Literal(Number amount, DataType type)
        ? IntervalText.formatInterval(type, amount.longValue())
        : "INTERVAL '" + interval.text() + "'";
  }

  /** Returns a format for the first operand and the list of the others. */
  private static String getTemplate(Operator operator) {
    return switch (operator) {
      case NOT -> "(NOT %s)";
      case IS_NULL -> "(%s IS NULL)";
      case IS_NOT_NULL -> "(%s IS NOT NULL)";
      case IS_TRUE -> "(%s <=> true)";
      case IS_FALSE -> "(%s <=> false)";
      case EQUAL -> "(%s = %s)";
      case NOT_EQUAL -> "(NOT (%s = %s))";
      case LESS_THAN -> "(%s < %s)";
      case LESS_THAN_OR_EQUAL -> "(%s <= %s)";
      case GREATER_THAN -> "(%s > %s)";
      case GREATER_THAN_OR_EQUAL -> "(%s >= %s)";
      case IS_DISTINCT_FROM -> "(NOT (%s <=> %s))";
      case IS_NOT_DISTINCT_FROM -> "(%s <=> %s)";
      case IN -> "(%s IN (%s))";
      case LIKE -> "%s LIKE %s";
      case RLIKE -> "RLIKE(%s, %s)";
      case ADD -> "(%s + %s)";
      case SUBTRACT -> "(%s - %s)";
      case MULTIPLY -> "(%s * %s)";
      case DIVIDE -> "(%s / %s)";
      case MODULO -> "(%s %% %s)";
      case INTEGER_DIVIDE -> "(%s div %s)";
      case NEGATE -> "(- %s)";
      case UNARY_PLUS -> "(+ %s)";
      case BITWISE_NOT -> "~%s";
      case BITWISE_AND -> "(%s & %s)";
      case BITWISE_OR -> "(%s | %s)";
      case BITWISE_XOR -> "(%s ^ %s)";
      case SHIFT_LEFT -> "(%s << %s)";
      case SHIFT_RIGHT -> "(%s >> %s)";
      case SHIFT_RIGHT_UNSIGNED -> "(%s >>> %s)";
      case SUBSCRIPT -> "%s[%s]";
      default -> operator.name().toLowerCase(Locale.ROOT) + "(%s, %s)";
    };
  }
}
