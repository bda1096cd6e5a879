package io.willow.sql.migration;

import static io.willow.sql.parser.GrammarExtensions.changeType;
import static io.willow.sql.parser.GrammarExtensions.findEnd;
import static io.willow.sql.parser.GrammarExtensions.getType;
import static org.apache.spark.sql.catalyst.parser.SqlBaseLexer.*;

import io.willow.sql.logical.Lists;
import io.willow.sql.parser.GrammarExtensions;
import io.willow.sql.parser.SqlLexer;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/** Rewrites the tokens of a statement of version 0.1, whose parser accepted more than Spark's. */
final class Version1Tokens {
  private static final Set<Integer> NAMES = Set.of(IDENTIFIER, BACKQUOTED_IDENTIFIER);

  /** Group 1 is set for an escape that version 0.1 knew. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?s)\\\\(?:(u\\p{XDigit}{4}|U\\p{XDigit}{8}|[01][0-7]{2}|[%_0bnrt\\\\'\"])|.)");

  private final List<Token> tokens;

  private Version1Tokens(List<Token> tokens) {
    this.tokens = new ArrayList<>(tokens);
  }

  /**
   * @param settings those of the statement. Unless they say otherwise, {@code "text"} was a column
   *     if one had that name, and an unknown escape kept its backslash
   * @param stringsByName gets the string literal for each name that was in double quotes
   */
  static String rewriteStatement(
      String text, SessionSettings settings, Map<String, String> stringsByName) {
    Version1Tokens syntax =
        new Version1Tokens(
            Lists.filter(SqlLexer.readTokens(text), token -> !SqlLexer.isComment(token)));
    // From the end, so that a rewrite sees the clauses after it in Spark's form.
    for (int index = syntax.tokens.size() - 1; index > 0; index--) {
      syntax.rewriteClause(index);
    }
    boolean keepsEscapes = settings.findValue(SessionSettings.RAW_STRINGS).isEmpty();
    UnaryOperator<String> toString = literal -> keepsEscapes ? escapeBackslashes(literal) : literal;
    if (settings.findValue(SessionSettings.QUOTED_IDENTIFIERS).isEmpty()) {
      String withNames =
          syntax.formatTokens(
              toString,
              literal -> {
                String name = toName(literal);
                stringsByName.put(name, toString.apply(literal));
                return name;
              });
      if (StatementParser.hasValidSyntax(withNames)) {
        return withNames;
      }
    }
    return syntax.formatTokens(
        toString, settings.doubleQuotesAreNames() ? literal -> literal : toString);
  }

  private static String toName(String literal) {
    String quote = literal.substring(0, 1);
    return TableScope.quoteName(
        literal.substring(1, literal.length() - 1).replace(quote + quote, quote));
  }

