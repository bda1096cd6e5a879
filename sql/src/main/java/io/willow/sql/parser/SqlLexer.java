package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.sql.syntax.SourceText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** Splits SQL text into the tokens of Spark's grammar. */
public final class SqlLexer {
  private static final Pattern PARTITION_HINT =
      Pattern.compile("(?is)/\\*\\+.*?\\b(coalesce|repartition|repartition_by_range|rebalance)\\b");

  /**
   * Matches the hints with a column or with one partition. The others deal out rows arbitrarily.
   */
  private static final Pattern REPARTITION_HINT =
      Pattern.compile(
          "(?i)\\b(coalesce|repartition|repartition_by_range|rebalance)\\s*+\\(\\s*+(1\\s*+\\)|(\\d++\\s*+,\\s*+)?[^\\d\\s)])");

  private static final Pattern SINGLE_FILE_HINT =
      Pattern.compile("(?i)\\b(coalesce|repartition)\\s*\\(\\s*1\\s*[,)]");

  private SqlLexer() {}

  static SourceText createSource(String text) {
    return new SourceText(
        text,
        text.contains("/*+")
            && readTokens(text).stream()
                .filter(SqlLexer::isPartitionHint)
                .anyMatch(hint -> SINGLE_FILE_HINT.matcher(hint.getText()).find()));
  }

  /** {@code text} is what stands between SELECT and its first item. */
  static boolean hasRepartitionHint(String text) {
    return text.contains("/*+") && REPARTITION_HINT.matcher(text).find();
  }

  /** Returns the tokens, with comments but without white space. */
  public static List<Token> readTokens(String text) {
    SourceText source = new SourceText(text);
    SqlBaseLexer lexer =
        new SqlBaseLexer(new UpperCaseCharStream(text)) {
          // No hint changes a result, so they are comments wherever they stand.
          @Override
          public boolean isHint() {
            return false;
          }

          // Spark also counts array(...), after which it cannot read >>.
          @Override
          public void incComplexTypeLevelCounter() {
            int distance = 1;
            while (Character.isWhitespace(_input.LA(distance))) {
              distance++;
            }
            if (_input.LA(distance) == '<') {
              super.incComplexTypeLevelCounter();
            }
          }
        };
    lexer.removeErrorListeners();
    List<Token> tokens = new ArrayList<>();
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      if (lexer.has_unclosed_bracketed_comment) {
        throw source.createError(
            ErrorCode.SYNTAX_ERROR, token.getStartIndex(), "Syntax error: unclosed comment");
      }
      if (token.getType() == SqlBaseLexer.UNRECOGNIZED && "'\"`".contains(token.getText())) {
        throw source.createError(
            ErrorCode.SYNTAX_ERROR,
            token.getStartIndex(),
            "Syntax error: unclosed " + token.getText());
      }
      if (token.getType() != SqlBaseLexer.WS) {
        tokens.add(token);
      }
    }
    return tokens;
  }

  /** Returns whether {@code token} is a hint that sets the number of partitions. */
  static boolean isPartitionHint(Token token) {
    return isComment(token) && PARTITION_HINT.matcher(token.getText()).lookingAt();
  }

  public static boolean isComment(Token token) {
    return token.getChannel() != Token.DEFAULT_CHANNEL;
  }
}
