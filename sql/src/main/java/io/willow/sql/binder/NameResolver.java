package io.willow.sql.binder;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.UserCalls;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Subquery;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name as a column, an alias of the select list or a column of an outer query, in that
 * order. An alias comes first in ORDER BY, and where an aggregation has removed the column.
 */
final class NameResolver {
  /** Each use of an alias binds its expression again, which a chain of aliases can multiply. */
  private static final int MAX_ALIAS_EXPANSIONS = 50_000;

  private final ExpressionBinder binder;
  private final Map<String, ExpressionNode> aliases = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final List<ColumnName> correlatedNames = new ArrayList<>();
  private final List<ExpressionNode> groupingArguments = new ArrayList<>();

  /** The names that were resolved as the alias of an expression other than a column. */
  private final Set<ExpressionNode> computedNames =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private List<NamedColumn> outputs = List.of();
  private boolean prefersAliases;
  private boolean isInHaving;
  private int aliasExpansionCount;

  NameResolver(ExpressionBinder binder) {
    this.binder = binder;
  }

  void enterSelectList(Select select) {
    for (ExpressionNode item : select.items()) {
      if (item instanceof Alias alias && alias.names().size() == 1) {
        aliases.putIfAbsent(alias.names().getFirst(), alias.value());
      }
    }
    for (ExpressionNode key :
        select.groupBy().items().stream().flatMap(NameResolver::streamKeys).toList()) {
      // Spark names a time window after its function.
      if (key instanceof FunctionCall call && TimeWindows.isTimeWindow(call)) {
        aliases.putIfAbsent(call.name(), call);
      }
    }
  }

  private static Stream<ExpressionNode> streamKeys(ExpressionNode item) {
    return item instanceof ExpressionNode.GroupingSets sets
        ? sets.elements().stream().flatMap(NameResolver::streamKeys)
        : item.listRowFields().stream();
  }

  /** Runs {@code action}, in which {@code k} can also name the selected column {@code t.k}. */
  void runInHaving(Select select, Runnable action) {
    Set<String> ownNames = Set.copyOf(aliases.keySet());
    isInHaving = true;
    addQualifiedColumns(select);
    action.run();
    isInHaving = false;
    aliases.keySet().retainAll(ownNames);
  }

  /** Returns the names in a bound {@code subquery} that refer to this query's columns. */
  List<ColumnName> listCorrelatedNames(Subquery subquery) {
    return Lists.filter(
        correlatedNames,
        name ->
            name.span().start() >= subquery.query().span().start()
                && name.span().end() <= subquery.query().span().end());
  }

  boolean isAlias(ColumnName name) {
    return aliases.containsKey(name.parts().getFirst());
  }

  /** Returns whether the bound {@code node} names a column, directly or through aliases. */
  boolean isPlainColumn(ExpressionNode node) {
    return node instanceof ExpressionNode.BoundColumn
        || (node instanceof ColumnName && !computedNames.contains(node));
  }

  void enterOrderBy(Select select, List<NamedColumn> selectOutputs) {
    outputs = selectOutputs;
    groupingArguments.clear();
    prefersAliases = true;
    // A generator is bound only once, so its alias is found among the outputs.
    aliases.values().removeIf(Generators::isGenerator);
    addQualifiedColumns(select);
  }

  /**
   * Makes {@code k} an alias of the selected column {@code t.k}, unless {@code u.k} is selected.
   */
  private void addQualifiedColumns(Select select) {
    Map<String, List<ColumnName>> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (ExpressionNode item : select.items()) {
      for (ColumnName name : listQualifiedColumns(item)) {
        columnsByName.computeIfAbsent(name.parts().getLast(), _ -> new ArrayList<>()).add(name);
      }
    }
    columnsByName.forEach(
        (name, columns) -> {
          if (columns.size() == 1
              || columns.stream()
                      .map(column -> binder.scope.findColumn(column.parts()))
                      .distinct()
                      .count()
                  == 1) {
            aliases.putIfAbsent(name, columns.getFirst());
          }
        });
  }

  private List<ColumnName> listQualifiedColumns(ExpressionNode item) {
    return switch (item) {
      case ColumnName name when !name.isSimple() -> List.of(name);
      case ExpressionNode.Star star when isInHaving && !star.qualifier().isEmpty() ->
          binder.scope.expandStar(star).stream()
              .filter(column -> binder.scope.isAmbiguous(column.name()))
              .map(
                  column ->
                      new ColumnName(
                          star.span(), Lists.concat(star.qualifier(), List.of(column.name()))))
              .toList();
      default -> List.of();
    };
  }

