package io.willow.sql.script;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.WillowException;
import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.parser.StatementSplitter.Part;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.SourceText;
import io.willow.sql.syntax.Statement;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a file of statements into jobs. The text of each job starts with the SET, USE and temporary
 * view statements that precede it, so a job needs no session and any driver can plan it.
 *
 * @param jobs at least one. Parsing a job reports its errors, including those of the script
 * @param cacheTables the hidden tables of all views that are cached at some point of the script
 * @param initialViews the cached views of the session that the script continues
 * @param finalViews those that it leaves
 * @param onlyChangesSession whether no statement is a job, so {@code jobs} has the whole text
 */
public record Script(
    List<Job> jobs,
    List<String> cacheTables,
    CachedViews initialViews,
    CachedViews finalViews,
    boolean onlyChangesSession) {
  /** Saves parsing the jobs of the scripts that cannot cache a view. */
  private static final Pattern CACHE_KEYWORD = Pattern.compile("(?i)\\bcache\\b");

  private static final String CHECK_PREFIX = "CACHE LAZY TABLE ";
  private static final Pattern CHECK_STATEMENT =
      Pattern.compile(CHECK_PREFIX + "(\\w++|(`[^`]*+`)++)\\z");

  private static final int MAX_TOTAL_JOB_CHARACTERS = 16 << 20;

  /** Padding grows with the square of a script's length, so a longer one uses position markers. */
  private static final int MAX_TOTAL_PADDING_CHARACTERS = 16 << 10;

  /**
   * Builds its text on each call, because the jobs of a script can be hundreds of times longer than
   * the script.
   */
  public static final class Job {
    private final CharSequence prefix;
    private final Supplier<Part> part;
    private final Function<Part, String> formatter;
    private final int length;
    private final int branchCount;
    private final CachedViews cachedViews;
    private final Map<String, String> unpinnedViews;
    private final int statementIndex;
    private final boolean storesOwnCache;

    private Job(
        CharSequence prefix,
        Supplier<Part> part,
        Function<Part, String> formatter,
        int branchCount,
        CachedViews cachedViews,
        Map<String, String> unpinnedViews,
        int statementIndex,
        boolean storesOwnCache) {
      this.storesOwnCache = storesOwnCache;
      this.unpinnedViews = unpinnedViews;
      this.statementIndex = statementIndex;
      this.branchCount = branchCount;
      this.cachedViews = cachedViews;
      this.prefix = prefix;
      this.part = part;
      this.formatter = formatter;
      length = prefix.length() + formatter.apply(part.get()).length();
    }

    /** Ends with the statement, at the line number that it has in the script. */
    public String sql() {
      String text = formatter.apply(part.get());
      return prefix.isEmpty() ? text : prefix + text;
    }

    public String statement() {
      return part.get().text();
    }

    /** Returns the number of consecutive jobs that this job's statement has. */
    public int getBranchCount() {
      return branchCount;
    }

    /** Returns the cached views before this job. It stores the rows of their target, if any. */
    public CachedViews getCachedViews() {
      return cachedViews;
    }

    /** Returns whether this job stores a view in a hidden table that is named after its script. */
    public boolean storesOwnCache() {
      return storesOwnCache;
    }

    /** Tells a job that stores a cached view from the script's others, whichever of those exist. */
    public String formatCacheKey() {
      return requireNonNull(cachedViews.findTarget()).table() + "@" + statementIndex;
    }

    /** See {@link Session#getUnpinnedViews}. */
    public Map<String, String> getUnpinnedViews() {
      return unpinnedViews;
    }

    /** Returns the session statements with which {@link #sql} starts. */
    public String getPrefix() {
      return prefix.toString();
    }

    /** Returns the length of {@link #sql}. */
    public int getLength() {
      return length;
    }
  }

  private record SplitStatement(Part whole, List<Supplier<String>> branches) {
    List<Supplier<Part>> listParts() {
      return branches.size() == 1
          ? List.of(() -> whole)
          : IntStream.range(0, branches.size())
              .<Supplier<Part>>mapToObj(
                  index ->
                      () ->
                          new Part(
                              BranchMarkers.markBranch(branches.get(index).get(), index, List.of()),
                              whole.line(),
                              whole.column()))
              .toList();
    }

    /**
     * A variable can comment out a clause. Other statements keep their references, because the text
     * of a job is its identity.
     */
    SplitStatement applyCommentVariables(Session session) {
      if (branches.size() == 1 || !whole.text().contains("${")) {
        return this;
      }
      String text;
      try {
        text = SessionEffects.substituteVariables(whole.text(), session);
      } catch (WillowException reportedByItsJob) {
        return this;
      }
      return StatementSplitter.findInsertClauses(text).size() == branches.size()
          ? this
          : new SplitStatement(
              new Part(text, whole.line(), whole.column()),
              MultiInserts.splitStatement(text, MAX_TOTAL_JOB_CHARACTERS));
    }
  }

  /** Returns the jobs of a script that does not run. */
  public static List<Job> splitJobs(String script, Map<String, String> parameters) {
    return splitScript(script, parameters, CacheScope.DEFAULT).jobs;
  }

  public static Script splitScript(
      String script, Map<String, String> parameters, CacheScope scope) {
    List<Job> wholeText =
        List.of(
            new Job(
                "",
                () -> new Part(script, 0, 0),
                Part::text,
                1,
                CachedViews.EMPTY,
                Map.of(),
                0,
                false));
    Script whole = new Script(wholeText, List.of(), CachedViews.EMPTY, CachedViews.EMPTY, false);
    try {
      List<SplitStatement> statements = new ArrayList<>();
      long paddingLength = 0;
      long remainingLength = MAX_TOTAL_JOB_CHARACTERS;
      for (Part part : StatementSplitter.splitStatements(script)) {
        statements.add(
            new SplitStatement(part, MultiInserts.splitStatement(part.text(), remainingLength)));
        for (Supplier<String> text : statements.getLast().branches) {
          paddingLength += part.line() + part.column();
          remainingLength -= text.get().length();
        }
      }
      boolean mayCache =
          Stream.concat(Stream.of(script), parameters.values().stream())
              // The search for a literal is many times faster than the pattern.
              .filter(text -> text.toLowerCase(Locale.ROOT).contains("cache"))
              .anyMatch(CACHE_KEYWORD.asPredicate());
      if (statements.size() == 1 && statements.getFirst().branches.size() == 1 && !mayCache) {
        return whole;
      }
      JobBuilder builder =
          new JobBuilder(
              StatementParser.createSession(parameters),
              scope,
              mayCache,
              paddingLength > MAX_TOTAL_PADDING_CHARACTERS);
      if (!builder.tryAddStatements(statements)) {
        return whole;
      }
      return new Script(
          builder.jobs.isEmpty()
              ? wholeText
              : scope.owner() == CacheOwner.RUN ? removeUnusedChecks(builder.jobs) : builder.jobs,
          builder.caches.listTables(),
          builder.initialViews,
          builder.session.getCachedViews(),
          builder.jobs.isEmpty());
    } catch (WillowException invalid) {
      return whole;
    }
  }

  /**
   * A run's caches end with their file, so a check matters only to a later job that stores the same
   * view. Any other would lock the view's inputs for nothing, which can close a dependency cycle.
   */
  private static List<Job> removeUnusedChecks(List<Job> jobs) {
    Set<String> laterTables = new HashSet<>();
    List<Job> retained = new ArrayList<>();
    for (Job job : jobs.reversed()) {
      if (job.cachedViews.findTarget() instanceof CachedViews.Entry target) {
        if (target.isCheckOnly() && !laterTables.contains(target.table())) {
          continue;
        }
        laterTables.add(target.table());
      }
      retained.add(job);
    }
    return List.copyOf(retained.reversed());
  }

  /**
   * Returns whether {@code sql}, the text of a job whose target is a cache's hidden table, only
   * checks the stored rows. The result is false for a truncated text.
   */
  public static boolean isCacheCheck(String sql) {
    return CHECK_STATEMENT.matcher(sql).find();
  }

  /** Returns the text of a job without its position in the script, except for white space. */
  public static String removePositionMarkers(String sql) {
    return StatementSplitter.removePositionMarkers(
        StatementTokens.removeGeneratedSettings(BranchMarkers.removeMarker(sql)));
  }

  /**
   * Writes into the text of a script's job {@code index} the time that it shares with the first
   * clause of its multi-insert, if that is among {@code startTimes}. Those are the times of
   * committed jobs, by their index, which are not its predecessors in a run.
   */
  public static String inheritStartTime(String sql, int index, Map<Integer, Long> startTimes) {
    return startTimes.get(index - BranchMarkers.findIndex(sql)) instanceof Long startMillis
        ? BranchMarkers.replaceIndexByStart(sql, startMillis)
        : sql;
  }

  /** Collects the jobs of a script, and the session statements that precede the next one. */
  private static final class JobBuilder {
    final Session session;
    final CacheTracker caches;
    final List<Job> jobs = new ArrayList<>();
    CachedViews initialViews = CachedViews.EMPTY;
    private final boolean mayCache;
    private final boolean usesMarkers;
    private final StringBuilder prefix = new StringBuilder();
    private int prefixLineCount;
    private long totalLength;
    private int statementIndex;

    JobBuilder(Session session, CacheScope scope, boolean mayCache, boolean usesMarkers) {
      this.session = session;
      this.mayCache = mayCache;
      this.usesMarkers = usesMarkers;
      caches = new CacheTracker(session, scope);
    }

    /** Returns false if the jobs would be too long. */
    boolean tryAddStatements(List<SplitStatement> statements) {
      // The CACHE TABLE statements of a client's session have run in its earlier scripts.
      int sessionEnd =
          IntStream.range(0, statements.size())
              .filter(index -> CachedViews.isStatement(statements.get(index).whole.text()))
              .max()
              .orElse(-1);
      for (int index = 0; index < statements.size() && !isTooLong(); index++) {
        statementIndex = index;
        SplitStatement split = statements.get(index);
        if (split.branches.size() > 1
            || !SessionEffects.tryApplyStatement(split.whole.text(), session)) {
          addJobs(split.applyCommentVariables(session));
          continue;
        }
        if (!CachedViews.isStatement(split.whole.text())) {
          String text = createFormatter(split.whole).apply(split.whole);
          prefix.append(text).append(';');
          prefixLineCount += SourceText.countLineBreaks(text);
        }
        if (index < sessionEnd) {
          session.takeEagerView();
        } else if (mayCache) {
          addCacheJobs(caches.followSessionStatement(split.whole.text()), split.whole);
          initialViews = index == sessionEnd ? session.getCachedViews() : initialViews;
        }
      }
      return !isTooLong();
    }

    private boolean isTooLong() {
      return totalLength + prefix.length() > MAX_TOTAL_JOB_CHARACTERS;
    }

    private void addJobs(SplitStatement split) {
      List<Statement> statements = mayCache ? caches.parseJobs(split.listParts()) : List.of();
      addCacheJobs(caches.listStaleViews(statements), split.whole);
      for (Statement statement : statements) {
        caches.beginChecks(statement).forEach(views -> addCacheJob(views, split.whole));
      }
      for (Supplier<Part> part : split.listParts()) {
        if (isTooLong()) {
          return;
        }
        addJob(part, split.branches.size(), session.getCachedViews());
        prefix.append(SessionEffects.applyEffectOnViews(part.get().text(), session));
      }
      statements.forEach(caches::followJob);
    }

    private void addCacheJobs(List<String> views, Part cause) {
      views.forEach(view -> addCacheJob(caches.beginStorage(view), cause));
    }

    /** A check has another text than a job that stores rows, so that a retry tells them apart. */
    private void addCacheJob(CachedViews cachedViews, Part cause) {
      CachedViews.Entry target = requireNonNull(cachedViews.findTarget());
      String text =
          (target.isCheckOnly() ? CHECK_PREFIX : "CACHE TABLE ")
              + TableScope.quoteName(target.listNameParts().getLast());
      Part part = new Part(text, cause.line(), cause.column());
      addJob(() -> part, 1, cachedViews);
    }

    private void addJob(Supplier<Part> part, int branchCount, CachedViews cachedViews) {
      Function<Part, String> formatter =
          createFormatter(part.get())
              .andThen(
                  text ->
                      cachedViews.entries().isEmpty()
                          ? text
                          : cachedViews.formatStatement() + text);
      // The buffer is a view of the present characters, which later appends do not change.
      jobs.add(
          new Job(
              CharBuffer.wrap(prefix),
              part,
              formatter,
              branchCount,
              cachedViews,
              session.getUnpinnedViews(),
              statementIndex,
              cachedViews.findTarget() instanceof CachedViews.Entry target
                  && caches.isDerivedTable(target.table())));
      totalLength += jobs.getLast().length;
    }

    private Function<Part, String> createFormatter(Part part) {
      // The prefix of a cache's job may already include the last line of its CACHE TABLE statement.
      int lineOffset = Math.max(0, part.line() - prefixLineCount);
      return usesMarkers
          ? Part::formatWithMarker
          : statement ->
              new Part(statement.text(), lineOffset, statement.column()).formatAtPosition();
    }
  }
}
