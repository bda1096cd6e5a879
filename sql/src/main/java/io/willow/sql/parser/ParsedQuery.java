package io.willow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.FileTable;
import io.willow.sql.syntax.RelationNode.Sample;
import io.willow.sql.syntax.RelationNode.TableName;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The syntax tree of a query, with the text and the session that it was parsed in. */
public final class ParsedQuery {
  public static final String CACHED_RANDOM_ERROR =
      "CACHE TABLE with uuid(), or rand() or TABLESAMPLE without a seed, is not supported: each"
          + " statement would get different values. Use CREATE TABLE AS";

  private static final Pattern SINGLE_FILE_HINT =
      Pattern.compile("(?i)\\b(coalesce|repartition)\\s*\\(\\s*1\\s*[,)]");

  private final QueryNode root;
  private final SourceText source;
  private final SessionSettings settings;
  private final TableScope scope;
  private final Reuse reuse;

  /** Which parts of a query other jobs also evaluate, and expect to give the same rows. */
  private enum Reuse {
    NONE,
    DEFINITIONS,
    RESULT
  }

  ParsedQuery(QueryNode root, SourceText source, SessionSettings settings, TableScope scope) {
    this(root, source, settings, scope, Reuse.NONE);
  }

  private ParsedQuery(
      QueryNode root, SourceText source, SessionSettings settings, TableScope scope, Reuse reuse) {
    this.reuse = reuse;
    this.root = root;
    this.source = source;
    this.settings = settings;
    this.scope = scope;
  }

  /** Returns another query in the same text and session. */
  public ParsedQuery withRoot(QueryNode newRoot) {
    return new ParsedQuery(newRoot, source, settings, scope, reuse);
  }

  /** Marks one of several queries of a statement, which read the same CTEs and views. */
  public ParsedQuery toMultiJob() {
    return new ParsedQuery(root, source, settings, scope, Reuse.DEFINITIONS);
  }

  public boolean isMultiJob() {
    return reuse == Reuse.DEFINITIONS;
  }

  /** Marks the query of CACHE TABLE. */
  ParsedQuery toCached() {
    return new ParsedQuery(root, source, settings, scope, Reuse.RESULT);
  }

  public boolean isCached() {
    return reuse == Reuse.RESULT;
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

  /** Returns whether the statement has the hint COALESCE(1) or REPARTITION(1). */
  public boolean hasSingleFileHint() {
    return source.text().contains("/*+")
        && source.readTokens().stream()
            .filter(SourceText::isPartitionHint)
            .anyMatch(hint -> SINGLE_FILE_HINT.matcher(hint.getText()).find());
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public TableScope getScope() {
    return scope;
  }

  /** Returns the tables and stored views that the query reads, also through temporary views. */
  public List<String> listTableNames() {
    return List.copyOf(collectInputs().tables);
  }

  /** Returns whether the query, or a temporary view that it reads, has unseeded random values. */
  boolean isNondeterministic() {
    return Stream.concat(Stream.of(this), collectInputs().temporaryViews.stream())
        .anyMatch(query -> containsNode(query.root, ParsedQuery::isUnseeded));
  }

  private static boolean isUnseeded(Node node) {
    return (node instanceof Sample sample && sample.seed() == null)
        || (node instanceof FunctionCall call
            && call.isRandom()
            && (call.arguments().isEmpty() || call.name().matches("randstr|uniform|shuffle")));
  }

  public static boolean callsRand(Node root) {
    return containsNode(root, node -> node instanceof FunctionCall call && call.isRandom());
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
    return !collectInputs().temporaryViews.isEmpty();
  }

  private record Inputs(Set<String> tables, Set<ParsedQuery> temporaryViews) {}

  private Inputs collectInputs() {
    Inputs inputs = new Inputs(new LinkedHashSet<>(), new HashSet<>());
    collectInputs(root, Set.of(), inputs);
    return inputs;
  }

  private void collectInputs(Node node, Set<String> localNames, Inputs inputs) {
    switch (node) {
      case TableName table when localNames.contains(TableScope.joinName(table.parts())) -> {}
      case TableName table -> {
        if (!(scope.temporaryViews().get(TableScope.joinName(table.parts()))
            instanceof ParsedQuery view)) {
          inputs.tables.add(scope.resolveName(table.parts()));
          Stream.ofNullable(scope.findOwningTable(table.parts())).forEach(inputs.tables::add);
        } else if (inputs.temporaryViews.add(view)) {
          view.collectInputs(view.root, Set.of(), inputs);
        }
      }
      case FileTable table ->
          inputs.tables.add(TableScope.formatPathName(requireNonNull(table.files().location())));
      case QueryNode.With with -> {
        Set<String> visibleNames = new HashSet<>(localNames);
        for (QueryNode.CommonTable table : with.tables()) {
          collectInputs(table.query(), visibleNames, inputs);
          visibleNames.add(table.name());
        }
        collectInputs(with.body(), visibleNames, inputs);
      }
      default -> {
        for (Node child : node.listChildren()) {
          collectInputs(child, localNames, inputs);
        }
      }
    }
  }
}
