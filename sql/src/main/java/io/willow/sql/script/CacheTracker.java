package io.willow.sql.script;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.WillowException;
import io.willow.spi.TableChange;
import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.script.CacheScope.NameKind;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.CachedViews.Change;
import io.willow.sql.session.CachedViews.ChangeKind;
import io.willow.sql.session.CachedViews.Entry;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the cached views of a script, and decides before which statements a job stores their
 * rows: at CACHE TABLE, and before the first reader after a write that may concern the view.
 */
public final class CacheTracker {
  private final Session session;
  private final CacheScope scope;

  /** The names that the script has made views, whatever the catalog says. */
  private final Map<String, NameKind> definedViews = new HashMap<>();

  private final Set<String> createdTables = new HashSet<>();

  private final Set<String> tables = new LinkedHashSet<>();

  /** The other tables are from a SET statement or a parameter, which may name any. */
  private final Set<String> derivedTables = new HashSet<>();

  /** Stands for the session statements so far, which stay the same in a retry. */
  private String latestTable;

  public CacheTracker(Session session, CacheScope scope) {
    this.session = session;
    this.scope = scope;
    latestTable = scope.owner().deriveTableName(scope.key());
  }

  /** Returns the tables of all views that have been cached at some point. */
  List<String> listTables() {
    return List.copyOf(tables);
  }

  /** Call once the session has applied {@code text}. Returns the views to store now. */
  List<String> followSessionStatement(String text) {
    latestTable =
        scope.owner().deriveTableName(latestTable + StatementTokens.normalizeScript(text));
    assignTable();
    return session.takeEagerView() instanceof String view
            && session.getCachedViews().findEntry(view) instanceof Entry entry
        ? listStaleViews(listInputs(entry))
        : List.of();
  }

  /** Gives a newly cached view its hidden table. The rows of a table need no copy. */
  public void assignTable() {
    for (Entry entry : session.getCachedViews().entries()) {
      if (entry.table().isEmpty() && !entry.isTemporary() && !findKind(entry.view()).mayBeView()) {
        session.setCachedViews(session.getCachedViews().removeView(entry.view()));
      }
    }
    session.setCachedViews(session.getCachedViews().assignTables(latestTable));
    tables.addAll(session.getCachedViews().listTables());
    derivedTables.add(latestTable);
  }

  /** Returns whether the name {@code table} was derived from this script and its scope. */
  boolean isDerivedTable(String table) {
    return derivedTables.contains(table);
  }

  /** Returns the statements of {@code parts}, up to the first one that is invalid. */
  List<Statement> parseJobs(List<Supplier<StatementSplitter.Part>> parts) {
    List<Statement> statements = new ArrayList<>();
    try {
      parts.forEach(part -> statements.add(SessionEffects.parseJob(part.get().text(), session)));
    } catch (WillowException | StackOverflowError reportedByItsJob) {
      // No later job of the script runs.
    }
    return statements;
  }

  /** Returns the views to store before {@code statements}, each after the views that it reads. */
  public List<String> listStaleViews(List<Statement> statements) {
    Set<String> inputs = new HashSet<>();
    for (Statement statement : statements) {
      if (readsRows(statement) && statement.findExpressionRoot() instanceof QueryNode query) {
        inputs.addAll(listReadNames(query));
      }
    }
    return listStaleViews(inputs);
  }

  private static boolean readsRows(Statement statement) {
    return switch (statement) {
      case Statement.CreateView _, Statement.InspectTable _ -> false;
      case Statement.Explain explain -> explain.analyze();
      default -> true;
    };
  }

  /** Omits the table {@code a} that the name {@code a.b} implies, which is never a view. */
  private List<String> listReadNames(QueryNode root) {
    ParsedQuery query = session.wrapQuery(root);
    Collection<String> impliedTables = query.findImpliedTables().values();
    return query.listCacheInputs(true).stream()
        .filter(name -> !impliedTables.contains(name))
        .toList();
  }

  private List<String> listStaleViews(Set<String> inputs) {
    if (session.getCachedViews().entries().isEmpty()) {
      return List.of();
    }
    Set<String> reachedNames = new HashSet<>();
    boolean mayReadAnyView = addReachedNames(inputs, reachedNames);
    return session.getCachedViews().entries().stream()
        .filter(
            entry ->
                reachedNames.contains(entry.view()) || (mayReadAnyView && !entry.isTemporary()))
        .filter(this::mayBeStale)
        .sorted(Comparator.comparingInt(entry -> listInputs(entry).size()))
        .map(Entry::view)
        .toList();
  }

  /** Returns whether {@code names} reach a name whose inputs are unknown. */
  private boolean addReachedNames(Collection<String> names, Set<String> reachedNames) {
    boolean hasUnknownInputs = false;
    Deque<String> pending = new ArrayDeque<>(names);
    while (pending.poll() instanceof String name) {
      if (reachedNames.add(name) && !createdTables.contains(name)) {
        List<String> inputs = findKind(name).viewInputs();
        hasUnknownInputs |= inputs == null;
        pending.addAll(requireNonNullElse(inputs, List.of()));
      }
    }
    return hasUnknownInputs;
  }

  private boolean mayBeStale(Entry entry) {
    if (!entry.isStored() || entry.listPendingChanges().isEmpty()) {
      return !entry.isStored();
    }
    Set<String> inputs = listInputs(entry);
    return entry.listPendingChanges().stream().anyMatch(change -> inputs.contains(change.name()))
        || mayReachOtherNames(inputs);
  }

  private boolean mayReachOtherNames(Set<String> inputs) {
    return inputs.stream().anyMatch(name -> !findKind(name).equals(NameKind.TABLE));
  }