  Expression bindIdentifier(ColumnName identifier) {
    List<String> names = identifier.parts();

    // In x + 1 AS x, the alias is not defined yet.
    boolean followsAlias =
        aliases.get(names.getFirst()) instanceof ExpressionNode definition
            && definition.span().end() <= identifier.span().start();
    return (followsAlias && !isTableQualified(names) && (prefersAliases || !hasUsableColumn(names))
            ? bindAlias(identifier)
            : findOutput(names).or(() -> binder.scope.findColumn(names)))
        .or(() -> findOuterColumn(identifier))
        .or(() -> bindAlias(identifier))
        .or(
            () ->
                Optional.ofNullable(binder.environment.getSettings().findVariable(names))
                    .map(variable -> Definitions.bindVariable(variable, binder.environment)))
        .orElseGet(() -> bindPredefinedName(String.join(".", names)));
  }

  /**
   * Returns the expression of the select list for which {@code key} stands in GROUP BY, or null.
   */
  @Nullable ExpressionNode findAliasedItem(ExpressionNode key) {
    return key instanceof ColumnName name
            && name.isSimple()
            && binder.scope.findColumn(name.parts()).isEmpty()
            && findOuterColumn(name).isEmpty()
        ? aliases.get(name.parts().getFirst())
        : null;
  }

  /**
   * Returns the value of {@code node} if it is a GROUP BY expression that must be recognized as a
   * whole. That holds for the keys of grouping sets, and for a key over a column that an alias
   * hides, as in {@code SELECT lower(x) AS x ... GROUP BY lower(x) HAVING lower(x) = 'a'}.
   */
  @Nullable Expression findGroupingKey(ExpressionNode node) {
    if (!(binder.grouping instanceof Grouping grouping) || binder.environment.isMacro()) {
      return null;
    }
    boolean mentionsAlias = mentionsName(node, this::isAlias);
    if (grouping.hasSets()) {
      if (node instanceof FunctionCall call && call.name().matches("grouping(_id)?")) {
        groupingArguments.addAll(call.arguments());
      }

      for (GroupingKey key : grouping.outputs().keySet()) {
        if (node.equals(key.item())) {
          return grouping.outputs().get(key);
        }
      }
      // Each binding of a subquery has its own columns, so it equals no key.
      boolean mayBeKey = node.streamOwnNodes().noneMatch(Subquery.class::isInstance);
      if (mayBeKey
          && !(prefersAliases && (mentionsAlias || readsOnlyOutputs(node)))
          && bindOverInput(node) instanceof Expression value
          && grouping.findOutput(GroupingKey.create(node, value, binder))
              instanceof ColumnReference output) {
        return output;
      }
      if (mayBeKey && isInHaving && findRepeatedItem(node, grouping) instanceof Expression output) {
        return output;
      }
    }
    return mentionsAlias
            && !prefersAliases
            && !(node instanceof ColumnName)
            && mentionsName(node, name -> isAlias(name) && !hasUsableColumn(name.parts()))
            && bindOverInput(node) instanceof Expression value
            && grouping.keys().containsKey(value)
        ? value
        : null;
  }

  /** ORDER BY computes such an expression from the result's columns, even if it is a key. */
  private boolean readsOnlyOutputs(ExpressionNode node) {
    // Spark then refuses grouping() of such a key, so with that call the keys keep their meaning.
    return groupingArguments.stream().allMatch(ColumnName.class::isInstance)
        && mentionsName(node, _ -> true)
        && !mentionsName(node, name -> findOutput(name.parts()).isEmpty());
  }

  /** Returns the output of a key, given by alias or position, that {@code node} repeats. */
  private @Nullable Expression findRepeatedItem(ExpressionNode node, Grouping grouping) {
    if (node instanceof ColumnName || !(bindOverInput(node) instanceof Expression value)) {
      return null;
    }
    GroupingKey repeated = GroupingKey.create(node, value, binder);
    for (GroupingKey key : grouping.outputs().keySet()) {
      if (key.item() != null && key.stripAlias().isEquivalentTo(repeated)) {
        return grouping.outputs().get(key);
      }
    }
    return null;
  }

