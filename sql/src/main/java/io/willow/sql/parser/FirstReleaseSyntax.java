package io.willow.sql.parser;

import static io.willow.sql.parser.GrammarExtensions.changeType;
import static io.willow.sql.parser.GrammarExtensions.findEnd;
import static io.willow.sql.parser.GrammarExtensions.getType;
import static org.apache.spark.sql.catalyst.parser.SqlBaseLexer.*;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * Rewrites the tokens of a view that version 0.1 stored, whose parser accepted more than Spark's
 * grammar. Tokens change their order, so the result cannot give the text of a new view.
 */
final class FirstReleaseSyntax {
  private static final Set<Integer> NAMES = Set.of(IDENTIFIER, BACKQUOTED_IDENTIFIER);

  private final List<Token> tokens;

  private FirstReleaseSyntax(List<Token> tokens) {
    this.tokens = new ArrayList<>(tokens);
  }

  static List<Token> rewriteTokens(List<Token> tokens) {
    FirstReleaseSyntax syntax = new FirstReleaseSyntax(tokens);
    // From the end, so that a rewrite sees the clauses after it in Spark's form.
    for (int index = tokens.size() - 1; index > 0; index--) {
      syntax.rewriteClause(index);
    }
    return syntax.tokens;
  }

  private void rewriteClause(int index) {
    if (matchesAt(index, DOUBLE, IDENTIFIER)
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
      String text = tokens.get(index + 1).getText();
      CommonToken name = new CommonToken(createToken(index + 1, BACKQUOTED_IDENTIFIER));
      name.setText("`" + text.substring(1, text.length() - 1).replace("`", "``") + "`");
      tokens.set(index + 1, name);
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
      CommonToken condition = new CommonToken(createToken(index + 3, TRUE));
      condition.setText("true");
      replaceRange(index, index + 4, List.of(createToken(index, HAVING), condition));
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
    CommonToken function = new CommonToken(tokens.get(functionIndex));
    function.setText(function.getText() + (isOuter ? "_outer" : ""));
    List<Token> join =
        new ArrayList<>(
            List.of(
                createToken(index, CROSS), createToken(index, JOIN), tokens.get(index), function));
    join.addAll(tokens.subList(functionIndex + 1, aliasIndex));
    join.add(createToken(aliasIndex, IDENTIFIER));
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

  /** Returns a token with the position and text of the one at {@code index}. */
  private Token createToken(int index, int type) {
    return changeType(tokens.get(index), type);
  }

  private void replaceRange(int start, int end, List<Token> replacement) {
    tokens.subList(start, end).clear();
    tokens.addAll(start, replacement);
  }
}
