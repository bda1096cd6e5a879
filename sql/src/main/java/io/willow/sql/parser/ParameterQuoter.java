package io.willow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.Variables;
import io.willow.sql.syntax.SourceText;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Writes parameter values into the string literals and quoted names of a statement, as text. */
final class ParameterQuoter {
  /** The value of SET is plain text, whose quotes get their meaning where it is substituted. */
  private static final Pattern SET_TEXT =
      Pattern.compile("(?i)\\s*+SET\\s++(?!VAR(IABLE)?\\s++[\\w`(]|TIME\\s++ZONE\\b)");

  /** Includes the characters of a reference, because a stored view is substituted again. */
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("['\"\\\\${\n]");

  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-\\d++(\\.\\d++)?");

  private final String text;
  private final Session session;
  private final SessionSettings settings;
  private final NavigableMap<Integer, Token> tokensByStart = new TreeMap<>();

  private ParameterQuoter(String text, Session session) {
    this.text = text;
    this.session = session;
    settings = session.resolveSettings();
    SqlLexer.readTokens(text).forEach(token -> tokensByStart.put(token.getStartIndex(), token));
  }

  static String substituteVariables(String statement, Session session) {
    String text = session.getVariables().expandReferences(statement);
    return !Variables.PARAMETER_REFERENCE.matcher(text).find() || SET_TEXT.matcher(text).lookingAt()
        ? text
        : Variables.replaceMatches(
            Variables.PARAMETER_REFERENCE, text, new ParameterQuoter(text, session)::quoteValue);
  }

  private String quoteValue(MatchResult reference) {
    String name = reference.group(1);
    String value = session.getVariables().getParameter(name);
    Token token = requireNonNull(tokensByStart.floorEntry(reference.start())).getValue();
    char firstCharacter = text.charAt(token.getStartIndex());
    boolean isEnclosed = token.getStopIndex() >= reference.end();
    boolean isName =
        firstCharacter == '`' || (firstCharacter == '"' && settings.doubleQuotesAreNames());
    if (!isEnclosed
        && NEGATIVE_NUMBER.matcher(value).matches()
        && startsOperand(reference.start())) {
      return value;
    }
    if (!isEnclosed || SqlLexer.isComment(token)) {
      throw createError(reference, "must be a name, number or date outside quotes");
    }
    if (isName) {
      if (value.contains("$") || value.contains("\\")) {
        throw createError(reference, "must not contain $ or \\ in a quoted name");
      }
      return value.replace("" + firstCharacter, "" + firstCharacter + firstCharacter);
    }
    boolean hasRawPrefix = firstCharacter != '\'' && firstCharacter != '"';
    if (!hasRawPrefix && followsEscape(reference.start())) {
      throw createError(reference, "must be a name, number or date after a backslash");
    }
    String opening =
        text.substring(token.getStartIndex(), token.getStartIndex() + (hasRawPrefix ? 2 : 1));
    boolean isRaw = hasRawPrefix || settings.hasRawStrings();
    return SPECIAL_CHARACTER
        .matcher(value)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    isRaw
                        ? spliceCharacter(match.group(), opening)
                        : "\\u" + HexFormat.of().toHexDigits(match.group().charAt(0))));
  }

  /** A raw literal has no escapes, but adjacent literals are concatenated. */
  private static String spliceCharacter(String character, String opening) {
    return opening.substring(opening.length() - 1)
        + (character.equals("'") ? " r\"'\" " : " r'" + character + "' ")
        + opening;
  }

  /** A minus sign would start a comment after another one, and a subtraction within a name. */
  private boolean startsOperand(int offset) {
    return offset > 0 && " \t\r\n(,=<>+*/".indexOf(text.charAt(offset - 1)) >= 0;
  }

  private boolean followsEscape(int offset) {
    int start = offset;
    while (text.charAt(start - 1) == '\\') {
      start--;
    }
    return (offset - start) % 2 == 1;
  }

  private WillowException createError(MatchResult reference, String requirement) {
    return new SourceText(text)
        .createError(
            ErrorCode.INVALID_QUERY,
            reference.start(),
            "The value of ${%1$s} %2$s. Write :%1$s for a string, or pass --define %1$s=VALUE to substitute SQL text"
                .formatted(reference.group(1), requirement));
  }
}
