package io.willow.sql.parser;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes quoted strings and names.
 *
 * @param doubleQuotesAreStrings whether {@code "text"} is a string even if a column has that name
 * @param dropsUnknownEscapes whether {@code '\d'} loses its backslash
 */
record QuoteRules(boolean doubleQuotesAreStrings, boolean dropsUnknownEscapes) {
  static final QuoteRules DEFAULT = new QuoteRules(false, false);

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(u\\p{XDigit}{4}|[01][0-7]{2}|.)|''|\"\"");

  Token decodeQuoted(String text, int offset) {
    String body = text.substring(1, text.length() - 1);
    return switch (text.charAt(0)) {
      case '`' -> new Token(Token.Kind.BACKQUOTED, body.replace("``", "`"), offset);
      case '"' ->
          new Token(
              doubleQuotesAreStrings ? Token.Kind.STRING : Token.Kind.DOUBLE_QUOTED,
              decodeEscapes(body, "\""),
              offset);
      case '\'' -> new Token(Token.Kind.STRING, decodeEscapes(body, "'"), offset);
      default -> new Token(Token.Kind.STRING, body.substring(1), offset);
    };
  }

  private String decodeEscapes(String body, String quote) {
    return ESCAPE
        .matcher(body)
        .replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match, quote)));
  }

  private String decodeEscape(MatchResult match, String quote) {
    return switch (match.group(1)) {
      case null -> match.group().startsWith(quote) ? quote : match.group();
      case "0" -> "\0";
      case "%", "_" -> match.group();
      case "b", "n", "r", "t", "\\", "'", "\"" -> match.group().translateEscapes();
      case String code when code.length() == 3 -> match.group().translateEscapes();
      case String code when code.length() == 5 ->
          Character.toString(Integer.parseInt(code, 1, 5, 16));
      case String code when dropsUnknownEscapes -> code.equals("Z") ? "\032" : code;
      default -> match.group();
    };
  }
}
