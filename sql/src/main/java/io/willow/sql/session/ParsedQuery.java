package io.willow.sql.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.ExpressionNode.Subquery;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.FileTable;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.RelationNode.TableVersion;
import io.willow.sql.syntax.SourceText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a query, with the text and the session that it was parsed in. */
public final class ParsedQuery {

  private final QueryNode root;
  private final SourceText source;
  private final SessionSettings settings;
  private final TableScope scope;
  private final TextParser parser;
  private final boolean isMultiJob;
  private final @Nullable ViewOrigin origin;
  private final List<ViewColumns.Change> laterChanges;
  private boolean isReplaced;

  /** The view of which this is a result of {@link #fixInputViews}. */
  private @Nullable ParsedQuery unfixedView;

  public ParsedQuery(
      QueryNode root,
      SourceText source,
      SessionSettings settings,
      TableScope scope,
      TextParser parser) {
    this(root, source, settings, scope, parser, false, null, List.of());
  }

  private ParsedQuery(
      QueryNode root,
      SourceText source,
      SessionSettings settings,
      TableScope scope,
      TextParser parser,
      boolean isMultiJob,
      @Nullable ViewOrigin origin,
      List<ViewColumns.Change> laterChanges) {
    this.origin = origin;
    this.laterChanges = laterChanges;
    this.isMultiJob = isMultiJob;
    this.root = root;
    this.source = source;
    this.settings = settings;
    this.scope = scope;
    this.parser = parser;
  }

  /** Returns another query in the same text and session. */
  public ParsedQuery withRoot(QueryNode newRoot) {
    return new ParsedQuery(
        newRoot, source, settings, scope, parser, isMultiJob, null, laterChanges);
  }

  /** Returns this view or function as a text with the settings {@code caller} uses it. */
  public ParsedQuery applyCallerSettings(SessionSettings caller) {
    SessionSettings merged = settings.applyCallerSettings(caller);
    return merged.values().equals(settings.values()) ? this : withSettingValues(merged.values());
  }

  public ParsedQuery withSettingValues(Map<String, String> values) {
    return new ParsedQuery(
        root,
        source,
        new SessionSettings(values, settings.definitions()),
        scope,
        parser,
        isMultiJob,
        origin,
        laterChanges);
  }

  public ParsedQuery withOrigin(ViewOrigin viewOrigin) {
    return new ParsedQuery(
        root, source, settings, scope, parser, isMultiJob, viewOrigin, laterChanges);
  }

  void markReplaced() {
    isReplaced = true;
  }

  /** Returns whether this temporary view has lost its name, so that name's cache is not its own. */
  public boolean isReplaced() {
    return unfixedView == null
        ? isReplaced
        : unfixedView.isReplaced
            || listTemporaryViews().keySet().stream()
                .anyMatch(input -> requireNonNullElse(input.unfixedView, input).isReplaced);
  }

  /**
   * Returns {@code views} such that each keeps the current definitions of the views that it reads.
   * {@code copies} has the views that have been visited, which may form a cycle.
   */
  static Map<String, ParsedQuery> fixInputViews(
      Map<String, ParsedQuery> views, Map<ParsedQuery, ParsedQuery> copies) {
    Map<String, ParsedQuery> fixed = new HashMap<>();
    views.forEach(
        (name, view) -> {
          if (view.origin != null && !copies.containsKey(view)) {
            Map<String, ParsedQuery> inputs = new HashMap<>();
            ParsedQuery copy =
                new ParsedQuery(
                        view.root,
                        view.source,
                        view.settings,
                        view.scope.withViews(inputs),
                        view.parser)
                    .withOrigin(view.origin);
            copy.unfixedView = view;
            copies.put(view, copy);
            inputs.putAll(fixInputViews(view.scope.temporaryViews(), copies));
          }
          fixed.put(name, copies.getOrDefault(view, view));
        });
    return fixed;
  }

  /** Returns null unless this is a temporary view. */
  public @Nullable ViewOrigin getOrigin() {
    return origin;
  }

