package io.willow.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.willow.sql.DatabaseTargets;
import io.willow.sql.logical.Lists;
import java.net.URLDecoder;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cached views of a session. The rows of each are in a hidden managed table, which a job of its
 * own writes. A script is cut into jobs without the definitions of stored views, so each entry
 * lists the session's later changes, and the binder decides which of them concern the view.
 *
 * <p>A job's text carries this as a SET statement, which is no part of the job's identity.
 */
public record CachedViews(List<Entry> entries) {
  public static final CachedViews EMPTY = new CachedViews(List.of());

  /** JDBC drivers recognize a session with cached views by this name and {@link #ENTRY}'s tag. */
  public static final String SETTING = "willow.cacheHistory";

  /** Starts the name of the hidden temporary view that stands for a cached DataFrame. */
  public static final String FRAME_PREFIX = "$frame.";

  private static final String STATEMENT_PREFIX = "SET " + SETTING + "=";
  private static final Pattern STATEMENT =
      Pattern.compile(Pattern.quote(STATEMENT_PREFIX) + "([^;\\s]*+);");
  private static final String TEMPORARY_PREFIX = "$temporary.";

  /** Marks the target of a job that only records whether the stored rows are outdated. */
  private static final Change CHECK_REQUEST =
      new Change(ChangeKind.WRITE, TEMPORARY_PREFIX + "$check");

  /** Stands for the writes that such a job has resolved, so the next reader looks up its result. */
  private static final Change CHECKED_WRITES =
      new Change(ChangeKind.WRITE, TEMPORARY_PREFIX + "$checked");

  private static final String HISTORY_SUFFIX = ".$history";
  private static final String NAME = "((?:[\\w.*+]|%\\p{XDigit}{2})++)";
  private static final Pattern ENTRY =
      Pattern.compile(
          "CACHED\\|" + NAME + "\\|" + NAME + "\\|(true|false)\\|(true|false)\\|([^,]*+),");
  private static final Pattern CHANGE =
      Pattern.compile("(WRITE|UNCACHE|REDEFINE|RECACHE):" + NAME + "\\|");

  /** What a statement has done to a name, with its effect on Spark's cache. */
  public enum ChangeKind {
    /** The view is evaluated again if it reads the name outside subquery expressions. */
    WRITE,
    /** Such a view is no longer cached. A dropped or replaced table has this effect too. */
    UNCACHE,
    /** A view that reads the name anywhere is no longer cached. */
    REDEFINE,
    /** {@link #REDEFINE}, followed by CACHE TABLE of the view. */
    RECACHE;

    public boolean discardsRows() {
      return this == UNCACHE || this == REDEFINE;
    }

    public boolean reachesSubqueries() {
      return this == REDEFINE || this == RECACHE;
    }
  }

  public record Change(ChangeKind kind, String name) {}

  /**
   * @param view a resolved name, or the result of {@link #formatTemporaryName}
   * @param table the name of the hidden table; empty until {@link #assignTables}
   * @param isStored whether a job has written {@code table}
   * @param isTarget whether the current job is to bring {@code table} up to date
   */
  public record Entry(
      String view, String table, boolean isStored, boolean isTarget, List<Change> changes) {
    public boolean isTemporary() {
      return isTemporaryName(view);
    }

    public boolean isFrame() {
      return isFrameEntryName(view);
    }

    /** Returns the name by which a query in any database reads the view. */
    public List<String> listNameParts() {
      return CachedViews.listNameParts(view);
    }

    /** Returns the changes that the next job for {@code table} takes into account. */
    public List<Change> listPendingChanges() {
      return Lists.filter(changes, change -> !change.kind.discardsRows());
    }

    /** Returns this entry after a job has brought its table up to date. */
    public Entry markStored() {
      return new Entry(
          view, table, true, false, Lists.filter(changes, change -> change.kind.discardsRows()));
    }

    public Entry markUnstored() {
      return new Entry(view, table, false, false, changes);
    }

    public Entry markTarget() {
      return new Entry(view, table, isStored, true, changes);
    }

    /** Makes this the target of a job that stores no rows; see {@link #isCheckOnly}. */
    public Entry markCheckTarget() {
      return markTarget().withChanges(Stream.concat(changes.stream(), Stream.of(CHECK_REQUEST)));
    }

    /**
     * Returns whether the current job only records in {@code table} whether its rows are outdated.
     * A driver of feature level 8 ignores this, and stores outdated rows again at once.
     */
    public boolean isCheckOnly() {
      return changes.contains(CHECK_REQUEST);
    }

    /** Returns this entry after a job has checked the changes that match {@code isChecked}. */
    public Entry markChecked(Predicate<Change> isChecked) {
      return withChanges(
          changes.stream().map(change -> isChecked.test(change) ? CHECKED_WRITES : change));
    }

    private Entry withChanges(Stream<Change> newChanges) {
      return new Entry(view, table, isStored, isTarget, newChanges.distinct().toList());
    }

    private static Entry parseEntry(MatchResult match) {
      return new Entry(
          URLDecoder.decode(match.group(1), UTF_8),
          URLDecoder.decode(match.group(2), UTF_8),
          Boolean.parseBoolean(match.group(3)),
          Boolean.parseBoolean(match.group(4)),
          CHANGE
              .matcher(match.group(5))
              .results()
              .map(
                  change ->
                      new Change(
                          ChangeKind.valueOf(change.group(1)),
                          URLDecoder.decode(change.group(2), UTF_8)))
              .toList());
    }

    private String formatEntry() {
      return "CACHED|%s|%s|%s|%s|%s,"
          .formatted(
              ViewColumns.encodeText(view),
              ViewColumns.encodeText(table),
              isStored,
              isTarget,
              changes.stream()
                  .map(change -> change.kind + ":" + ViewColumns.encodeText(change.name) + "|")
                  .collect(joining()));
    }
  }

