package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts a file of statements into jobs. The text of each job starts with the SET, USE and temporary
 * view statements that precede it, so a job needs no session and any driver can plan it.
 */
public final class Script {
  private static final int MAX_STATEMENT_COUNT = 5_000;
  private static final int MAX_TOTAL_JOB_CHARACTERS = 16 << 20;

  /** {@code sql} ends with {@code statement}, at the line number that it has in the script. */
  public record Job(String sql, String statement) {}

  /** A statement without its semicolon. {@code line} and {@code column} count from 0. */
  record Part(String text, int line, int column) {
    /** Returns the text at its position in the script, for error messages. */
    String formatAtPosition() {
      return "\n".repeat(line) + " ".repeat(column) + text;
    }
  }

  private Script() {}

  /** Returns at least one job. Parsing a job reports its errors, including those of the script. */
  public static List<Job> splitJobs(String script) {
    List<Job> whole = List.of(new Job(script, script));
    try {
      List<Part> parts = script.contains(";") ? splitStatements(script) : List.of();
      List<Job> jobs = parts.size() > 1 ? createJobs(parts) : whole;
      return jobs.isEmpty() ? whole : jobs;
    } catch (WillowException invalid) {
      return whole;
    }
  }

  private static List<Job> createJobs(List<Part> parts) {
    List<Job> jobs = new ArrayList<>();
    StringBuilder prefix = new StringBuilder();
    Set<String> temporaryViews = new HashSet<>();
    int prefixLineCount = 0;
    long totalLength = 0;
    for (Part part : parts) {
      String text =
          new Part(part.text, part.line - prefixLineCount, part.column).formatAtPosition();
      TokenStream tokens = new TokenStream(part.text);
      if (SessionParser.isSessionStatement(tokens, temporaryViews)) {
        SessionParser.trackTemporaryViews(tokens, temporaryViews);
        prefix.append(text).append(';');
        prefixLineCount += countLineBreaks(text);
      } else {
        jobs.add(new Job(prefix + text, part.text));
      }
      totalLength += prefix.length() + text.length();
      if (totalLength > MAX_TOTAL_JOB_CHARACTERS) {
        return List.of();
      }
    }
    return jobs;
  }

  /**
   * Returns the statements, with their comments blanked so that no variable is substituted there.
   */
  static List<Part> splitStatements(String script) {
    TokenStream tokens = new TokenStream(script);
    String source = tokens.getTextWithoutComments();
    List<Part> parts = new ArrayList<>();
    int line = 0;
    int previousStart = 0;
    while (!tokens.isAtEnd()) {
      if (tokens.acceptKeywords(";")) {
        continue;
      }
      if (parts.size() == MAX_STATEMENT_COUNT) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "The script has more than " + MAX_STATEMENT_COUNT + " statements");
      }
      int start = tokens.peekToken(0).offset();
      while (!tokens.isAtEnd() && !tokens.peekToken(0).isAnyOf(";")) {
        tokens.readToken();
      }
      line += countLineBreaks(source.substring(previousStart, start));
      previousStart = start;
      parts.add(
          new Part(
              source.substring(start, tokens.peekToken(0).offset()),
              line,
              start - source.lastIndexOf('\n', start) - 1));
    }
    return parts;
  }

  private static int countLineBreaks(String text) {
    return (int) text.chars().filter(character -> character == '\n').count();
  }
}