  /**
   * Returns the query of this temporary view over the inputs that it had at its creation, or null
   * if its columns cannot have changed since.
   */
  @SuppressWarnings("ReferenceEquality") // Each definition of a view has its own tree.
  public @Nullable ParsedQuery findOriginalQuery() {
    if (origin == null || !hasStar()) {
      return null;
    }
    List<String> tables = listOwnTableNames();
    boolean hasSameTables =
        origin.listLaterChanges().stream().noneMatch(change -> tables.contains(change.table()));
    boolean hasSameViews =
        origin.getViews().entrySet().stream()
            .allMatch(
                entry ->
                    scope.temporaryViews().get(entry.getKey()) instanceof ParsedQuery latest
                        && latest.root == entry.getValue().root);
    return hasSameTables && hasSameViews
        ? null
        : new ParsedQuery(
            origin.getQuery(),
            source,
            settings,
            scope.withViews(origin.getViews()),
            parser,
            false,
            null,
            origin.listLaterChanges());
  }

  /**
   * Returns whether {@code column} was added after the time that {@link #findOriginalQuery} has.
   */
  public boolean isColumnHidden(String table, String column) {
    return laterChanges.stream()
        .filter(change -> change.table().equals(table))
        .takeWhile(ViewColumns.Addition.class::isInstance)
        .anyMatch(
            change -> ((ViewColumns.Addition) change).columnNames().matcher(column).matches());
  }

  /**
   * Returns the key of the schema that {@code table} had at the time of {@link #findOriginalQuery}.
   */
  public Optional<String> findFormerSchemaKey(String table) {
    return laterChanges.stream()
        .filter(change -> change instanceof ViewColumns.Replacement && change.table().equals(table))
        .map(change -> ((ViewColumns.Replacement) change).schemaKey())
        .findFirst();
  }

  /** Returns the resolved names in the query's own text, including those of views and CTEs. */
  public List<String> listOwnTableNames() {
    return listTableReferences(root).stream()
        .map(table -> scope.resolveName(table.parts()))
        .toList();
  }

  public static List<String> listWrittenNames(Node root) {
    return listTableReferences(root).stream()
        .map(table -> TableScope.joinName(table.parts()))
        .toList();
  }

  private static List<TableName> listTableReferences(Node root) {
    List<TableName> tables = new ArrayList<>();
    Deque<Node> pending = new ArrayDeque<>(List.of(root));
    while (pending.poll() instanceof Node node) {
      if (node instanceof TableName table) {
        tables.add(table);
      }
      pending.addAll(node.listChildren());
    }
    return tables;
  }

  /** Marks one of several queries of a statement, which read the same CTEs and views. */
  public ParsedQuery toMultiJob() {
    return new ParsedQuery(root, source, settings, scope, parser, true, origin, laterChanges);
  }

  public boolean isMultiJob() {
    return isMultiJob;
  }

  public String getText() {
    return source.text();
  }

  public QueryNode getRoot() {
    return root;
  }

  public WillowException createError(ErrorCode code, Node node, String message) {
    return source.createError(code, node.span().start(), message);
  }