  /** Returns the name that the temporary view {@code name} has in entries and changes. */
  public static String formatTemporaryName(String name) {
    return TEMPORARY_PREFIX + name;
  }

  public static boolean isTemporaryName(String name) {
    return name.startsWith(TEMPORARY_PREFIX);
  }

  /** Returns the name under which a change concerns the earlier versions of {@code table}. */
  public static String formatHistoryName(String table) {
    return table + HISTORY_SUFFIX;
  }

  /**
   * Returns false for the names in changes that stand for a temporary view, a database or a
   * history.
   */
  public static boolean isCatalogName(String name) {
    return !isTemporaryName(name)
        && !DatabaseTargets.isDropTarget(name)
        && !name.endsWith(HISTORY_SUFFIX);
  }

  public static List<String> listNameParts(String view) {
    return isTemporaryName(view)
        ? List.of(view.substring(TEMPORARY_PREFIX.length()))
        : TableScope.createAbsoluteParts(view);
  }

  /** Like {@link #isFrameName}, for a result of {@link #formatTemporaryName}. */
  public static boolean isFrameEntryName(String name) {
    return name.startsWith(TEMPORARY_PREFIX + FRAME_PREFIX);
  }

  public static boolean isFrameName(String temporaryView) {
    return temporaryView.startsWith(FRAME_PREFIX);
  }

  /** Omits an entry whose table is not a cache's, which a job would otherwise replace. */
  public static CachedViews parseValue(String value) {
    return new CachedViews(
        ENTRY
            .matcher(value)
            .results()
            .map(Entry::parseEntry)
            .filter(entry -> CacheOwner.isCacheTable(entry.table))
            .toList());
  }

  /** Returns the value of the last SET statement for this setting in {@code sql}. */
  public static CachedViews parseLastStatement(String sql) {
    int start = sql.lastIndexOf(STATEMENT_PREFIX);
    Matcher statement = STATEMENT.matcher(sql);
    return start >= 0 && statement.find(start) ? parseValue(statement.group(1)) : EMPTY;
  }

  /** Returns the SET statement with its semicolon. */
  public String formatStatement() {
    return STATEMENT_PREFIX + formatValue() + ";";
  }

  public String formatValue() {
    return entries.stream().map(Entry::formatEntry).collect(joining());
  }

  public static boolean isStatement(String text) {
    return text.startsWith(STATEMENT_PREFIX);
  }

  public static String removeStatements(String sql) {
    return STATEMENT.matcher(sql).replaceAll("");
  }

  public @Nullable Entry findEntry(String view) {
    return entries.stream().filter(entry -> entry.view.equals(view)).findAny().orElse(null);
  }

  public @Nullable Entry findTarget() {
    return entries.stream().filter(Entry::isTarget).findAny().orElse(null);
  }

  public List<String> listTables() {
    return entries.stream().map(Entry::table).filter(table -> !table.isEmpty()).toList();
  }

  /** Gives the entry of the latest CACHE TABLE statement the name {@code table}. */
  public CachedViews assignTables(String table) {
    return mapEntries(
        entry ->
            entry.table.isEmpty()
                ? new Entry(entry.view, table, false, false, entry.changes)
                : entry);
  }

  public CachedViews mapEntries(UnaryOperator<Entry> mapper) {
    return new CachedViews(entries.stream().map(mapper).toList());
  }

  public CachedViews replaceEntry(Entry replacement) {
    return mapEntries(entry -> entry.view.equals(replacement.view) ? replacement : entry);
  }

  public CachedViews removeView(String view) {
    return new CachedViews(Lists.filter(entries, entry -> !entry.view.equals(view)));
  }

  /**
   * A view that is still cached keeps its rows, and one whose rows were discarded gets new ones.
   */
  CachedViews addView(String view) {
    if (!(findEntry(view) instanceof Entry entry)) {
      return new CachedViews(
          Lists.concat(entries, List.of(new Entry(view, "", false, false, List.of()))));
    }
    return replaceEntry(
        entry.withChanges(entry.changes.stream().flatMap(CachedViews::convertToRenewals)));
  }

  private static Stream<Change> convertToRenewals(Change change) {
    Change renewal =
        new Change(
            change.kind.reachesSubqueries() ? ChangeKind.RECACHE : ChangeKind.WRITE, change.name);
    return change.kind == ChangeKind.UNCACHE && isCatalogName(change.name)
        ? Stream.of(renewal, new Change(ChangeKind.WRITE, formatHistoryName(change.name)))
        : Stream.of(renewal);
  }

  CachedViews addChange(ChangeKind kind, String name) {
    return (kind.discardsRows() ? removeView(name) : this)
        .mapEntries(
            entry ->
                entry.withChanges(
                    Stream.concat(entry.changes.stream(), Stream.of(new Change(kind, name)))));
  }
}
