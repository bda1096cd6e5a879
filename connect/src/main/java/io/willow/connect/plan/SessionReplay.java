package io.willow.connect.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Hashing;
import io.willow.columnar.WillowException;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.FunctionSettings;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.SourceText;
import io.willow.sql.syntax.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.spark.connect.proto.Catalog;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.KeyValue;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Project;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/** Rebuilds a session from its {@link SessionLog}, and translates plans in it. */
public final class SessionReplay {
  private final Session session;

  /** Lies after {@link Syntax#NO_SPAN}. */
  private int position = 2;

  private @Nullable Long randomSeed;
  private final CachedFrames frames;

  /** {@code parameters} are the settings that the session starts with. */
  public SessionReplay(List<Message> entries, Map<String, String> parameters) {
    session = StatementParser.createSession(parameters);
    CachedViews cachedViews = new SessionLog(entries).getCachedViews();
    frames = new CachedFrames(session, cachedViews);
    entries.forEach(this::tryApplyEntry);
    session.takeEagerView();
    session.setCachedViews(cachedViews);
  }

  public Session getSession() {
    return session;
  }

  /** Throws if {@code plan} creates a view that exists, without replacing it. */
  public void checkViewIsNew(Plan plan) {
    if (SessionLog.findDefinedView(plan) instanceof String name
        && !plan.getCommand().getCreateDataframeView().getReplace()
        && session.getTableScope().temporaryViews().containsKey(name)) {
      throw new WillowException(
          ErrorCode.TABLE_ALREADY_EXISTS, "The temporary view " + name + " already exists");
    }
  }

  /** Returns false, and changes nothing, if {@code entry} is a job or drops a missing view. */
  public boolean tryApplyEntry(Message entry) {
    if (SessionLog.isCacheEntry(entry)) {
      return true;
    }
    if (entry instanceof KeyValue setting) {
      if (setting.getKey().equals(SessionLog.RANDOM_SEED_KEY)) {
        randomSeed = Hashing.hashLong(Long.parseLong(setting.getValue()));
        session.setVariable(FunctionSettings.SESSION_ID, setting.getValue());
      } else if (setting.hasValue()) {
        session.setVariable(setting.getKey(), setting.getValue());
      } else if (!setting.getKey().isEmpty()) {
        session.resetVariable(setting.getKey());
      }
      return true;
    }
    Plan plan = (Plan) entry;
    PlanIndex index = beginPlan(plan);
    boolean isApplied = tryApplyPlan(plan, index);
    position = index.getEndPosition();
    frames.recordDefinitions(plan);
    return isApplied;
  }

  /** Returns the name that {@code frame} has in {@link CachedViews} once it is cached. */
  public String formatCacheName(Relation frame) {
    return formatCacheName(frame, _ -> null);
  }

  /** For a new cache. {@code viewFinder} returns the text of a stored view, or null. */
  public String formatCacheName(Relation frame, Function<String, @Nullable String> viewFinder) {
    Relation relation = removeAliases(frame);
    PlanIndex index = beginPlan(Plan.getDefaultInstance());
    QueryNode query = index.createQuery(relation);
    position = index.getEndPosition();
    return findTableName(relation, index) instanceof String table
        ? table
        : CachedViews.formatTemporaryName(
            frames.deriveName(
                relation, query, readsRandomView(session.wrapQuery(query), viewFinder)));
  }

  /** Returns null unless {@code relation} reads a table or view by its name. */
  private @Nullable String findTableName(Relation relation, PlanIndex index) {
    return relation.getRead().hasNamedTable()
            && index.getReadTables(relation).getFirst() instanceof RelationNode.TableName table
            && TableScope.findFiles(table.parts()) == null
        ? session.formatCacheName(table.parts())
        : null;
  }

  /** Returns the cache name of {@code frame} without its aliases and calls of select("*"). */
  private String formatRepeatedInput(Relation frame, QueryNode query, PlanIndex index) {
    Relation relation = removeAliases(frame);
    Project project = relation.getProject();
    if (project.hasInput()
        && project.getExpressionsCount() == 1
        && project.getExpressions(0).hasUnresolvedStar()
        && !project.getExpressions(0).getUnresolvedStar().hasUnparsedTarget()) {
      return formatRepeatedInput(project.getInput(), query, index);
    }
    return findTableName(relation, index) instanceof String table
        ? table
        : CachedViews.formatTemporaryName(
            frames.deriveName(relation, query, /* hasOwnValues= */ false));
  }

  private static boolean readsRandomView(
      ParsedQuery query, Function<String, @Nullable String> viewFinder) {
    Set<String> reachedNames = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(query.listTableNames());
    while (pending.poll() instanceof String name) {
      if (reachedNames.add(name) && viewFinder.apply(name) instanceof String text) {
        ParsedQuery view = query.getParser().parseView(text);
        if (ParsedQuery.callsRand(view.getRoot())) {
          return true;
        }
        pending.addAll(view.listTableNames());
      }
    }
    return false;
  }

  private static Relation removeAliases(Relation relation) {
    return relation.hasSubqueryAlias()
        ? removeAliases(relation.getSubqueryAlias().getInput())
        : relation;
  }

  /** Returns, once, the quoted name of the view whose rows CACHE TABLE must store at once. */
  public @Nullable String takeEagerView() {
    return session.takeEagerView() instanceof String view
        ? String.join(".", Lists.map(CachedViews.listNameParts(view), TableScope::quoteName))
        : null;
  }