  /**
   * A pending write is known by its table's name, which only a job can resolve to a location. So
   * before {@code statement} removes that location, a job checks whether the write has outdated the
   * stored rows. Returns the cached views for each such job, and takes these jobs as done.
   */
  List<CachedViews> beginChecks(Statement statement) {
    Predicate<Change> isAffected =
        change -> change.kind() == ChangeKind.WRITE && removesLocation(statement, change.name());
    List<CachedViews> jobViews = new ArrayList<>();
    for (Entry entry : session.getCachedViews().entries()) {
      if (entry.isStored()
          && entry.changes().stream().anyMatch(isAffected)
          && mayReachOtherNames(listInputs(entry))) {
        CachedViews views = session.getCachedViews();
        jobViews.add(views.replaceEntry(entry.markCheckTarget()));
        session.setCachedViews(views.replaceEntry(entry.markChecked(isAffected)));
      }
    }
    return jobViews;
  }

  private static boolean removesLocation(Statement statement, String table) {
    if (!CachedViews.isCatalogName(table) || table.contains("/")) {
      return false;
    }
    return switch (statement) {
      case Statement.DropDatabase drop -> TableScope.getDatabase(table).equals(drop.name());
      case Statement.ChangeTable(String target, TableChange change) ->
          table.equals(target)
              && (change instanceof TableChange.Rename
                  || change instanceof TableChange.SetLocation);
      default ->
          table.equals(statement.target()) && findChangeKind(statement) == ChangeKind.UNCACHE;
    };
  }

  /** Includes the view itself. */
  private Set<String> listInputs(Entry entry) {
    return session
        .wrapQuery(QueryNode.Select.createAll(new TableName(new Span(0, 0), entry.listNameParts())))
        .listCacheInputs(true);
  }

  private NameKind findKind(String name) {
    if (CachedViews.isTemporaryName(name)) {
      return NameKind.TABLE;
    }
    if (name.contains("/")) {
      return NameKind.DIRECTORY;
    }
    return definedViews.get(name) instanceof NameKind view ? view : scope.kindFinder().apply(name);
  }

  /** Returns the cached views for the job that stores {@code view}, and takes that job as done. */
  CachedViews beginStorage(String view) {
    CachedViews views = session.getCachedViews();
    Entry entry = requireNonNull(views.findEntry(view));
    session.setCachedViews(views.replaceEntry(entry.markStored()));
    return views.replaceEntry(entry.markTarget());
  }

  /** Records what Spark's cache would do after {@code statement}. */
  public void followJob(Statement statement) {
    followJob(statement, List.of());
  }

  /** A caller that knows the {@code writtenLocations} of a write needs no {@link #beginChecks}. */
  public void followJob(Statement statement, List<String> writtenLocations) {
    if (!(statement.target() instanceof String target)) {
      return;
    }
    if (statement instanceof Statement.CreateView view) {
      defineView(
          target,
          view.ifExists() == IfExists.KEEP
              ? NameKind.UNKNOWN
              : NameKind.createView(listReadNames(view.query())));
    } else if (statement instanceof Statement.ChangeTable(_, TableChange.Rename(String name))) {
      defineView(name, NameKind.UNKNOWN);
    } else if (statement instanceof Statement.CreateTable create
        && create.ifExists() != IfExists.KEEP) {
      createdTables.add(target);
    }
    if (statement instanceof Statement.DropDatabase drop) {
      // The binder finds the tables behind stored views by the target.
      session.addCacheChange(ChangeKind.UNCACHE, target);
      session.getCachedViews().entries().stream()
          .flatMap(entry -> listInputs(entry).stream())
          .filter(name -> TableScope.getDatabase(name).equals(drop.name()))
          .distinct()
          .toList()
          .forEach(name -> session.addCacheChange(ChangeKind.UNCACHE, name));
    }
    if (findChangeKind(statement) instanceof ChangeKind kind) {
      session.addCacheChange(kind, target);
      if (kind == ChangeKind.WRITE) {
        writtenLocations.forEach(
            location -> session.addCacheChange(kind, TableScope.formatPathName(location)));
      }
    }
    if (statement instanceof Statement.CreateTable create
        && create.query() != null
        && create.spec().location() instanceof String location) {
      session.addCacheChange(ChangeKind.WRITE, TableScope.formatPathName(location));
    }
  }

  private void defineView(String name, NameKind kind) {
    definedViews.put(name, kind);
    createdTables.remove(name);
  }

  private static @Nullable ChangeKind findChangeKind(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable create ->
          create.ifExists() == IfExists.REPLACE ? ChangeKind.UNCACHE : null;
      case Statement.CreateView create ->
          create.ifExists() == IfExists.REPLACE ? ChangeKind.REDEFINE : null;
      case Statement.CreateTableLike _, Statement.CreateDatabase _, Statement.DropDatabase _ ->
          null;
      case Statement.Drop drop -> drop.view() ? ChangeKind.REDEFINE : ChangeKind.UNCACHE;
      case Statement.DropColumns _ -> ChangeKind.REDEFINE;
      case Statement.ChangeTable change ->
          switch (change.change()) {
            case TableChange.AlterColumns _, TableChange.Rename _ -> ChangeKind.REDEFINE;
            case TableChange.AlterProperties _, TableChange.DropReference _ -> null;
            case TableChange.SetReference reference ->
                reference.isBranch() ? ChangeKind.WRITE : null;
            default -> ChangeKind.WRITE;
          };
      default -> ChangeKind.WRITE;
    };
  }
}
