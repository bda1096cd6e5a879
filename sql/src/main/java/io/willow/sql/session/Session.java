package io.willow.sql.session;

import static java.util.Objects.requireNonNull;

import io.willow.plan.function.UserCode;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.SourceText;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The variables, settings, current database and temporary views that apply to a statement. */
public final class Session {
  private final Map<String, String> parameters;
  private final TextParser parser;
  private final Variables variables;
  private final Map<String, ParsedQuery> temporaryViews = new HashMap<>();
  private final Set<String> usedNames = new TreeSet<>();
  private final List<ViewColumns.Change> columnChanges = new ArrayList<>();

  /**
   * The tables that a temporary view has named since their last {@link ViewColumns.Replacement}.
   */
  private final Set<String> viewTables = new HashSet<>();

  private CachedViews cachedViews = CachedViews.EMPTY;
  private @Nullable String eagerView;

  /** A view of a DataFrame shares that DataFrame's cache. Both names are as in CachedViews. */
  private final Map<String, String> frameNamesByView = new HashMap<>();

  private final Map<String, List<String>> frameColumnsByView = new HashMap<>();

  /** The table, view or DataFrame that the view of a DataFrame repeats, as in CachedViews. */
  private final Map<String, String> frameInputsByView = new HashMap<>();

  private SourceText source = new SourceText("");
  private SessionSettings settings;
  private final Map<String, List<String>> pinnedNamesByKey = new HashMap<>();

  /** Copied on each change, because each job of a script keeps its value. */
  private Map<String, String> unpinnedViewsByKey = Map.of();

  private boolean hasViewWithStar;
  private String viewsDigest = "";
  private String database = "";
  private final Map<String, Definition> definitions = new HashMap<>();

  public Session(Map<String, String> parameters, TextParser parser) {
    this.parser = parser;
    this.parameters = parameters;
    variables = new Variables(parameters);
    settings = new SessionSettings(parameters);
  }

  public TableScope getTableScope() {
    return new TableScope(database, temporaryViews, usedNames);
  }

  /** Starts the statement with the text {@code statementSource}, and fixes its settings. */
  public void beginStatement(SourceText statementSource) {
    source = statementSource;
    settings = resolveSettings();
  }

  /** Returns the settings of the next statement. */
  public SessionSettings resolveSettings() {
    Map<String, String> values = variables.resolveSettings();
    return new SessionSettings(values, definitions, cachedViews);
  }

  public SessionSettings getSettings() {
    return settings;
  }

  /** Returns the texts of the current statement, the temporary views and the definitions. */
  public Stream<String> streamTexts() {
    return Stream.concat(
        Stream.of(source.text()),
        Stream.concat(
                temporaryViews.values().stream(),
                definitions.values().stream().map(Definition::source))
            .map(ParsedQuery::getText));
  }

  public Map<String, String> getParameters() {
    return parameters;
  }

  /** Returns {@code query} as a part of the current statement. */
  public ParsedQuery wrapQuery(QueryNode query) {
    return new ParsedQuery(query, source, settings, getTableScope(), parser);
  }

  /**
   * As in Spark, a temporary view keeps its database and its columns. It sees later definitions of
   * the temporary views that it reads, but a name that was a table stays one.
   */
  public void defineView(
      String name, QueryNode query, List<String> columnAliases, String normalizedText) {
    Map<String, ParsedQuery> readViews = new HashMap<>();
    for (String writtenName : ParsedQuery.listWrittenNames(query)) {
      if (temporaryViews.get(writtenName) instanceof ParsedQuery view) {
        readViews.put(writtenName, view);
      }
    }
    Map<String, ParsedQuery> latestViews =
        new AbstractMap<>() {
          @Override
          public Set<Entry<String, ParsedQuery>> entrySet() {
            return readViews.keySet().stream()
                .filter(temporaryViews::containsKey)
                .map(key -> Map.entry(key, requireNonNull(temporaryViews.get(key))))
                .collect(Collectors.toSet());
          }

          @Override
          public @Nullable ParsedQuery get(Object key) {
            return readViews.containsKey(key) ? temporaryViews.get(key) : null;
          }
        };
    ParsedQuery definition = wrapQuery(query);
    viewTables.addAll(definition.listOwnTableNames());
    hasViewWithStar |= definition.hasStar();
    viewsDigest = computeDigest(viewsDigest + normalizedText);
    int changeCount = columnChanges.size();
    String viewKey = viewsDigest;
    QueryNode root =
        columnAliases.isEmpty()
            ? query
            : Select.createAll(new AliasedRelation(query.span(), query, name, columnAliases));
    dropView(name);
    temporaryViews.put(
        name,
        new ParsedQuery(root, source, settings, getTableScope().withViews(latestViews), parser)
            .withOrigin(
                new ViewOrigin(
                    query,
                    columnAliases,
                    readViews,
                    () -> columnChanges.subList(changeCount, columnChanges.size()),
                    () -> pinnedNamesByKey.get(viewKey),
                    () -> viewKey.equals(variables.findValue(ViewColumns.PROBED_VIEW)))));
    if (definition.hasStar()
        && ParsedQuery.listWrittenNames(query).stream()
            .anyMatch(input -> !readViews.containsKey(input) && !input.contains("/"))) {
      updateUnpinnedViews(views -> views.put(viewKey, name));
    }
  }