  /** Returns whether the statement has the hint COALESCE(1) or REPARTITION(1). */
  public boolean hasSingleFileHint() {
    return source.hasSingleFileHint();
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public TextParser getParser() {
    return parser;
  }

  public TableScope getScope() {
    return scope;
  }

  /**
   * Returns the tables, stored views and persistent functions that the query may use, also through
   * temporary views and functions.
   */
  public List<String> listTableNames() {
    return List.copyOf(collectInputs().tables);
  }

  /**
   * Like {@link #listTableNames}, with the temporary views under their names in {@link
   * CachedViews}. A LATERAL subquery counts as a subquery expression.
   */
  public Set<String> listCacheInputs(boolean includesSubqueries) {
    Inputs inputs = collectInputs(includesSubqueries);
    inputs
        .temporaryViews
        .values()
        .forEach(name -> inputs.tables.add(CachedViews.formatTemporaryName(name)));
    return inputs.tables;
  }

  /** Returns, for each table or stored view that the query names, whether it always has AS OF. */
  public Map<String, Boolean> findTimeTravelInputs() {
    return collectInputs().isTimeTravelByName;
  }

  /** Returns the owner of each name like {@code table.history}, unless the query also names it. */
  public Map<String, String> findImpliedTables() {
    Inputs inputs = collectInputs();
    inputs.owners.values().removeAll(inputs.namedTables);
    return inputs.owners;
  }

  public static boolean callsRand(Node root) {
    return root.containsNode(node -> node instanceof FunctionCall call && call.isRandom());
  }

  /**
   * Returns whether the query's columns can change with those of its tables. {@code inline} is the
   * star of an array's structs.
   */
  public boolean hasStar() {
    return root.containsNode(
        node ->
            node instanceof QueryNode.Select select
                && select.items().stream().anyMatch(ParsedQuery::isStar));
  }

  private static boolean isStar(Node item) {
    return item instanceof Star
        || (item instanceof FunctionCall call && call.name().matches("inline(_outer)?"));
  }

  /** Returns the name of each temporary view that the query reads, also through other views. */
  public Map<ParsedQuery, String> listTemporaryViews() {
    return collectInputs().temporaryViews;
  }

  public boolean readsTemporaryView() {
    return !collectInputs().temporaryViews.isEmpty();
  }

  private record Inputs(
      Set<String> tables,
      Map<ParsedQuery, String> temporaryViews,
      Set<String> namedTables,
      Map<String, String> owners,
      Set<ParsedQuery> functions,
      Map<String, Boolean> isTimeTravelByName,
      boolean includesSubqueries) {}

  private Inputs collectInputs() {
    return collectInputs(/* includesSubqueries= */ true);
  }

  private Inputs collectInputs(boolean includesSubqueries) {
    Inputs inputs =
        new Inputs(
            new LinkedHashSet<>(),
            new HashMap<>(),
            new HashSet<>(),
            new HashMap<>(),
            new HashSet<>(),
            new HashMap<>(),
            includesSubqueries);
    collectInputs(root, Set.of(), inputs);
    return inputs;
  }

  private void collectInputs(Node node, Set<String> localNames, Inputs inputs) {
    switch (node) {
      case Subquery _ when !inputs.includesSubqueries -> {}
      case JoinedRelation join when !inputs.includesSubqueries && join.isLateral() ->
          collectInputs(join.left(), localNames, inputs);
      case TableName table when localNames.contains(TableScope.joinName(table.parts())) -> {}
      case TableName table -> {
        if (!(scope.temporaryViews().get(TableScope.joinName(table.parts()))
            instanceof ParsedQuery view)) {
          String name = scope.resolveName(table.parts());
          inputs.tables.add(name);
          inputs.namedTables.add(name);
          inputs.isTimeTravelByName.put(name, false);
          if (scope.findOwningTable(table.parts()) instanceof String owner) {
            inputs.tables.add(owner);
            inputs.owners.put(name, owner);
          }
        } else if (inputs.temporaryViews.put(view, TableScope.joinName(table.parts())) == null) {
          view.collectInputs(view.root, Set.of(), inputs);
          if (view.findOriginalQuery() instanceof ParsedQuery original) {
            original.collectInputs(original.root, Set.of(), inputs);
          }
        }
      }
      case TableVersion version -> {
        String name = scope.resolveName(version.table().parts());
        boolean isTimeTravel = inputs.isTimeTravelByName.getOrDefault(name, true);
        collectInputs(version.table(), localNames, inputs);
        inputs.isTimeTravelByName.put(name, isTimeTravel);
        collectInputs(version.value(), localNames, inputs);
      }
      case FunctionCall call -> {
        collectFunctionInputs(call.name(), inputs);
        call.listChildren().forEach(child -> collectInputs(child, localNames, inputs));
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

  private void collectFunctionInputs(String name, Inputs inputs) {
    if (settings.findFunction(name) instanceof Definition function) {
      if (inputs.functions.add(function.source())) {
        function.source().collectInputs(function.body(), Set.of(), inputs);
        function.parameters().stream()
            .flatMap(parameter -> Stream.ofNullable(parameter.defaultValue()))
            .forEach(value -> function.source().collectInputs(value, Set.of(), inputs));
      }
    } else if (!parser.isBuiltinFunction(name)) {
      inputs.tables.add(FunctionNames.resolveName(name, scope));
      if (name.endsWith(FunctionNames.OUTER_SUFFIX)) {
        collectFunctionInputs(FunctionNames.removeOuterSuffix(name), inputs);
      }
    }
  }

  /** Returns this query without the variables and temporary functions of its session. */
  public ParsedQuery withoutDefinitions() {
    return new ParsedQuery(
        root,
        source,
        new SessionSettings(settings.values()),
        scope,
        parser,
        isMultiJob,
        origin,
        laterChanges);
  }
}