  private boolean tryApplyPlan(Plan plan, PlanIndex index) {
    Catalog catalog = plan.getRoot().getCatalog();
    if (SessionLog.findDefinedView(plan) instanceof String name) {
      Relation input = plan.getCommand().getCreateDataframeView().getInput();
      QueryNode query = index.createQuery(input);
      session.defineFixedView(
          name,
          query,
          frames.deriveName(removeAliases(input), query, /* hasOwnValues= */ false),
          Annotation.splitNames(requireNonNullElse(Annotation.VIEW_COLUMNS.findValue(input), "")),
          formatRepeatedInput(input, query, index));
    } else if (SessionLog.findDroppedView(plan) instanceof String name) {
      return session.dropViewWithFrame(name);
    } else if (plan.getCommand().hasRegisterFunction()) {
      var function = plan.getCommand().getRegisterFunction();
      session.defineFunction(
          function.getFunctionName(), InlineFunctions.translateCode(function, index.settings));
    } else if (catalog.hasSetCurrentDatabase()) {
      session.useDatabase(ColumnReferences.splitName(catalog.getSetCurrentDatabase().getDbName()));
    } else {
      return PlanIndex.isSql(plan.getRoot()) && index.tryApplySql(plan.getRoot());
    }
    return true;
  }

  private PlanIndex beginPlan(Plan plan) {
    Command command = plan.getCommand();
    session.beginStatement(new SourceText("", Writes.hasSinglePartition(command)));
    return new PlanIndex(session, frames, position, randomSeed);
  }

  /** Begins the statement of a job. No entry may be applied afterwards. */
  public Statement translatePlan(Plan plan) {
    Statement statement = translateRequest(plan);
    // The job that stores a cache has the plan of its reader, which defines the cached DataFrames.
    if (!(session.getCachedViews().findTarget() instanceof CachedViews.Entry cache)) {
      return statement;
    }
    session.beginStatement(new SourceText(""));
    return new Statement.StoreCache(
        cache.table(),
        QueryNode.Select.createAll(
            new RelationNode.TableName(Syntax.NO_SPAN, cache.listNameParts())));
  }

  private Statement translateRequest(Plan plan) {
    if (plan.hasCommand()) {
      Writes.applySettings(plan.getCommand(), session);
      PlanIndex index = beginPlan(plan);
      return new Writes(index, session.getTableScope()).translateCommand(plan.getCommand());
    }
    PlanIndex index = beginPlan(plan);
    Relation root = plan.getRoot();
    if (root.hasCatalog()) {
      return translateCatalogCall(root.getCatalog(), index);
    }
    if (!PlanIndex.isSql(root)) {
      return new Statement.Select(index.createQuery(root, /* keepsOrder= */ true));
    }
    Statement statement = index.parseSql(root, /* beginsStatement= */ true);
    if (statement instanceof Statement.Select && frames.mayBeCached(root)) {
      QueryNode query = index.createQuery(root);
      return index.findCachedName(root) == null ? statement : new Statement.Select(query);
    }
    return statement;
  }

  private Statement translateCatalogCall(Catalog call, PlanIndex index) {
    TableScope scope = session.getTableScope();
    Writes writes = new Writes(index, scope);
    return switch (call.getCatTypeCase()) {
      case LIST_DATABASES ->
          new Statement.InspectCatalog(
              Statement.InspectCatalog.Kind.SHOW_DATABASES,
              scope.hasOtherCatalog() ? scope.getCatalog() : "",
              call.getListDatabases().hasPattern() ? call.getListDatabases().getPattern() : "*");
      case GET_DATABASE ->
          new Statement.InspectCatalog(
              Statement.InspectCatalog.Kind.DESCRIBE_DATABASE,
              resolveDatabase(call.getGetDatabase().getDbName()),
              "*");
      case LIST_TABLES ->
          new Statement.InspectCatalog(
              Statement.InspectCatalog.Kind.SHOW_TABLE_EXTENDED,
              call.getListTables().hasDbName()
                  ? resolveDatabase(call.getListTables().getDbName())
                  : scope.database(),
              call.getListTables().hasPattern() ? call.getListTables().getPattern() : "*");
      case LIST_COLUMNS -> {
        List<String> parts = splitName(call.getListColumns().getTableName());
        yield new Statement.InspectTable(
            Statement.InspectTable.Kind.DESCRIBE,
            scope.isTemporaryView(parts) ? null : scope.resolveName(parts),
            QueryNode.Select.createAll(new RelationNode.TableName(Syntax.NO_SPAN, parts)));
      }
      case RECOVER_PARTITIONS ->
          new Statement.RecoverPartitions(
              writes.resolveTarget(call.getRecoverPartitions().getTableName()),
              /* isSync= */ false);
      case CREATE_TABLE -> writes.translateCreateTable(call.getCreateTable());
      default -> throw PlanErrors.createUnsupported(call.getCatTypeCase());
    };
  }

  private String resolveDatabase(String name) {
    return session.getTableScope().resolveInCatalog(splitName(name));
  }

  /** Splits the name of a table or database at the dots outside backquotes. */
  public static List<String> splitName(String name) {
    return ColumnReferences.splitName(name.strip());
  }
}