  /** Returns null unless {@code node} is valid with only the columns of the FROM clause. */
  private @Nullable Expression bindOverInput(ExpressionNode node) {
    if (node instanceof Subquery
        || mentionsName(node, name -> binder.lambdas.findParameter(name.parts()).isPresent())) {
      return null;
    }
    try {
      return binder.createInputBinder().bindOperand(node);
    } catch (WillowException needsAliasOrAggregate) {
      return null;
    }
  }

  private static boolean mentionsName(Node node, Predicate<ColumnName> matches) {
    return node instanceof ColumnName name
        ? matches.test(name)
        : !(node instanceof QueryNode)
            && node.listChildren().stream().anyMatch(child -> mentionsName(child, matches));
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

  /** Finds, for ORDER BY, an output that a generator, a star or a cast has named. */
  private Optional<Expression> findOutput(List<String> names) {
    List<NamedColumn> matches =
        Lists.filter(outputs, output -> output.name().equalsIgnoreCase(names.getFirst()));
    return prefersAliases
            && matches.size() == 1
            && !isTableQualified(names)
            && (names.size() == 1
                || NestedValues.hasField(matches.getFirst().value().type(), names.get(1)))
        ? new Scope(matches).findColumn(names)
        : Optional.empty();
  }

  private boolean hasUsableColumn(List<String> names) {
    return !(binder.grouping != null && binder.scope.isAmbiguous(names.getFirst()))
        && binder
            .scope
            .findColumn(names)
            .filter(column -> binder.findUngroupedColumn(column).isEmpty())
            .isPresent();
  }

  /** Reads {@code identifier} as an alias and struct fields. */
  private Optional<Expression> bindAlias(ColumnName identifier) {
    List<String> names = identifier.parts();
    ExpressionNode definition = aliases.get(names.getFirst());
    if (definition == null || containsNode(definition, identifier)) {
      return Optional.empty();
    }
    aliases.remove(names.getFirst());
    if (++aliasExpansionCount > MAX_ALIAS_EXPANSIONS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "With its aliases expanded, the SELECT uses them more than %,d times, which is the limit. Compute the first aliases in a subquery"
              .formatted(MAX_ALIAS_EXPANSIONS));
    }
    // Inside an aliased expression, names mean what they mean in the select list.
    boolean previousPreference = prefersAliases;
    boolean wasInHaving = isInHaving;
    prefersAliases = false;
    isInHaving = false;
    Expression value = binder.lambdas.bindWithoutParameters(definition);
    prefersAliases = previousPreference;
    isInHaving = wasInHaving;
    aliases.put(names.getFirst(), definition);
    if (UserCalls.isNondeterministic(value)) {
      value = binder.rememberValue(definition, binder.assignColumn(binder.applyGrouping(value)));
    }
    if (names.size() > 1 && !NestedValues.hasField(value.type(), names.get(1))) {
      return binder.scope.findColumn(names);
    }
    if (!isPlainColumn(definition)) {
      computedNames.add(identifier);
    }
    for (String field : names.subList(1, names.size())) {
      value = NestedValues.createFieldAccess(value, field);
    }
    return Optional.of(value);
  }

  @SuppressWarnings("ReferenceEquality") // An equal name may be outside the item.
  private static boolean containsNode(ExpressionNode item, ColumnName name) {
    return item.streamOwnNodes().anyMatch(node -> node == name);
  }

  private Optional<Expression> findOuterColumn(ColumnName name) {
    Optional<Expression> column = Optional.empty();
    for (ExpressionBinder outer = binder.environment.outer();
        column.isEmpty() && outer != null;
        outer = outer.environment.outer()) {
      column = outer.scope.findColumn(name.parts()).map(outer::applyGrouping);
      if (column.isPresent()) {
        outer.names.correlatedNames.add(name);
      }
    }
    return column;
  }

  private Expression bindPredefinedName(String name) {
    if (name.matches("(?i)current_date|current_timestamp")) {
      return FunctionCalls.createFunctionCall(
          name.toLowerCase(Locale.ROOT), List.of(), binder.environment);
    }
    if (name.matches("(?i)current_user|session_user")) {
      return FunctionCalls.createFunctionCall("current_user", List.of(), binder.environment);
    }
    if (name.matches("(?i)_metadata\\.\\w+")) {
      return ScanMetadata.bindField(name.substring(name.indexOf('.') + 1), binder);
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
