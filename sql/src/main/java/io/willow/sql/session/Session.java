package io.willow.sql.session;

import static java.util.Objects.requireNonNull;

import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.SourceText;
import io.willow.sql.syntax.Statement;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The variables, settings, current database and temporary views that apply to a statement. */
public final class Session {
  private final Map<String, String> parameters;
  private final Variables variables;
  private final Map<String, ParsedQuery> temporaryViews = new HashMap<>();
  private final Set<String> usedNames = new TreeSet<>();
  private final List<ViewColumns.Change> columnChanges = new ArrayList<>();

  /**
   * The tables that a temporary view has named since their last {@link ViewColumns.Replacement}.
   */
  private final Set<String> viewTables = new HashSet<>();

  private CacheHistory cacheHistory = CacheHistory.EMPTY;
  private SourceText source = new SourceText("");
  private SessionSettings settings;
  private boolean hasViewWithStar;
  private String viewsDigest = "";
  private String database = "";
  private final Map<String, Definition> definitions = new HashMap<>();

  public Session(Map<String, String> parameters) {
    this.parameters = parameters;
    variables = new Variables(parameters);
    settings = new SessionSettings(parameters);
  }

  public TableScope getTableScope() {
    String name = SessionSettings.FIRST_RELEASE_VIEW;
    return new TableScope(
        database, temporaryViews, usedNames, "true".equalsIgnoreCase(variables.findValue(name)));
  }

  /** Starts the statement with the text {@code statementSource}, and fixes its settings. */
  public void beginStatement(SourceText statementSource) {
    source = statementSource;
    settings = resolveSettings();
  }

  /** Returns the settings of the next statement. */
  public SessionSettings resolveSettings() {
    Map<String, String> values = variables.resolveSettings();
    return new SessionSettings(values, definitions);
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public Map<String, String> getParameters() {
    return parameters;
  }

  /** Returns {@code query} as a part of the current statement. */
  public ParsedQuery wrapQuery(QueryNode query) {
    return new ParsedQuery(query, source, settings, getTableScope());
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
    QueryNode root =
        columnAliases.isEmpty()
            ? query
            : Select.createAll(new AliasedRelation(query.span(), query, name, columnAliases));
    dropView(name);
    temporaryViews.put(
        name,
        new ParsedQuery(root, source, settings, getTableScope().withViews(latestViews))
            .withOrigin(
                new ViewOrigin(
                    query,
                    columnAliases,
                    readViews,
                    () -> columnChanges.subList(changeCount, columnChanges.size()))));
  }

  private static String computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  public CacheHistory getCacheHistory() {
    return cacheHistory;
  }

  public void setCacheHistory(CacheHistory history) {
    cacheHistory = history;
  }

  public void addCacheEvent(CacheHistory.Kind kind, String name) {
    cacheHistory =
        cacheHistory.addEvent(
            kind, name, SessionSettings.formatCallerSettings(variables.resolveSettings()));
  }

  /** Records which cached views Spark would discard or evaluate again after {@code statement}. */
  public void addCacheEvents(Statement statement) {
    if (!(statement.target() instanceof String target)) {
      return;
    }
    switch (statement) {
      case Statement.Insert _,
          Statement.WriteDirectory _,
          Statement.ChangeRows _,
          Statement.DeletePartitions _,
          Statement.AddPartitions _ ->
          addCacheEvent(CacheHistory.Kind.CHANGE, target);
      default -> {
        if (removesDefinition(statement)) {
          addCacheEvent(CacheHistory.Kind.UNCACHE, target);
          addCacheEvent(CacheHistory.Kind.CHANGE, target);
        }
      }
    }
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
    addCacheEvent(CacheHistory.Kind.UNCACHE, CacheHistory.formatTemporaryName(name));
    return temporaryViews.remove(name) != null;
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
    variables.setValue(name, value);
  }

  public void setDefinition(String key, Definition definition) {
    definitions.put(key, definition);
  }

  public void removeDefinition(String key) {
    definitions.remove(key);
  }

  /** An empty {@code name} resets all variables. */
  public void resetVariable(String name) {
    variables.removeValue(name);
  }

  public Variables getVariables() {
    return variables;
  }
}
