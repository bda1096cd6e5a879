package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createString;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.sql.logical.Relation;
import io.willow.sql.parser.Token;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name as a column, an alias of the select list or a column of an outer query, in that
 * order. An alias comes first in ORDER BY, and where an aggregation has removed the column.
 */
final class NameResolver {
  private final ExpressionBinder binder;
  private final Map<String, SqlNode> aliases = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private boolean prefersAliases;

  NameResolver(ExpressionBinder binder) {
    this.binder = binder;
  }

  void enterSelectList(SqlSelect select) {
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlCall call && call.getKind() == SqlKind.AS) {
        aliases.putIfAbsent(call.<SqlIdentifier>operand(1).getSimple(), call.operand(0));
      }
    }
    for (SqlNode key : requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY)) {
      // Spark names a time window after its function.
      if (TimeWindows.isTimeWindow(key)) {
        aliases.putIfAbsent(FunctionCalls.getName((SqlCall) key), key);
      }
    }
  }

  void enterOrderBy(SqlSelect select) {
    prefersAliases = true;
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlIdentifier name && !name.isSimple() && !name.isStar()) {
        aliases.putIfAbsent(name.names.getLast(), name);
      }
    }
  }

  Expression bindIdentifier(SqlIdentifier identifier) {
    if (Operators.isMarker(identifier, "$lambda")) {
      throw Errors.createInvalid("A lambda is allowed only as an argument of a function");
    }
    List<String> names = Operators.isMarker(identifier, "$all") ? List.of("all") : identifier.names;
    Token token = binder.environment.source().getFirstToken(identifier);
    boolean mayBeString = identifier.isSimple() && token.kind() == Token.Kind.DOUBLE_QUOTED;
    // In x + 1 AS x, and in IF(type = "click", 1, 0) AS click, the alias is not defined yet.
    boolean followsAlias =
        aliases.get(names.getFirst()) instanceof SqlNode definition
            && definition.getParserPosition().getEndLineNum()
                < identifier.getParserPosition().getLineNum();
    return (followsAlias && !isTableQualified(names) && (prefersAliases || !hasUsableColumn(names))
            ? bindAlias(names)
            : binder.scope.findColumn(names))
        .or(() -> findOuterColumn(names))
        .or(() -> mayBeString ? Optional.of(createString(token.text())) : bindAlias(names))
        .orElseGet(() -> bindPredefinedName(String.join(".", names)));
  }

  /**
   * Returns {@code call} if it is a GROUP BY expression over a column that an alias hides, as in
   * {@code SELECT lower(x) AS x ... GROUP BY lower(x) HAVING lower(x) = 'a'}.
   */
  @Nullable Expression findHiddenGroupingKey(SqlCall call) {
    Grouping grouping = binder.grouping;
    if (grouping == null || prefersAliases || !mentionsAlias(call)) {
      return null;
    }
    try {
      Expression value =
          new ExpressionBinder(
                  new BoundQuery(Relation.Values.SINGLE_ROW, binder.scope.columns()),
                  binder.environment)
              .bindOperand(call);
      return grouping.keys().containsKey(value) ? value : null;
    } catch (WillowException needsAliasOrAggregate) {
      return null;
    }
  }

  private boolean mentionsAlias(@Nullable SqlNode node) {
    return switch (node) {
      case SqlIdentifier name -> aliases.containsKey(name.names.getFirst());
      case SqlNodeList list -> list.stream().anyMatch(this::mentionsAlias);
      case SqlCall call when !call.isA(SqlKind.QUERY) ->
          Operators.flattenOperands(call).stream().anyMatch(this::mentionsAlias);
      case null, default -> false;
    };
  }

  private boolean isTableQualified(List<String> names) {
    return (binder.environment.outer() instanceof ExpressionBinder outer
            && outer.names.isTableQualified(names))
        || IntStream.range(1, names.size())
            .mapToObj(length -> String.join(".", names.subList(0, length)))
            .anyMatch(
                prefix ->
                    binder.scope.columns().stream()
                        .anyMatch(column -> column.matchesQualifier(prefix)));
  }

  private boolean hasUsableColumn(List<String> names) {
    return binder
        .scope
        .findColumn(names)
        .filter(column -> binder.findUngroupedColumn(column).isEmpty())
        .isPresent();
  }

  /** Reads {@code names} as an alias and struct fields. */
  private Optional<Expression> bindAlias(List<String> names) {
    SqlNode definition = aliases.remove(names.getFirst());
    if (definition == null) {
      return Optional.empty();
    }
    // Inside an aliased expression, names mean what they mean in the select list.
    boolean previousPreference = prefersAliases;
    prefersAliases = false;
    Expression value = binder.lambdas.bindWithoutParameters(definition);
    prefersAliases = previousPreference;
    aliases.put(names.getFirst(), definition);
    if (names.size() > 1 && !NestedValues.hasField(value.type(), names.get(1))) {
      return binder.scope.findColumn(names);
    }
    for (String field : names.subList(1, names.size())) {
      value = NestedValues.createFieldAccess(value, field);
    }
    return Optional.of(value);
  }

  private Optional<Expression> findOuterColumn(List<String> names) {
    Optional<Expression> column = Optional.empty();
    for (ExpressionBinder outer = binder.environment.outer();
        column.isEmpty() && outer != null;
        outer = outer.environment.outer()) {
      column = outer.scope.findColumn(names).map(outer::applyGrouping);
    }
    return column;
  }

  private Expression bindPredefinedName(String name) {
    if (name.matches("(?i)current_date|current_timestamp")) {
      return FunctionCalls.createFunctionCall(
          name.toLowerCase(Locale.ROOT), List.of(), binder.environment);
    }
    if (binder.grouping instanceof Grouping grouping && name.equalsIgnoreCase("grouping__id")) {
      return grouping.createGroupingId(List.of());
    }
    throw Errors.createInvalid(
        "Column "
            + name
            + " does not exist; available columns include "
            + binder.scope.columns().stream().map(NamedColumn::name).limit(20).toList());
  }
}
