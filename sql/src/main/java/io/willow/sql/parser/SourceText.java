package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** The text of a script or statement, whose offsets locate tokens and errors. */
record SourceText(String text) {
  static final int MAX_CHARACTERS = 4 << 20;
  private static final Pattern PARTITION_HINT =
      Pattern.compile("(?is)/\\*\\+.*?\\b(coalesce|repartition)\\b");

  SourceText {
    if (text.length() > MAX_CHARACTERS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement has " + text.length() + " characters; the limit is " + MAX_CHARACTERS);
    }
  }

  /** Returns the tokens, with comments but without white space. */
  List<Token> readTokens() {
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
        throw createError(
            ErrorCode.SYNTAX_ERROR, token.getStartIndex(), "Syntax error: unclosed comment");
      }
      if (token.getType() == SqlBaseLexer.UNRECOGNIZED && "'\"`".contains(token.getText())) {
        throw createError(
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

  static boolean isComment(Token token) {
    return token.getChannel() != Token.DEFAULT_CHANNEL;
  }

  WillowException createError(ErrorCode code, int offset, String message) {
    // The offsets in a column's default value refer to another text.
    String prefix = text.substring(0, Math.min(offset, text.length()));
    return new WillowException(
        code,
        "At line %d, column %d: %s"
            .formatted(
                countLineBreaks(prefix) + 1, prefix.length() - prefix.lastIndexOf('\n'), message));
  }

  static int countLineBreaks(String text) {
    return (int) text.chars().filter(character -> character == '\n').count();
  }
}
