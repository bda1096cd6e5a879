package io.willow.sql.migration;

import static io.willow.sql.migration.QueryEditor.rejectIf;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.binder.AggregationBinder;
import io.willow.sql.binder.ExpressionTypes;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * In formats 1 to 6, the keys of grouping sets were one key if they had the same value, however
 * they were written. Now each alias and position is a key of its own.
 *
 * @param inputNames the columns of the FROM clause, which hide aliases
 */
record Version2GroupingKeys(
    QueryEditor editor, Select select, List<String> inputNames, ExpressionTypes types) {
  static void rewriteKeys(QueryEditor editor, FromClauses clauses, ExpressionTypes types) {
    editor.listNodes(Select.class).stream()
        .filter(Version2Rules::hasGroupingSets)
        .forEach(
            select ->
                new Version2GroupingKeys(editor, select, clauses.listColumns(select.from()), types)
                    .rewriteKeys());
  }

  private void rewriteKeys() {
    List<List<ExpressionNode>> groups = new ArrayList<>();
    select.groupBy().items().forEach(item -> addKeyGroups(item, groups));
    List<ExpressionNode> allKeys =
        Lists.concat(
            groups.stream().flatMap(List::stream).toList(), select.groupBy().declaredKeys());
    rejectEquivalentKeys(allKeys);
    rejectAmbiguousOutputs(allKeys);
    allKeys.stream()
        .collect(Collectors.groupingBy(key -> editor.normalizeText(resolveKey(key))))
        .forEach(
            (value, keys) -> {
              rejectOtherOperandOrder(value, allKeys);
              Set<Integer> spellings =
                  keys.stream().map(this::findItemIndex).collect(Collectors.toSet());
              if (spellings.size() < 2) {
                return;
              }
              if (resolveKey(keys.getFirst()).containsNode(ColumnName.class::isInstance)) {
                keys.stream()
                    .filter(key -> findItemIndex(key) >= 0)
                    .forEach(key -> editor.replaceNode(key, editor.getText(resolveKey(key))));
              } else {
                rejectSeparateConstants(value, spellings, groups);
              }
            });
  }

  /**
   * Whether two spellings of a value, such as {@code s} and {@code string(s)}, are one key has
   * changed.
   */
  private void rejectEquivalentKeys(List<ExpressionNode> keys) {
    Map<Object, ExpressionNode> keysByValue = new HashMap<>();
    for (ExpressionNode key : Lists.map(keys, this::resolveKey)) {

      if (types.findValue(key) instanceof Expression value && !(value instanceof Literal)) {
        // The operands of these may be in any order.
        Object identity =
            key instanceof ExpressionNode.Operation && value instanceof Expression.Call call
                ? Set.copyOf(call.arguments())
                : value;
        ExpressionNode other = keysByValue.computeIfAbsent(identity, _ -> key);
        rejectIf(
            !editor.normalizeText(other).equals(editor.normalizeText(key))
                && !(key instanceof ColumnName && other instanceof ColumnName),
            "grouping sets with two keys of the same value");
      }
    }
  }

  /**
   * If a column is a key and is part of another one, an expression may be computed from either, and
   * the choice has changed.
   */
  private void rejectAmbiguousOutputs(List<ExpressionNode> keys) {
    Set<String> plainColumns = new HashSet<>();
    Set<String> computedColumns = new HashSet<>();
    for (ExpressionNode key : Lists.map(keys, this::resolveKey)) {
      (key instanceof ColumnName ? plainColumns : computedColumns).addAll(listColumnNames(key));
    }
    plainColumns.retainAll(computedColumns);
    Set<Integer> keyItems = keys.stream().map(this::findItemIndex).collect(Collectors.toSet());
    Set<String> keyTexts =
        keys.stream()
            .filter(key -> findItemIndex(key) < 0)
            .map(editor::normalizeText)
            .collect(Collectors.toSet());
    List<ExpressionNode> outputs = new ArrayList<>(Stream.ofNullable(select.having()).toList());
    IntStream.range(0, select.items().size())
        .filter(index -> !keyItems.contains(index))
        .forEach(index -> outputs.add(select.items().get(index).stripAlias()));
    for (ExpressionNode output : outputs) {
      rejectIf(
          !(output instanceof ColumnName)
              && !keyTexts.contains(editor.normalizeText(output))
              && !Collections.disjoint(listColumnNames(output), plainColumns),
          "an expression over a column that is in two keys of grouping sets");
    }
  }

  /** Omits the arguments of aggregates and of {@code grouping}. */
  private static List<String> listColumnNames(Node node) {
    return switch (node) {
      case ColumnName name -> List.of(name.parts().getLast().toLowerCase(Locale.ROOT));
      case ExpressionNode.FunctionCall call
          when call.name().startsWith("grouping")
              || (AggregationBinder.hasAggregate(call)
                  && call.arguments().stream().noneMatch(AggregationBinder::hasAggregate)) ->
          List.of();
      default ->
          node.listChildren().stream().flatMap(child -> listColumnNames(child).stream()).toList();
    };
  }

  /** Adds the keys of {@code item}, in the groups that a set has wholly or not at all. */
  private static void addKeyGroups(ExpressionNode item, List<List<ExpressionNode>> groups) {
    if (item instanceof GroupingSets sets) {
      sets.elements().forEach(element -> addKeyGroups(element, groups));
    } else {
      groups.add(item.listRowFields());
    }
  }

  /** {@code 1 = id} was not the key {@code id = 1}. */
  private void rejectOtherOperandOrder(String value, List<ExpressionNode> allKeys) {
    List<String> tokens = sortTokens(value);
    Set<String> keys =
        allKeys.stream()
            .map(key -> editor.normalizeText(resolveKey(key)))
            .collect(Collectors.toSet());
    rejectIf(
        select.items().stream()
            .flatMap(ExpressionNode::streamOwnNodes)
            .map(editor::normalizeText)
            .anyMatch(text -> !keys.contains(text) && sortTokens(text).equals(tokens)),
        "a key of grouping sets with its operands in another order");
  }

  private static List<String> sortTokens(String normalizedText) {
    return Stream.of(normalizedText.split(" ")).sorted().toList();
  }

  /** Equal constants give the same rows as one key if each set has all of them or none. */
  private void rejectSeparateConstants(
      String value, Set<Integer> itemIndexes, List<List<ExpressionNode>> groups) {
    boolean areAlwaysTogether =
        groups.stream()
            .map(group -> Lists.map(group, this::findItemIndex))
            .allMatch(
                group ->
                    group.containsAll(itemIndexes) || Collections.disjoint(group, itemIndexes));
    boolean readsAllBits =
        editor.listTokens().stream()
            .anyMatch(token -> token.getText().matches("(?i)grouping__?id"));
    long itemCount =
        select.items().stream()
            .filter(item -> editor.normalizeText(item.stripAlias()).equals(value))
            .count();
    rejectIf(
        !areAlwaysTogether || readsAllBits || itemCount > itemIndexes.size(),
        "grouping sets with two keys of the same value");
  }

  /** Returns the index of the select item that an alias or a position stands for, or -1. */
  private int findItemIndex(ExpressionNode key) {
    List<ExpressionNode> items = select.items();
    if (key instanceof Constant(_, Literal(Integer position, _))) {
      return position >= 1 && position <= items.size() ? position - 1 : -1;
    }

    return IntStream.range(0, items.size())
        .filter(
            index ->
                key instanceof ColumnName name
                    && name.isSimple()
                    && inputNames.stream().noneMatch(name.parts().getFirst()::equalsIgnoreCase)
                    && items.get(index) instanceof Alias alias
                    && alias.names().getFirst().equalsIgnoreCase(name.parts().getFirst()))
        .findFirst()
        .orElse(-1);
  }

  private ExpressionNode resolveKey(ExpressionNode key) {
    int index = findItemIndex(key);
    return index < 0 ? key : select.items().get(index).stripAlias();
  }
}
