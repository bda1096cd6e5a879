package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor over a statement's tokens, under Spark SQL's rules for comments, quotes and escapes. */
final class TokenStream {
  private static final int MAX_STATEMENT_CHARACTERS = 4 << 20;
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<blank>[\\s\\p{Z}\\uFEFF]++|--[^\\r\\n]*+)\
          |(?<quoted>[rR]?'(?:[^'\\\\]++|\\\\.|'')*+'|"(?:[^"\\\\]++|\\\\.|"")*+"|`(?:[^`]++|``)*+`)\
          |(?<number>(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?[\\p{L}\\d_]*+)\
          |(?<word>[\\p{L}_][\\p{L}\\d_]*+)\
          |/\\*|<=>|<<|>>>?|<>|[<>!=]=|\\|\\||::|->|.\
          """,
          Pattern.DOTALL);
  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(u\\p{XDigit}{4}|[01][0-7]{2}|.)|''|\"\"");

  private final String source;
  private final List<Token> tokens = new ArrayList<>();
  private int index;

  TokenStream(String source) {
    this.source = source;
    if (source.length() > MAX_STATEMENT_CHARACTERS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement has "
              + source.length()
              + " characters; the limit is "
              + MAX_STATEMENT_CHARACTERS);
    }
    for (Matcher matcher = TOKEN.matcher(source); matcher.find(); ) {
      if (source.startsWith("/*", matcher.start())) {
        matcher.region(findCommentEnd(matcher.start()), source.length());
      } else if (matcher.start("quoted") >= 0) {
        tokens.add(decodeQuoted(matcher.group(), matcher.start()));
      } else if (matcher.start("blank") < 0) {
        Token token =
            new Token(
                matcher.start("number") >= 0
                    ? Kind.NUMBER
                    : matcher.start("word") >= 0 ? Kind.WORD : Kind.SYMBOL,
                matcher.group(),
                matcher.start());
        if (token.isAnyOf("'", "\"", "`")) {
          throw createError(
              ErrorCode.SYNTAX_ERROR, token, "Syntax error: unclosed " + token.text());
        }
        tokens.add(token);
      }
    }
  }

  /** Returns the offset after the bracketed comment at {@code start}. Such comments nest. */
  private int findCommentEnd(int start) {
    Matcher delimiter = COMMENT_DELIMITER.matcher(source).region(start, source.length());
    for (int depth = 0; delimiter.find(); ) {
      depth += delimiter.group().equals("/*") ? 1 : -1;
      if (depth == 0) {
        return delimiter.end();
      }
    }
    throw createError(
        ErrorCode.SYNTAX_ERROR,
        new Token(Kind.SYMBOL, "/*", start),
        "Syntax error: unclosed comment");
  }

  private static Token decodeQuoted(String text, int offset) {
    String body = text.substring(1, text.length() - 1);
    return switch (text.charAt(0)) {
      case '`' -> new Token(Kind.BACKQUOTED, body.replace("``", "`"), offset);
      case '"' -> new Token(Kind.DOUBLE_QUOTED, decodeEscapes(body, "\""), offset);
      case '\'' -> new Token(Kind.STRING, decodeEscapes(body, "'"), offset);
      default -> new Token(Kind.STRING, body.substring(1), offset);
    };
  }

  private static String decodeEscapes(String body, String quote) {
    return ESCAPE
        .matcher(body)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group(1)) {
                      case null -> match.group().startsWith(quote) ? quote : match.group();
                      case "0" -> "\0";
                      case "b", "n", "r", "t", "\\", "'", "\"" -> match.group().translateEscapes();
                      case String code when code.length() == 3 -> match.group().translateEscapes();
                      case String code when code.length() == 5 ->
                          Character.toString(Integer.parseInt(code, 1, 5, 16));
                      default -> match.group();
                    }));
  }

  /** Returns the token {@code distance} positions after the next unread one. */
  Token peekToken(int distance) {
    int position = index + distance;
    return position >= 0 && position < tokens.size()
        ? tokens.get(position)
        : new Token(Kind.END, "", source.length());
  }

  /** Counts the comma-separated items up to the parenthesis that closes the one just read. */
  int countRemainingItems() {
    int itemCount = 1;
    int depth = 0;
    for (int position = index; position < tokens.size() && depth >= 0; position++) {
      switch (tokens.get(position).getKeyword()) {
        case "(" -> depth++;
        case ")" -> depth--;
        case "," -> itemCount += depth == 0 ? 1 : 0;
        default -> {}
      }
    }
    return itemCount;
  }

  /** Returns whether the next tokens are opening parentheses and the start of a query. */
  boolean isSubqueryNext() {
    int distance = 0;
    while (peekToken(distance).isAnyOf("(")) {
      distance++;
    }
    return distance > 0
        && peekToken(distance).isAnyOf("SELECT", "WITH", "VALUES")
        && !peekToken(distance + 1).isAnyOf(",", ")");
  }

  Token readToken() {
    index++;
    return peekToken(-1);
  }

  boolean isAtEnd() {
    return index >= tokens.size();
  }

  /** Consumes the sequence {@code keywords} if all of it is next. */
  boolean acceptKeywords(String... keywords) {
    for (int distance = 0; distance < keywords.length; distance++) {
      if (!peekToken(distance).isAnyOf(keywords[distance])) {
        return false;
      }
    }
    index += keywords.length;
    return true;
  }

  void expectKeyword(String keyword) {
    if (!acceptKeywords(keyword)) {
      throw createSyntaxError(keyword);
    }
  }

  String readName() {
    if (!peekToken(0).isName()) {
      throw createSyntaxError("a name");
    }
    return readToken().text();
  }

  /** Reads one or more comma-separated items. */
  <T> List<T> readList(Supplier<T> itemReader) {
    List<T> items = new ArrayList<>();
    do {
      items.add(itemReader.get());
    } while (acceptKeywords(","));
    return items;
  }

  /** Consumes one closing angle bracket, which may be half of a shift operator. */
  void expectClosingAngle() {
    if (peekToken(0).isAnyOf(">>", ">>>")) {
      tokens.set(
          index,
          new Token(Kind.SYMBOL, peekToken(0).text().substring(1), peekToken(0).offset() + 1));
    } else {
      expectKeyword(">");
    }
  }

  String getRemainingText() {
    return source.substring(peekToken(0).offset());
  }

  WillowException createSyntaxError(String expected) {
    return createError(
        ErrorCode.SYNTAX_ERROR,
        peekToken(0),
        "Syntax error: expected " + expected + ", found " + describeToken(peekToken(0)));
  }

  static String describeToken(Token token) {
    return token.kind() == Kind.END ? "the end of the statement" : "'" + token.text() + "'";
  }

  WillowException createError(ErrorCode code, Token token, String message) {
    String prefix = source.substring(0, token.offset());
    return new WillowException(
        code,
        "At line %d, column %d: %s"
            .formatted(
                prefix.chars().filter(character -> character == '\n').count() + 1,
                prefix.length() - prefix.lastIndexOf('\n'),
                message));
  }
}
