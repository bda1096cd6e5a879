package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.SourceText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** Finds the statements of a script by its tokens alone. */
public final class StatementSplitter {
  private static final int MAX_STATEMENT_COUNT = 5_000;
  private static final String MARKER_PREFIX = "/*willow:position ";
  private static final Pattern POSITION_MARKER =
      Pattern.compile(Pattern.quote(MARKER_PREFIX) + "(\\d{1,7}):(\\d{1,7})\\*/");

  /** A statement without its semicolon. {@code line} and {@code column} count from 0. */
  public record Part(String text, int line, int column) {
    /** Returns the text at its position in the script, for error messages. */
    public String formatAtPosition() {
      return "\n".repeat(line) + " ".repeat(column) + text;
    }

    public String formatWithMarker() {
      return MARKER_PREFIX + line + ":" + column + "*/" + text;
    }
  }

  private StatementSplitter() {}

  /**
   * Returns the statements, with their comments blanked so that no variable is substituted there.
   */
  public static List<Part> splitStatements(String script) {
    if (!script.contains(";") && !script.contains("${") && !script.startsWith(MARKER_PREFIX)) {
      return List.of(new Part(script, 0, 0));
    }
    List<Token> tokens = SqlLexer.readTokens(script);
    String source = blankComments(script, tokens);
    Map<Integer, MatchResult> markersByEnd = findPositionMarkers(tokens);
    tokens.removeIf(SqlLexer::isComment);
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
      if (SqlLexer.isComment(token)) {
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
      boolean isBlanked = SqlLexer.isComment(token) && !SqlLexer.isPartitionHint(token);
      for (int offset = token.getStartIndex();
          isBlanked && offset <= token.getStopIndex();
          offset++) {
        characters[offset] = characters[offset] == '\n' ? '\n' : ' ';
      }
    }
    return new String(characters);
  }

  /** Returns the offsets of the INSERT clauses in one statement. */
  public static List<Integer> findInsertClauses(String text) {
    List<Token> tokens =
        Lists.filter(SqlLexer.readTokens(text), token -> !SqlLexer.isComment(token));
    List<Integer> starts = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).getType() == SqlBaseLexer.INSERT
          && Set.of(SqlBaseLexer.INTO, SqlBaseLexer.OVERWRITE)
              .contains(GrammarExtensions.getType(tokens, index + 1))) {
        starts.add(tokens.get(index).getStartIndex());
      }
    }
    return starts;
  }

  public static String removePositionMarkers(String sql) {
    return POSITION_MARKER.matcher(sql).replaceAll(" ");
  }
}