  private static String escapeBackslashes(String literal) {
    return literal.matches("(?is)r.*")
        ? literal
        : ESCAPE
            .matcher(literal)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        (escape.group(1) == null ? "\\" : "") + escape.group()));
  }

  /** Tokens that were adjacent stay so. */
  private String formatTokens(
      UnaryOperator<String> singleQuoted, UnaryOperator<String> doubleQuoted) {
    StringBuilder text = new StringBuilder();
    int previousEnd = tokens.isEmpty() ? 0 : tokens.getFirst().getStartIndex();
    for (Token token : tokens) {
      text.append(token.getStartIndex() == previousEnd ? "" : " ")
          .append(
              switch (token.getType()) {
                case STRING_LITERAL -> singleQuoted.apply(token.getText());
                case DOUBLEQUOTED_STRING -> doubleQuoted.apply(token.getText());
                default -> token.getText();
              });
      previousEnd = token.getStopIndex() + 1;
    }
    return text.toString();
  }

  /** {@code default.t} was another table than {@code t}. In backquotes it still is. */
  private boolean isLiteralTableName(int index) {
    return readName(index).matches("(?i)default|spark_catalog")
        && matchesAt(index + 1, DOT)
        && (Set.of(FROM, JOIN, INTO, OVERWRITE, TABLE, VIEW, EXISTS)
                .contains(getType(tokens, index - 1))
            || (matchesAt(index - 1, COMMA) && !matchesAt(index + 3, DOT)));
  }

  private void quoteTableName(int index) {
    StringBuilder name = new StringBuilder(readName(index));
    int end = index + 1;
    for (; matchesAt(end, DOT) && end + 1 < tokens.size(); end += 2) {
      name.append('.').append(readName(end + 1));
    }
    replaceRange(
        index,
        end,
        List.of(createToken(index, BACKQUOTED_IDENTIFIER, TableScope.quoteName(name.toString()))));
  }

  private String readName(int index) {
    return tokens.get(index).getText().replaceAll("^[`\"]|[`\"]$", "");
  }

  private void rewriteClause(int index) {
    if (isLiteralTableName(index)) {
      quoteTableName(index);
    } else if (matchesAt(index, DOUBLE, IDENTIFIER)
        && tokens.get(index + 1).getText().equalsIgnoreCase("precision")) {
      tokens.remove(index + 1);
    } else if (matchesAt(index, FETCH) && matchesAt(index + 4, ONLY)) {
      // FETCH {FIRST | NEXT} count {ROW | ROWS} ONLY
      replaceRange(index, index + 5, List.of(createToken(index, LIMIT), tokens.get(index + 2)));
    } else if (matchesAt(index, LIMIT, INTEGER_VALUE, COMMA, INTEGER_VALUE)) {
      tokens.set(index + 2, createToken(index + 2, OFFSET));
      Collections.swap(tokens, index + 1, index + 3);
    } else if (matchesAt(index, OFFSET, INTEGER_VALUE)) {
      if (matchesAt(index + 2, ROW) || matchesAt(index + 2, ROWS)) {
        tokens.remove(index + 2);
      }
      if (matchesAt(index + 2, LIMIT)) {
        Collections.rotate(tokens.subList(index, index + 4), 2);
      }
    } else if (NAMES.contains(getType(tokens, index)) && matchesAt(index + 1, TABLESAMPLE)) {
      moveAliasAfterSample(index);
    } else if (matchesAt(index, GROUP, BY, LEFT_PAREN, RIGHT_PAREN)) {
      removeEmptyGroupingKey(index);
    } else if (Set.of(ANY, SOME, ALL).contains(getType(tokens, index))
        && matchesAt(index + 1, LEFT_PAREN, LEFT_PAREN, SELECT)
        && matchesAt(skipParentheses(index + 2), RIGHT_PAREN)
        && GrammarExtensions.COMPARISONS.contains(getType(tokens, index - 1))) {
      tokens.remove(skipParentheses(index + 2));
      tokens.remove(index + 1);
    } else if (matchesAt(index, AS, STRING_LITERAL)) {
      // A label in UNPIVOT.
      tokens.set(
          index + 1,
          createToken(index + 1, BACKQUOTED_IDENTIFIER, toName(tokens.get(index + 1).getText())));
    } else if (Set.of(DATE, TIMESTAMP, INTERVAL).contains(getType(tokens, index))
        && matchesAt(index + 1, DOUBLEQUOTED_STRING)
        && readName(index + 1).matches("[-+]?\\d.*")) {
      // A typed literal, which would otherwise be a column with an alias.
      tokens.set(index + 1, changeType(tokens.get(index + 1), STRING_LITERAL));
    } else if (matchesAt(index, LATERAL, VIEW)) {
      rewriteLateralView(index);
    }
  }

  /** HAVING without GROUP BY aggregates all rows, as {@code GROUP BY ()} did. */
  private void removeEmptyGroupingKey(int index) {
    if (matchesAt(index + 4, COMMA)) {
      replaceRange(index + 2, index + 5, List.of());
    } else if (matchesAt(index + 4, HAVING)) {
      replaceRange(index, index + 4, List.of());
    } else {

      replaceRange(index, index + 4, List.of(createToken(index, HAVING), createToken(index, TRUE)));
    }
  }

  private void moveAliasAfterSample(int nameIndex) {
    int start = matchesAt(nameIndex - 1, AS) ? nameIndex - 1 : nameIndex;
    if (Set.of(FROM, JOIN, COMMA, DOT, LEFT_PAREN).contains(getType(tokens, start - 1))) {
      // The name is the table's own.
      return;
    }
    int end = skipParentheses(nameIndex + 2);
    if (matchesAt(end, REPEATABLE)) {
      end = skipParentheses(end + 1);
    }
    Collections.rotate(tokens.subList(start, end), start - nameIndex - 1);
  }

  /** Spark allows no join after LATERAL VIEW, so such a view becomes a lateral join itself. */
  private void rewriteLateralView(int index) {
    boolean isOuter = matchesAt(index + 2, OUTER);
    int functionIndex = index + (isOuter ? 3 : 2);
    int aliasIndex = skipParentheses(functionIndex + 1);
    int columnsStart = aliasIndex + (matchesAt(aliasIndex, AS) ? 1 : 2);
    int end = columnsStart + 1;
    while (matchesAt(end, COMMA)) {
      end += 2;
    }
    if (!matchesAt(columnsStart - 1, AS)
        || !Set.of(JOIN, INNER, CROSS, LEFT, RIGHT, FULL, SEMI, ANTI, NATURAL)
            .contains(getType(tokens, end))) {
      return;
    }
    Token function =
        createToken(
            functionIndex,
            IDENTIFIER,
            tokens.get(functionIndex).getText() + (isOuter ? "_outer" : ""));
    List<Token> join =
        new ArrayList<>(
            List.of(
                createToken(index, CROSS), createToken(index, JOIN), tokens.get(index), function));
    join.addAll(tokens.subList(functionIndex + 1, aliasIndex));
    join.add(
        createToken(
            aliasIndex,
            IDENTIFIER,
            matchesAt(aliasIndex, AS) ? "_lateral" : tokens.get(aliasIndex).getText()));
    join.add(createToken(columnsStart, LEFT_PAREN));
    join.addAll(tokens.subList(columnsStart, end));
    join.add(createToken(end - 1, RIGHT_PAREN));
    replaceRange(index, end, join);
  }

  private int skipParentheses(int openingIndex) {
    return findEnd(tokens, openingIndex + 1, Set.of()) + 1;
  }

  private boolean matchesAt(int index, int... types) {
    for (int offset = 0; offset < types.length; offset++) {
      if (getType(tokens, index + offset) != types[offset]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the keyword or punctuation {@code type} at the position of the token {@code index}. */
  private Token createToken(int index, int type) {
    return createToken(index, type, " " + VOCABULARY.getLiteralName(type).replace("'", "") + " ");
  }

  private Token createToken(int index, int type, String text) {
    CommonToken token = new CommonToken(changeType(tokens.get(index), type));
    token.setText(text);
    return token;
  }

  private void replaceRange(int start, int end, List<Token> replacement) {
    tokens.subList(start, end).clear();
    tokens.addAll(start, replacement);
  }
}
