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
  static final int MAX_STATEMENT_CHARACTERS = 4 << 20;
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<blank>[\\s\\p{Z}\\uFEFF]++|--[^\\r\\n]*+)\
          |(?<quoted>[rR]'[^']*+'|[rR]"[^"]*+"|'(?:[^'\\\\]++|\\\\.|'')*+'|"(?:[^"\\\\]++|\\\\.|"")*+"|`(?:[^`]++|``)*+`)\
          |(?<number>(?:\\d++\\.?\\d*+|(?<![\\w`])\\.\\d++)(?:[eE][+-]?\\d++)?[\\p{L}\\d_]*+)\
          |(?<word>[\\p{L}_][\\p{L}\\d_]*+)\
          |/\\*|<=>|<<|>>>?|<>|[<>!=]=|\\|\\||::|->|.\
          """,
          Pattern.DOTALL);
  private static final Pattern NAME_WITH_LEADING_DIGITS =
      Pattern.compile("(?i)\\d++(?!(e\\d++)?([lsydf]|bd)?$)[\\p{L}\\w]++");
  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  private final String source;
  private final QuoteRules quoteRules;
  private final char[] textWithoutComments;
  private final List<Token> tokens = new ArrayList<>();
  private int index;

  TokenStream(String source) {
    this(source, QuoteRules.DEFAULT);
  }

  TokenStream(String source, QuoteRules quoteRules) {
    this.source = source;
    this.quoteRules = quoteRules;
    this.textWithoutComments = source.toCharArray();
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
        int end = findCommentEnd(matcher.start());
        blankComment(matcher.start(), end);
        matcher.region(end, source.length());
      } else if (source.startsWith("--", matcher.start())) {
        blankComment(matcher.start(), matcher.end());
      } else if (matcher.start("quoted") >= 0) {
        tokens.add(quoteRules.decodeQuoted(matcher.group(), matcher.start()));
      } else if (matcher.start("blank") < 0) {
        Token token = new Token(classifyMatch(matcher), matcher.group(), matcher.start());
        if (token.isAnyOf("'", "\"", "`")) {
          throw createError(
              ErrorCode.SYNTAX_ERROR, token, "Syntax error: unclosed " + token.text());
        }
        tokens.add(token);
      }
    }
  }

  private static Kind classifyMatch(Matcher match) {
    if (match.start("number") >= 0) {
      return NAME_WITH_LEADING_DIGITS.matcher(match.group()).matches() ? Kind.WORD : Kind.NUMBER;
    }
    return match.start("word") >= 0 ? Kind.WORD : Kind.SYMBOL;
  }

  private void blankComment(int start, int end) {
    for (int offset = start; offset < end; offset++) {
      textWithoutComments[offset] = source.charAt(offset) == '\n' ? '\n' : ' ';
    }
  }

  String getTextWithoutComments() {
    return new String(textWithoutComments);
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
    for (int distance = findAtSameDepth(0, ",");
        peekToken(distance).isAnyOf(",");
        distance = findAtSameDepth(distance + 1, ",")) {
      itemCount++;
    }
    return itemCount;
  }

  /**
   * Returns the distance, from {@code startDistance} on, of the first of {@code keywords} outside
   * further parentheses, or else that of the closing parenthesis or the end.
   */
  int findAtSameDepth(int startDistance, String... keywords) {
    for (int distance = startDistance, depth = 0; ; distance++) {
      Token token = peekToken(distance);
      if (token.kind() == Kind.END
          || (depth == 0 && (token.isAnyOf(")") || token.isAnyOf(keywords)))) {
        return distance;
      }
      depth += token.isAnyOf("(") ? 1 : token.isAnyOf(")") ? -1 : 0;
    }
  }

  void skipTokens(int count) {
    index += count;
  }

  void skipParentheses() {
    expectKeyword("(");
    skipTokens(findAtSameDepth(0));
    expectKeyword(")");
  }

  void skipComment() {
    Kind kind = peekToken(1).kind();
    if ((kind == Kind.STRING || kind == Kind.DOUBLE_QUOTED) && acceptKeywords("COMMENT")) {
      readToken();
    }
  }

  /** Removes and returns the next {@code count} tokens. */
  List<Token> removeTokens(int count) {
    List<Token> removed = List.copyOf(tokens.subList(index, index + count));
    tokens.subList(index, index + count).clear();
    return removed;
  }

  /** Removes the next {@code count} tokens, and returns a query that selects their expression. */
  TokenStream extractSelectItem(int count) {
    TokenStream query = new TokenStream(source, quoteRules);
    query.tokens.clear();
    query.tokens.add(new Token(Kind.WORD, "SELECT", peekToken(0).offset()));
    query.tokens.addAll(removeTokens(count));
    return query;
  }

  /** Makes {@code inserted} the next tokens. */
  void insertTokens(List<Token> inserted) {
    tokens.addAll(index, inserted);
  }

  /** Consumes the remaining text, and returns its tokens between those of two other texts. */
  TokenStream wrapRemainder(String prefix, String suffix) {
    TokenStream wrapped = new TokenStream(prefix + getRemainingText() + suffix, quoteRules);
    index = tokens.size();
    return wrapped;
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

  List<String> readQualifiedName() {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(readName());
    } while (acceptKeywords("."));
    return parts;
  }

  void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError("the end of the statement");
    }
  }

  <T> List<T> readParenthesizedList(Supplier<T> itemReader) {
    expectKeyword("(");
    List<T> items = readList(itemReader);
    expectKeyword(")");
    return items;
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
