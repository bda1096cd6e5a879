package io.willow.connector.hive;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Translates a scan's filters to the metastore's filter language. The result accepts at least their
 * partitions, so it compares only strings: other values have several spellings.
 */
record PartitionFilters(Schema scannedColumns, List<Field> partitionFields) {
  /** The metastore parses a list of alternatives recursively. */
  private static final int MAX_ALTERNATIVE_COUNT = 100;

  /** Needs no escapes, which the language lacks. */
  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\w .:/+@=-]+");

  /** The collation of the metastore's database may order other text differently. */
  private static final Pattern ORDERED_TEXT = Pattern.compile("\\d[\\d :-]*");

  /** Returns an empty text if no filter can be translated. */
  String translateFilters(List<Expression> filters) {
    return filters.stream()
        .flatMap(filter -> translateFilter(filter).stream())
        .collect(Collectors.joining(" and "));
  }

  /** Returns a text that is equal for the scans whose filters select the same partitions. */
  String describeFilters(List<Expression> filters) {
    return filters.stream()
        .filter(this::mayUsePartitionColumn)
        .map(this::describeFilter)
        .sorted()
        .toList()
        .toString();
  }

  private boolean mayUsePartitionColumn(Expression filter) {
    return switch (filter) {
      case Literal _ -> false;
      case ColumnReference reference ->
          partitionFields.contains(scannedColumns.field(reference.index()));
      case Call call -> call.arguments().stream().anyMatch(this::mayUsePartitionColumn);
      default -> true;
    };
  }

  private String describeFilter(Expression filter) {
    return switch (filter) {
      case Literal literal ->
          literal.type() + " " + String.valueOf(literal.value()).length() + " " + literal.value();
      case ColumnReference reference -> scannedColumns.field(reference.index()).name();
      case Call call ->
          call.function()
              + " "
              + call.type()
              + call.arguments().stream().map(this::describeFilter).toList();
      default -> filter + " of " + scannedColumns.names();
    };
  }

  private Optional<String> translateFilter(Expression filter) {
    if (!(filter instanceof Call call)) {
      return Optional.empty();
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case AND ->
          Optional.of(translateFilters(arguments))
              .filter(text -> !text.isEmpty())
              .map(text -> "(" + text + ")");
      case OR -> joinAlternatives(arguments.stream().map(this::translateFilter).toList());
      case IN ->
          joinAlternatives(
              arguments.stream()
                  .skip(1)
                  .map(value -> translateComparison(arguments.getFirst(), "=", value))
                  .toList());
      case EQUAL -> translateOperands(arguments, "=", "=");
      case LESS_THAN -> translateOperands(arguments, "<", ">");
      case LESS_THAN_OR_EQUAL -> translateOperands(arguments, "<=", ">=");
      case GREATER_THAN -> translateOperands(arguments, ">", "<");
      case GREATER_THAN_OR_EQUAL -> translateOperands(arguments, ">=", "<=");
      default -> Optional.empty();
    };
  }

  private static Optional<String> joinAlternatives(List<Optional<String>> alternatives) {
    return alternatives.isEmpty()
            || alternatives.size() > MAX_ALTERNATIVE_COUNT
            || alternatives.contains(Optional.<String>empty())
        ? Optional.empty()
        : Optional.of(
            alternatives.stream()
                .map(Optional::orElseThrow)
                .collect(Collectors.joining(" or ", "(", ")")));
  }

  private Optional<String> translateOperands(
      List<Expression> operands, String operator, String mirrored) {
    return translateComparison(operands.getFirst(), operator, operands.getLast())
        .or(() -> translateComparison(operands.getLast(), mirrored, operands.getFirst()));
  }

  private Optional<String> translateComparison(Expression left, String operator, Expression right) {
    if (!(left instanceof ColumnReference reference
        && right instanceof Literal literal
        && partitionFields.contains(scannedColumns.field(reference.index())))) {
      return Optional.empty();
    }
    String constant =
        switch (literal.value()) {
          case String text
              when (operator.equals("=") ? PLAIN_TEXT : ORDERED_TEXT).matcher(text).matches() ->
              '"' + text + '"';
          case null, default -> null;
        };
    String name = scannedColumns.field(reference.index()).name().toLowerCase(Locale.ROOT);
    return Optional.ofNullable(constant).map(text -> name + " " + operator + " " + text);
  }
}
