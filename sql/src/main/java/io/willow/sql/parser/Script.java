package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.AddTableColumnsContext;

/**
 * Cuts a file of statements into jobs. The text of each job starts with the SET, USE and temporary
 * view statements that precede it, so a job needs no session and any driver can plan it.
 */
public final class Script {
  private static final int MAX_STATEMENT_COUNT = 5_000;
  private static final int MAX_TOTAL_JOB_CHARACTERS = 16 << 20;

  /** Padding grows with the square of a script's length, so a longer one uses position markers. */
  private static final int MAX_TOTAL_PADDING_CHARACTERS = 16 << 10;

  private static final String MARKER_PREFIX = "/*willow:position ";
  private static final Pattern POSITION_MARKER =
      Pattern.compile(Pattern.quote(MARKER_PREFIX) + "(\\d{1,7}):(\\d{1,7})\\*/");

  /** Saves parsing the statements that cannot change the session. */
  private static final Pattern JOB_KEYWORD =
      Pattern.compile("(?i)(SELECT|WITH|INSERT|MERGE|UPDATE|DELETE|CREATE\\s++TABLE)\\b");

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
      return part.get().text;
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

  /** A statement without its semicolon. {@code line} and {@code column} count from 0. */
  record Part(String text, int line, int column) {
    /** Returns the text at its position in the script, for error messages. */
    String formatAtPosition() {
      return "\n".repeat(line) + " ".repeat(column) + text;
    }

    String formatWithMarker() {
      return MARKER_PREFIX + line + ":" + column + "*/" + text;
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
                              whole.line,
                              whole.column))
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
      for (Part part : splitStatements(script)) {
        statements.add(
            new SplitStatement(part, MultiInserts.splitStatement(part.text, remainingLength)));
        for (Supplier<String> text : statements.getLast().branches) {
          paddingLength += part.line + part.column;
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
    return POSITION_MARKER
        .matcher(removeGeneratedSettings(BranchMarkers.removeMarker(sql)))
        .replaceAll(" ");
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

  static String removeGeneratedSettings(String sql) {
    return CacheHistory.removeStatements(ViewColumns.removeReplacements(sql));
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
        int lineOffset = part.line - prefixLineCount;
        Function<Part, String> formatter =
            usesMarkers
                ? Part::formatWithMarker
                : statement ->
                    new Part(statement.text, lineOffset, statement.column).formatAtPosition();
        if (tryApplyStatement(part, session)) {
          if (CacheHistory.isStatement(part.text)) {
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
          prefix.append(applyEffectOnViews(part, session));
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
        ParseContext context = session.createContext(job.statement());
        session.addCacheEvents(
            new StatementBuilder(context, session)
                .buildStatement(StatementParser.parseTree(context)));
      } catch (WillowException | StackOverflowError reportedByItsJob) {
        return;
      }
    }
  }

  /** Returns the statements that tell later jobs how {@code part} changes a view's table. */
  private static String applyEffectOnViews(Part part, Session session) {
    if (session.getTableScope().temporaryViews().isEmpty()
        || JOB_KEYWORD.matcher(part.text).lookingAt()) {
      return "";
    }
    try {
      ParseContext context = session.createContext(part.text);
      ParserRuleContext tree = StatementParser.parseTree(context);
      String setting = "";
      if (tree instanceof AddTableColumnsContext addition) {
        setting = ViewColumns.formatSetting(addition, context, session);
        // Only the former schema tells the former fields of a struct.
        if (addition.columns.qualifiedColTypeWithPosition().stream()
            .allMatch(column -> context.readParts(column.name).size() == 1)) {
          return setting;
        }
      }
      ViewColumns.Replacement replacement =
          session.findReplacement(new StatementBuilder(context, session).buildStatement(tree));
      if (replacement == null) {
        return setting;
      }
      session.addColumnChange(replacement);
      return setting + ViewColumns.formatSetting(replacement);
    } catch (WillowException | StackOverflowError invalid) {
      return "";
    }
  }

  /** An invalid statement becomes a job, which fails and so skips the rest of its file. */
  private static boolean tryApplyStatement(Part part, Session session) {
    if (JOB_KEYWORD.matcher(part.text).lookingAt()) {
      return false;
    }
    try {
      ParseContext context = session.createContext(part.text);
      ParserRuleContext tree = StatementParser.parseTree(context);
      return new SessionStatements(context, session).tryApplyStatement(tree);
    } catch (WillowException | StackOverflowError invalid) {
      return false;
    }
  }

  /**
   * Returns the statements, with their comments blanked so that no variable is substituted there.
   */
  static List<Part> splitStatements(String script) {
    if (!script.contains(";") && !script.contains("${") && !script.startsWith(MARKER_PREFIX)) {
      return List.of(new Part(script, 0, 0));
    }
    List<Token> tokens = new SourceText(script).readTokens();
    String source = blankComments(script, tokens);
    Map<Integer, MatchResult> markersByEnd = findPositionMarkers(tokens);
    tokens.removeIf(SourceText::isComment);
    List<Part> parts = new ArrayList<>();
    int line = 0;
    int previousStart = 0;
    for (int index = 0; index < tokens.size(); index++) {
      int start = tokens.get(index).getStartIndex();
      while (index < tokens.size() && tokens.get(index).getType() != SqlBaseLexer.SEMICOLON) {
        index++;
      }
      int end = index < tokens.size() ? tokens.get(index).getStartIndex() : source.length();
      if (start == end) {
        continue;
      }
      if (parts.size() == MAX_STATEMENT_COUNT) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "The script has more than " + MAX_STATEMENT_COUNT + " statements");
      }
      line += SourceText.countLineBreaks(source.substring(previousStart, start));
      previousStart = start;
      int column = start - source.lastIndexOf('\n', start) - 1;
      if (markersByEnd.get(start) instanceof MatchResult marker) {
        line = Integer.parseInt(marker.group(1));
        column = Integer.parseInt(marker.group(2));
      }
      parts.add(new Part(source.substring(start, end), line, column));
    }
    return parts.isEmpty() ? List.of(new Part("", 0, 0)) : parts;
  }

  private static Map<Integer, MatchResult> findPositionMarkers(List<Token> tokens) {
    Map<Integer, MatchResult> markersByEnd = new HashMap<>();
    for (Token token : tokens) {
      if (SourceText.isComment(token)) {
        Matcher marker = POSITION_MARKER.matcher(token.getText());
        if (marker.matches()) {
          markersByEnd.put(token.getStopIndex() + 1, marker);
        }
      }
    }
    return markersByEnd;
  }

  private static String blankComments(String script, List<Token> tokens) {
    char[] characters = script.toCharArray();
    for (Token token : tokens) {
      boolean isBlanked = SourceText.isComment(token) && !SourceText.isPartitionHint(token);
      for (int offset = token.getStartIndex();
          isBlanked && offset <= token.getStopIndex();
          offset++) {
        characters[offset] = characters[offset] == '\n' ? '\n' : ' ';
      }
    }
    return new String(characters);
  }
}