  /** As for a DataFrame in Spark, later definitions of the views that it reads do not change it. */
  public void defineFixedView(
      String name,
      QueryNode query,
      String frameName,
      List<String> columnNames,
      String repeatedInput) {
    ParsedQuery view = fixQuery(query);
    String frame = CachedViews.formatTemporaryName(frameName);
    CachedViews formerViews = cachedViews;
    boolean isUnchanged = frame.equals(frameNamesByView.get(CachedViews.formatTemporaryName(name)));
    dropView(name);
    cachedViews = isUnchanged ? formerViews : cachedViews;
    temporaryViews.put(name, view);
    frameNamesByView.put(CachedViews.formatTemporaryName(name), frame);
    frameColumnsByView.put(CachedViews.formatTemporaryName(name), columnNames);
    frameInputsByView.put(CachedViews.formatTemporaryName(name), repeatedInput);
  }

  /** Defines the hidden view of a cached DataFrame. Equal names mean equal rows. */
  public void defineFrame(String frameName, QueryNode query) {
    temporaryViews.computeIfAbsent(frameName, _ -> fixQuery(query));
  }

  private ParsedQuery fixQuery(QueryNode query) {
    return new ParsedQuery(
        query,
        source,
        settings,
        getTableScope().withViews(ParsedQuery.fixInputViews(temporaryViews, new HashMap<>())),
        parser);
  }

  /**
   * Returns, by their key, the temporary views whose stars would follow another session's change of
   * a table. See {@link ViewColumns#formatPin}.
   */
  public Map<String, String> getUnpinnedViews() {
    return unpinnedViewsByKey;
  }

  private void updateUnpinnedViews(Consumer<Map<String, String>> update) {
    Map<String, String> views = new LinkedHashMap<>(unpinnedViewsByKey);
    update.accept(views);
    unpinnedViewsByKey = Collections.unmodifiableMap(views);
  }

  private static String computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  public CachedViews getCachedViews() {
    return cachedViews;
  }

  public void setCachedViews(CachedViews views) {
    cachedViews = views;
  }

  /** Applies CACHE TABLE to {@code view}, which is named as in {@link CachedViews.Entry}. */
  public void cacheView(String view, boolean isLazy) {
    cachedViews = cachedViews.addView(resolveCacheName(view));
    eagerView = isLazy ? null : view;
  }

  /** As in Spark, only a temporary view leaves the caches that read it. */
  public void uncacheView(String view) {
    if (CachedViews.isTemporaryName(view)) {
      cachedViews = cachedViews.removeView(resolveCacheName(view));
    } else {
      addCacheChange(CachedViews.ChangeKind.UNCACHE, view);
    }
  }

  /**
   * Applies REFRESH. The view of a DataFrame shares that DataFrame's cache. As in Spark, a view
   * that only repeats the columns of its input stands for that input too, and no other view does.
   */
  public void refreshCaches(String name) {
    // Temporary views can form a cycle, which their readers report.
    Set<String> refreshedNames = new HashSet<>();
    for (String next = name;
        next != null && refreshedNames.add(next);
        next = findRepeatedInput(next)) {
      addCacheChange(CachedViews.ChangeKind.WRITE, next);
      addCacheChange(CachedViews.ChangeKind.WRITE, resolveCacheName(next));
    }
  }

  /** Returns the name whose rows and columns the view {@code name} has, as in CachedViews. */
  private @Nullable String findRepeatedInput(String name) {
    if (frameInputsByView.get(name) instanceof String input) {
      return input;
    }
    if (!(findTemporaryView(name) instanceof ParsedQuery view
        && view.getRoot() instanceof Select select
        && select.findProjectedTable() instanceof TableName table)) {
      return null;
    }
    String input = formatCacheName(view.getScope(), table.parts());
    return select.repeatsColumns(findColumnNames(input)) ? input : null;
  }

  private @Nullable ParsedQuery findTemporaryView(String cacheName) {
    return CachedViews.isTemporaryName(cacheName)
        ? temporaryViews.get(CachedViews.listNameParts(cacheName).getFirst())
        : null;
  }

  /** Returns null unless the columns of the view {@code name} are known without the catalog. */
  private @Nullable List<String> findColumnNames(String name) {
    if (!(findTemporaryView(name) instanceof ParsedQuery view
        && view.getOrigin() instanceof ViewOrigin origin)) {
      return frameColumnsByView.get(name);
    }
    if (!origin.getColumnAliases().isEmpty()) {
      return origin.getColumnAliases();
    }
    return origin.getQuery() instanceof Select select
            && select.findColumnNames() instanceof List<String> names
        ? names
        : origin.findPinnedNames();
  }

  public boolean isViewCached(String view) {
    return cachedViews.findEntry(resolveCacheName(view)) != null;
  }

