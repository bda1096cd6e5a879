package io.willow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.PlannedStatement.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.IdentifierReferenceContext;
import org.jspecify.annotations.Nullable;

/** The variables, settings, current database and temporary views that apply to a statement. */
final class Session {
  private static final String NAMESPACE = "(?:(?:hivevar|hiveconf|sparkconf|spark):)?";
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{" + NAMESPACE + "([^\\s{}]+)}");

  private final Map<String, String> parameters;
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, ParsedQuery> temporaryViews = new HashMap<>();
  private final Set<String> usedNames = new TreeSet<>();
  private final List<ViewColumns.Change> columnChanges = new ArrayList<>();

  /**
   * The tables that a temporary view has named since their last {@link ViewColumns.Replacement}.
   */
  private final Set<String> viewTables = new HashSet<>();

  private CacheHistory cacheHistory = CacheHistory.EMPTY;
  private boolean hasViewWithStar;
  private String viewsDigest = "";
  private String database = "";
  private final Map<String, Definition> definitions = new HashMap<>();

  Session(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  TableScope getTableScope() {
    String name = SessionSettings.FIRST_RELEASE_VIEW;
    return new TableScope(
        database,
        temporaryViews,
        usedNames,
        "true".equalsIgnoreCase(variables.getOrDefault(name, parameters.get(name))));
  }

  ParsedQuery wrapQuery(QueryNode query, ParseContext context) {
    return new ParsedQuery(query, context.source, context.settings, getTableScope());
  }

  /**
   * As in Spark, a temporary view keeps its database and its columns. It sees later definitions of
   * the temporary views that it reads, but a name that was a table stays one.
   */
  void defineView(String name, QueryNode query, List<String> columnAliases, ParseContext context) {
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
    ParsedQuery definition = wrapQuery(query, context);
    viewTables.addAll(definition.listOwnTableNames());
    hasViewWithStar |= definition.hasStar();
    viewsDigest =
        computeDigest(viewsDigest + StatementTokens.normalizeScript(context.source.text().strip()));
    int changeCount = columnChanges.size();
    QueryNode root =
        columnAliases.isEmpty()
            ? query
            : Select.createAll(new AliasedRelation(query.span(), query, name, columnAliases));
    dropView(name);
    temporaryViews.put(
        name,
        new ParsedQuery(
                root, context.source, context.settings, getTableScope().withViews(latestViews))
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

  CacheHistory getCacheHistory() {
    return cacheHistory;
  }

  void setCacheHistory(CacheHistory history) {
    cacheHistory = history;
  }

  void addCacheEvent(CacheHistory.Kind kind, String name) {
    cacheHistory =
        cacheHistory.addEvent(kind, name, SessionSettings.formatCallerSettings(variables));
  }

  /** Records which cached views Spark would discard or evaluate again after {@code statement}. */
  void addCacheEvents(Statement statement) {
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
  boolean dropView(String name) {
    addCacheEvent(CacheHistory.Kind.UNCACHE, CacheHistory.formatTemporaryName(name));
    return temporaryViews.remove(name) != null;
  }

  void addColumnChange(ViewColumns.Change change) {
    columnChanges.add(change);
    if (change instanceof ViewColumns.Replacement) {
      viewTables.remove(change.table());
    }
  }

  /**
   * Returns null unless {@code statement} can change the columns behind a temporary view's star.
   */
  ViewColumns.@Nullable Replacement findReplacement(Statement statement) {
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

  /** Reads the name of a table to change, which a temporary view must not hide. */
  String readTarget(IdentifierReferenceContext tree, ParseContext context) {
    List<String> parts = context.readParts(tree);
    if (getTableScope().isTemporaryView(parts) || TableScope.findFiles(parts) != null) {
      throw context.createInvalid(
          tree, context.getText(tree) + " is a temporary view or a path, not a table");
    }
    return getTableScope().resolveName(parts);
  }

  void useDatabase(List<String> parts) {
    database = getTableScope().resolveInCatalog(parts);
    usedNames.add(TableScope.joinName(parts));
  }

  void setVariable(String name, String value) {
    String key = SessionSettings.getCurrentName(name.replaceFirst(NAMESPACE, ""));
    SessionSettings.checkSetting(key, value);
    variables.put(key, value);
  }

  void setDefinition(String key, Definition definition) {
    definitions.put(key, definition);
  }

  void removeDefinition(String key) {
    definitions.remove(key);
  }

  /** An empty {@code name} resets all variables. */
  void resetVariable(String name) {
    variables.keySet().removeIf(key -> name.isEmpty() || key.equals(name));
  }

  /** Substitutes the variables of a statement, and returns the context in which to parse it. */
  ParseContext createContext(String text) {
    StringBuilder result = new StringBuilder();
    Matcher matcher = VARIABLE.matcher(text);
    // Variables can double each other. SourceText reports a text that has grown too long.
    while (result.length() <= SourceText.MAX_CHARACTERS && matcher.find()) {
      String name = matcher.group(1);
      boolean isUnsetInHint =
          !variables.containsKey(name)
              && !parameters.containsKey(name)
              && text.lastIndexOf("/*+", matcher.start()) > text.lastIndexOf("*/", matcher.start());
      matcher.appendReplacement(
          result, isUnsetInHint ? "" : Matcher.quoteReplacement(getVariable(name)));
    }
    Map<String, String> settings = new HashMap<>(parameters);
    settings.putAll(variables);
    return new ParseContext(
        matcher.appendTail(result).toString(),
        new SessionSettings(settings, definitions),
        parameters);
  }

  /** Substitution is textual, so a parameter is restricted to characters that cannot add syntax. */
  private String getVariable(String name) {
    String value = variables.getOrDefault(name, parameters.get(name));
    if (value == null) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The variable ${%s} has no value; pass --param %s=VALUE".formatted(name, name));
    }
    if (!variables.containsKey(name) && !value.matches("\\w++(?:[.-]\\w++)*+")) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The value of ${%s} must be a name, number or date; write :%s for other text"
              .formatted(name, name));
    }
    return value;
  }
}
