package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.Sample;
import io.willow.sql.syntax.RelationNode.TableName;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The syntax tree of a query, with the text and the session that it was parsed in. */
public final class ParsedQuery {
  private final QueryNode root;
  private final SourceText source;
  private final SessionSettings settings;
  private final TableScope scope;

  ParsedQuery(QueryNode root, ParseContext context, TableScope scope) {
    this.root = root;
    this.source = context.source;
    this.settings = context.settings;
    this.scope = scope;
  }

  public QueryNode getRoot() {
    return root;
  }

  public WillowException createError(ErrorCode code, Node node, String message) {
    return source.createError(code, node.span().start(), message);
  }

  /** Returns whether {@code name} is a string if no column has that name. */
  public boolean mayBeString(ColumnName name) {
    return settings.unknownQuotedNamesAreStrings()
        && name.isSimple()
        && source.text().startsWith("\"", name.span().start());
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public TableScope getScope() {
    return scope;
  }

  /** Returns the tables and stored views that the query reads, also through temporary views. */
  public List<String> listTableNames() {
    Set<String> names = listTransitiveInputs();
    names.removeAll(scope.temporaryViews().keySet());
    return List.copyOf(names);
  }

  private Set<String> listTransitiveInputs() {
    Set<String> names = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(listDirectInputs());
    while (!pending.isEmpty()) {
      String name = pending.removeFirst();
      if (names.add(name) && scope.temporaryViews().get(name) instanceof ParsedQuery view) {
        pending.addAll(view.listDirectInputs());
      }
    }
    return names;
  }

  /** Returns whether the query, or a temporary view that it reads, has unseeded random values. */
  boolean isNondeterministic() {
    return containsNode(root, ParsedQuery::isUnseeded)
        || listTransitiveInputs().stream()
            .map(scope.temporaryViews()::get)
            .anyMatch(view -> view != null && containsNode(view.root, ParsedQuery::isUnseeded));
  }

  private static boolean isUnseeded(Node node) {
    return (node instanceof Sample sample && sample.seed() == null)
        || (node instanceof FunctionCall call
            && call.arguments().isEmpty()
            && call.name().matches("rand|random|uuid"));
  }

  static boolean callsRand(Node root) {
    return containsNode(
        root, node -> node instanceof FunctionCall call && call.name().matches("rand(om)?"));
  }

  /** Returns whether the query's columns can change with those of its tables. */
  public boolean hasStar() {
    return containsNode(
        root,
        node ->
            node instanceof QueryNode.Select select
                && select.items().stream().anyMatch(Star.class::isInstance));
  }

  private static boolean containsNode(Node root, Predicate<Node> predicate) {
    return predicate.test(root)
        || root.listChildren().stream().anyMatch(child -> containsNode(child, predicate));
  }

  boolean readsTemporaryView() {
    return !Collections.disjoint(listDirectInputs(), scope.temporaryViews().keySet());
  }

  private Set<String> listDirectInputs() {
    Set<String> names = new LinkedHashSet<>();
    collectTableNames(root, Set.of(), names);
    return names;
  }

  private void collectTableNames(Node node, Set<String> localNames, Set<String> names) {
    switch (node) {
      case TableName table -> {
        if (!localNames.contains(TableScope.joinName(table.parts()))) {
          names.add(scope.resolveName(table.parts()));
        }
      }
      case QueryNode.With with -> {
        Set<String> visibleNames = new HashSet<>(localNames);
        for (QueryNode.CommonTable table : with.tables()) {
          collectTableNames(table.query(), visibleNames, names);
          visibleNames.add(table.name());
        }
        collectTableNames(with.body(), visibleNames, names);
      }
      default -> {
        for (Node child : node.listChildren()) {
          collectTableNames(child, localNames, names);
        }
      }
    }
  }
}
