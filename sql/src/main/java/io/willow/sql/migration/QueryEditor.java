package io.willow.sql.migration;

import static org.apache.spark.sql.catalyst.parser.SqlBaseLexer.*;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.parser.SqlLexer;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Over;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.SourceText;
import io.willow.sql.syntax.Span;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Collects the edits that rules make to the text of one statement, by the nodes of its tree. */
final class QueryEditor {
  /**
   * Replaces the characters from {@code start} to {@code end}. Among edits at one offset, those
   * with a lower {@code rank} come first, so that wrappers nest.
   */
  private record Edit(int start, int end, int rank, String text) {}

  private final ParsedQuery query;
  private final List<Node> nodes;
  private final IdentityHashMap<Node, Node> parents = new IdentityHashMap<>();
  private final NavigableMap<Integer, Token> tokensByStart = new TreeMap<>();

  /** A set, because the parser repeats some operands in the tree. */
  private final Set<Edit> edits = new LinkedHashSet<>();

  QueryEditor(ParsedQuery query) {
    this.query = query;
    nodes = query.getRoot().listNodes();
    nodes.forEach(node -> node.listChildren().forEach(child -> parents.put(child, node)));
    SqlLexer.readTokens(query.getText()).stream()
        .filter(token -> !SqlLexer.isComment(token))
        .forEach(token -> tokensByStart.put(token.getStartIndex(), token));
  }

  /** Throws if {@code hasChanged}, since the text then has no provable equivalent. */
  static void rejectIf(boolean hasChanged, String construct) {
    if (hasChanged) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "The result of " + construct + " has changed");
    }
  }

  ParsedQuery getQuery() {
    return query;
  }

  /** Returns the nodes of {@code type}, each before those below it. */
  <T extends Node> List<T> listNodes(Class<T> type) {
    return nodes.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Includes the calls of window functions. */
  List<FunctionCall> listCalls(String namePattern) {
    return Stream.concat(
            listNodes(FunctionCall.class).stream(), listNodes(Over.class).stream().map(Over::call))
        .filter(call -> call.name().matches(namePattern))
        .toList();
  }

  @Nullable Node findParent(Node node) {
    return parents.get(node);
  }

  /** Returns the SELECT in whose clauses {@code node} is. */
  @Nullable Select findSelect(Node node) {
    Node ancestor = findParent(node);
    while (ancestor != null && !(ancestor instanceof Select)) {
      ancestor = findParent(ancestor);
    }
    return (Select) ancestor;
  }

  String getText(Node node) {
    return query.getText().substring(node.span().start(), node.span().end());
  }

  /** Is equal for two nodes that differ only in white space and letter case. */
  String normalizeText(Node node) {
    return tokensByStart.subMap(node.span().start(), node.span().end()).values().stream()
        .map(
            token ->
                token.getType() == STRING_LITERAL
                    ? token.getText()
                    : token.getText().toLowerCase(Locale.ROOT).replace("`", ""))
        .collect(Collectors.joining(" "));
  }

  void wrapNode(Node node, String prefix, String suffix) {
    wrapSpan(node.span(), prefix, suffix);
  }

  private void wrapSpan(Span span, String prefix, String suffix) {
    int length = span.end() - span.start();
    edits.add(new Edit(span.start(), span.start(), Integer.MAX_VALUE - 1 - length, " " + prefix));
    edits.add(new Edit(span.end(), span.end(), length, suffix + " "));
  }

  void castNode(Node node, String type) {
    wrapNode(node, "CAST(", " AS " + type + ")");
  }

  /** The span of a select item omits its parentheses. */
  void addAlias(ExpressionNode item, String name) {
    Span span = item.span();
    while (tokensByStart.lowerEntry(span.start()) instanceof Map.Entry<Integer, Token> before
        && before.getValue().getType() == LEFT_PAREN
        && tokensByStart.ceilingEntry(span.end()) instanceof Map.Entry<Integer, Token> after
        && after.getValue().getType() == RIGHT_PAREN) {
      span = new Span(before.getKey(), after.getKey() + 1);
    }
    edits.add(
        new Edit(
            span.end(),
            span.end(),
            SourceText.MAX_CHARACTERS + 1,
            " AS " + TableScope.quoteName(name) + " "));
  }

  /** No other edit of the same pass may be inside {@code node}. */
  void replaceNode(Node node, String text) {
    replaceRange(node.span().start(), node.span().end(), text);
  }

  void replaceRange(int start, int end, String text) {
    edits.add(new Edit(start, end, Integer.MAX_VALUE, text));
  }

  /** Replaces the first token of {@code type} at or after {@code offset}. */
  void replaceToken(int offset, int type, String text) {
    Token token = findToken(offset, type);
    replaceRange(token.getStartIndex(), token.getStopIndex() + 1, text);
  }

  Token findToken(int offset, int type) {
    return tokensByStart.tailMap(offset).values().stream()
        .filter(token -> token.getType() == type)
        .findFirst()
        .orElseThrow();
  }

  Token findPrecedingToken(int offset, int type) {
    return tokensByStart.headMap(offset, false).descendingMap().values().stream()
        .filter(token -> token.getType() == type)
        .findFirst()
        .orElseThrow();
  }

  List<Token> listTokens() {
    return List.copyOf(tokensByStart.values());
  }

  void renameCall(FunctionCall call, String name) {
    replaceRange(
        call.span().start(), findToken(call.span().start(), LEFT_PAREN).getStartIndex(), name);
  }

  boolean hasEdits() {
    return !edits.isEmpty();
  }

  String applyEdits() {
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (Edit edit :
        edits.stream()
            .sorted(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::rank))
            .toList()) {
      rejectIf(edit.start < offset, "a nested expression");
      text.append(query.getText(), offset, edit.start).append(edit.text);
      offset = edit.end;
    }
    return text.append(query.getText().substring(offset)).toString().strip();
  }
}