  private String resolveCacheName(String view) {
    return frameNamesByView.getOrDefault(view, view);
  }

  /** Returns the name that a table or view has in {@link CachedViews}. */
  public String formatCacheName(List<String> parts) {
    return formatCacheName(getTableScope(), parts);
  }

  private static String formatCacheName(TableScope scope, List<String> parts) {
    return scope.isTemporaryView(parts)
        ? CachedViews.formatTemporaryName(TableScope.joinName(parts))
        : scope.resolveName(parts);
  }

  /** Returns, once, the view whose rows the last CACHE TABLE must store at once. */
  public @Nullable String takeEagerView() {
    String view = eagerView;
    eagerView = null;
    return view;
  }

  public void addCacheChange(CachedViews.ChangeKind kind, String name) {
    cachedViews = cachedViews.addChange(kind, name);
  }

  private static boolean removesDefinition(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable create -> create.ifExists() == IfExists.REPLACE;
      case Statement.CreateView create -> create.ifExists() == IfExists.REPLACE;
      default -> statement instanceof Statement.Drop;
    };
  }

  /** Returns false if there is no temporary view {@code name}. */
  public boolean dropView(String name) {
    if (!(temporaryViews.remove(name) instanceof ParsedQuery view)) {
      return false;
    }
    view.markReplaced();
    updateUnpinnedViews(views -> views.values().remove(name));
    String cacheName = CachedViews.formatTemporaryName(name);
    frameNamesByView.remove(cacheName);
    frameColumnsByView.remove(cacheName);
    frameInputsByView.remove(cacheName);
    addCacheChange(CachedViews.ChangeKind.REDEFINE, cacheName);
    return true;
  }

  /**
   * Like {@link #dropView}, with the rules of Spark's {@code dropTempView}: the DataFrame behind
   * the view leaves the cache, and the DataFrames that have read the view stay there.
   */
  public boolean dropViewWithFrame(String name) {
    String cacheName = CachedViews.formatTemporaryName(name);
    if (!frameNamesByView.containsKey(cacheName)) {
      return dropView(name);
    }
    uncacheView(cacheName);
    List<CachedViews.Entry> frames =
        Lists.filter(cachedViews.entries(), CachedViews.Entry::isFrame);
    dropView(name);
    frames.forEach(entry -> cachedViews = cachedViews.replaceEntry(entry));
    return true;
  }

  public void addColumnChange(ViewColumns.Change change) {
    columnChanges.add(change);
    if (change instanceof ViewColumns.Replacement) {
      viewTables.remove(change.table());
    }
  }

  /**
   * Returns null unless {@code statement} can change the columns behind a temporary view's star.
   */
  public ViewColumns.@Nullable Replacement findReplacement(Statement statement) {
    boolean changesSchema =
        removesDefinition(statement)
            || statement instanceof Statement.DropColumns
            || statement instanceof Statement.ChangeTable;
    return changesSchema
            && hasViewWithStar
            && statement.target() instanceof String table
            && viewTables.contains(table)
        ? new ViewColumns.Replacement(table, computeDigest(viewsDigest + table))
        : null;
  }

  public void useDatabase(List<String> parts) {
    database = getTableScope().resolveInCatalog(parts);
    usedNames.add(TableScope.joinName(parts));
  }

  public void setVariable(String name, String value) {
    if (ViewColumns.findPinnedKey(name) instanceof String viewKey) {
      pinnedNamesByKey.put(viewKey, ViewColumns.parsePin(value));
      updateUnpinnedViews(views -> views.remove(viewKey));
      return;
    }
    variables.setValue(name, value);
  }

  public Map<String, Definition> getDefinitions() {
    return Collections.unmodifiableMap(definitions);
  }

  public void setDefinition(String key, Definition definition) {
    definitions.put(key, definition);
  }

  /** Defines or replaces the temporary function {@code name}. */
  public void defineFunction(String name, UserCode code) {
    setDefinition(Definition.toFunctionKey(name.toLowerCase(Locale.ROOT)), createDefinition(code));
  }

  public boolean hasTemporaryFunction(String name) {
    return definitions.containsKey(Definition.toFunctionKey(name));
  }

  public Definition createDefinition(UserCode code) {
    ExpressionNode body = new ExpressionNode.UserCall(new Span(0, 0), "", code, List.of());
    return new Definition(
        List.of(),
        body,
        null,
        null,
        wrapQuery(new QueryNode.InlineTable(body.span(), List.of(body))));
  }

  /** Applies ADD JAR. The jar is read only by a statement that calls a Java function. */
  public void addJar(String location) {
    variables.setValue(
        FunctionSettings.JARS,
        String.join(
            ",", Lists.union(FunctionSettings.listJars(resolveSettings()), List.of(location))));
  }

  public void removeDefinition(String key) {
    definitions.remove(key);
  }

  /** An empty {@code name} resets all variables. */
  public void resetVariable(String name) {
    variables.removeValue(name);
  }

  public TextParser getParser() {
    return parser;
  }

  public Variables getVariables() {
    return variables;
  }
}
