package io.willow.sql.script;

import io.willow.columnar.WillowException;
import io.willow.sql.parser.SessionEffects;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.parser.StatementSplitter.Part;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.session.CacheHistory;
import io.willow.sql.session.Session;
import io.willow.sql.syntax.SourceText;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Cuts a file of statements into jobs. The text of each job starts with the SET, USE and temporary
 * view statements that precede it, so a job needs no session and any driver can plan it.
 */
public final class Script {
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

    private Job(
        CharSequence prefix,
        Supplier<Part> part,
        Function<Part, String> formatter,
        int branchCount) {
      this.branchCount = branchCount;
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
  }

  private Script() {}

  /** Returns at least one job. Parsing a job reports its errors, including those of the script. */
  public static List<Job> splitJobs(String script, Map<String, String> parameters) {
    List<Job> whole = List.of(new Job("", () -> new Part(script, 0, 0), Part::text, 1));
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
      List<Job> jobs =
          statements.size() > 1 || statements.getFirst().branches.size() > 1
              ? createJobs(
                  statements, paddingLength > MAX_TOTAL_PADDING_CHARACTERS, new Session(parameters))
              : whole;
      return jobs.isEmpty() ? whole : jobs;
    } catch (WillowException invalid) {
      return whole;
    }
  }

  /** Returns the text of a job without its position in the script, except for white space. */
  public static String removePositionMarkers(String sql) {
    return StatementSplitter.removePositionMarkers(
        StatementTokens.removeGeneratedSettings(BranchMarkers.removeMarker(sql)));
  }

  /**
   * Writes into the text of a script's job {@code index} the times that it shares with {@code
   * committedJobs}, which are keyed by their index and are not its predecessors in a run.
   */
  public static String inheritTimes(
      String sql, int index, NavigableMap<Integer, CacheHistory.Evaluation> committedJobs) {
    int statementIndex = index - BranchMarkers.findIndex(sql);
    String resolved = CacheHistory.resolveJob(sql, statementIndex, committedJobs);
    return committedJobs.get(statementIndex) instanceof CacheHistory.Evaluation first
        ? BranchMarkers.replaceIndexByStart(resolved, first.timeMillis())
        : resolved;
  }

  private static List<Job> createJobs(
      List<SplitStatement> statements, boolean usesMarkers, Session session) {
    List<Job> jobs = new ArrayList<>();
    StringBuilder prefix = new StringBuilder();
    int prefixLineCount = 0;
    long totalLength = 0;
    for (SplitStatement split : statements) {
      int firstJobIndex = jobs.size();
      CacheHistory history = session.getCacheHistory();
      String cacheSetting = history.events().isEmpty() ? "" : history.formatStatement();
      for (Supplier<Part> source : split.listParts()) {
        Part part = source.get();
        int lineOffset = part.line() - prefixLineCount;
        Function<Part, String> formatter =
            usesMarkers
                ? Part::formatWithMarker
                : statement ->
                    new Part(statement.text(), lineOffset, statement.column()).formatAtPosition();
        if (SessionEffects.tryApplyStatement(part.text(), session)) {
          if (CacheHistory.isStatement(part.text())) {
            continue;
          }
          String text = formatter.apply(part);
          prefix.append(text).append(';');
          prefixLineCount += SourceText.countLineBreaks(text);
        } else {
          // The buffer is a view of the present characters, which later appends do not change.
          jobs.add(
              new Job(
                  CharBuffer.wrap(prefix),
                  source,
                  formatter.andThen(cacheSetting::concat),
                  split.branches.size()));
          totalLength += jobs.getLast().length;
          prefix.append(SessionEffects.applyEffectOnViews(part.text(), session));
        }
        if (totalLength + prefix.length() > MAX_TOTAL_JOB_CHARACTERS) {
          return List.of();
        }
      }
      applyEffectOnCaches(jobs.subList(firstJobIndex, jobs.size()), session);
    }
    return jobs;
  }

  /** Adds the changes of one statement's {@code jobs} to the session's {@link CacheHistory}. */
  private static void applyEffectOnCaches(List<Job> jobs, Session session) {
    if (session.getCacheHistory().events().isEmpty()) {
      return;
    }
    session.setCacheHistory(session.getCacheHistory().addJobs(jobs.size()));
    for (Job job : jobs) {
      try {
        session.addCacheEvents(SessionEffects.parseJob(job.statement(), session));
      } catch (WillowException | StackOverflowError reportedByItsJob) {
        return;
      }
    }
  }
}
