package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.INSERT;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.INTO;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.OVERWRITE;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;

/** Splits {@code FROM source INSERT ... INSERT ...} into a job for each clause. */
public final class MultiInserts {
  private static final Pattern START = Pattern.compile("(?i)\\s*+(FROM|WITH|--|/\\*)");

  private MultiInserts() {}

  /**
   * Returns a statement per INSERT clause, in which the other clauses are blank. Throws if they
   * have more than {@code maxTotalLength} characters.
   */
  static List<Supplier<String>> splitStatement(String text, long maxTotalLength) {
    List<Integer> starts = START.matcher(text).lookingAt() ? findClauses(text) : List.of();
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
    return BranchMarkers.removeMarker(sql).substring(findClauses(sql).getLast());
  }

  /** Returns the text of a job for each of the later clauses in the marker of {@code sql}. */
  public static List<Supplier<String>> listLaterBranches(String sql) {
    List<String> clauses = BranchMarkers.listLaterClauses(sql);
    List<Integer> starts = clauses.isEmpty() ? List.of() : findClauses(sql);
    return starts.isEmpty()
        ? List.of()
        : Lists.map(clauses, clause -> () -> sql.substring(0, starts.getLast()) + clause);
  }

  private static List<Integer> findClauses(String text) {
    List<Token> tokens =
        Lists.filter(new SourceText(text).readTokens(), token -> !SourceText.isComment(token));
    List<Integer> starts = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).getType() == INSERT
          && Set.of(INTO, OVERWRITE).contains(GrammarExtensions.getType(tokens, index + 1))) {
        starts.add(tokens.get(index).getStartIndex());
      }
    }
    return starts;
  }
}
