package io.willow.sql.script;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.StatementSplitter;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Splits {@code FROM source INSERT ... INSERT ...} into a job for each clause. */
public final class MultiInserts {
  private static final Pattern START = Pattern.compile("(?i)\\s*+(FROM|WITH|--|/\\*)");

  private MultiInserts() {}

  /**
   * Returns a statement per INSERT clause, in which the other clauses are blank. Throws if they
   * have more than {@code maxTotalLength} characters.
   */
  static List<Supplier<String>> splitStatement(String text, long maxTotalLength) {
    List<Integer> starts =
        START.matcher(text).lookingAt() ? StatementSplitter.findInsertClauses(text) : List.of();
    if (starts.size() < 2) {
      return List.of(() -> text);
    }
    if (starts.stream().skip(1).mapToLong(start -> start).sum() + text.length() > maxTotalLength) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED, "The multi-insert is too long to be split into jobs");
    }
    return IntStream.range(0, starts.size())
        .<Supplier<String>>mapToObj(
            index ->
                () ->
                    text.substring(0, starts.getFirst())
                        + blankText(text.substring(starts.getFirst(), starts.get(index)))
                        + text.substring(
                            starts.get(index),
                            index + 1 < starts.size() ? starts.get(index + 1) : text.length()))
        .toList();
  }

  private static String blankText(String text) {
    StringBuilder blank = new StringBuilder(text.length());
    text.codePoints().forEach(character -> blank.append(character == '\n' ? '\n' : ' '));
    return blank.toString();
  }

  /** Returns the INSERT clause in the text of a branch's job. */
  public static String extractClause(String sql) {
    return BranchMarkers.removeMarker(sql)
        .substring(StatementSplitter.findInsertClauses(sql).getLast());
  }

  /**
   * Returns the job's own INSERT clause and the later ones that it must check, or nothing if its
   * marker has none.
   */
  public static List<ParsedStatement> parseCheckedClauses(
      String sql, Map<String, String> parameters) {
    List<String> clauses = BranchMarkers.listLaterClauses(sql);
    return clauses.isEmpty()
        ? List.of()
        : StatementParser.parseInsertClauses(
            BranchMarkers.removeMarker(sql) + "\n" + String.join("\n", clauses), parameters);
  }
}
