package io.willow.sql.parser;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import io.willow.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.avatica.util.Quoting;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * Rewrites a Spark SQL query token by token into text that Calcite's grammar accepts, and parses
 * it.
 *
 * <p>All names are quoted. Constants and types become {@code $constant(index)}, so their values
 * follow Spark's rules. Special call syntax becomes an ordinary call. Each output line comes from
 * one source token, which maps Calcite's positions back to the source.
 */
final class DialectTranslator {
  static final int MAX_NESTING_DEPTH = 200;
  private static final SqlParser.Config PARSER_CONFIG =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withConformance(SqlConformanceEnum.BABEL)
          .withQuoting(Quoting.BACK_TICK)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withIdentifierMaxLength(1 << 16);

  private final TokenStream tokens;
  private final ConstantParser constantParser;
  private final StringBuilder output = new StringBuilder();
  private final List<Token> lineTokens = new ArrayList<>();
  private final List<Expression> constants = new ArrayList<>();

  DialectTranslator(TokenStream tokens, ConstantParser constantParser) {
    this.tokens = tokens;
    this.constantParser = constantParser;
  }

  ParsedQuery parseQuery() {
    translateSequence("", 0);
    lineTokens.add(tokens.peekToken(0));
    try {
      return new ParsedQuery(
          SqlParser.create(output + " ", PARSER_CONFIG).parseQuery(),
          tokens,
          lineTokens,
          constants);
    } catch (SqlParseException failure) {
      if (failure.getCause() instanceof StackOverflowError overflow) {
        throw overflow;
      }
      Token token =
          lineTokens.get(
              Math.clamp(
                  failure.getPos() == null ? 0 : failure.getPos().getLineNum() - 1,
                  0,
                  lineTokens.size() - 1));
      throw tokens.createError(
          ErrorCode.SYNTAX_ERROR,
          token,
          "Syntax error at or near " + TokenStream.describeToken(token));
    }
  }

  /** Translates up to the closing parenthesis of a call to {@code function}, or to the end. */
  private void translateSequence(String function, int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw tokens.createError(
          ErrorCode.LIMIT_EXCEEDED,
          tokens.peekToken(-1),
          "Parentheses are nested more than " + MAX_NESTING_DEPTH + " levels deep");
    }
    while (!tokens.isAtEnd() && !tokens.peekToken(0).isAnyOf(")", ";")) {
      Expression constant = constantParser.readConstant();
      if (constant != null) {
        emitConstant(constant);
        continue;
      }
      Token token = tokens.readToken();
      if (token.isAnyOf("(")) {
        translateParentheses(tokens.peekToken(-2).getKeyword(), depth);
      } else if (token.isAnyOf("ORDER")
          && Set.of("ARRAY_AGG", "COLLECT_LIST", "STRING_AGG", "LISTAGG").contains(function)) {
        emitText(") WITHIN GROUP (ORDER");
      } else if (!translateSeparator(function, token) && !translateSparkSyntax(token, depth)) {
        emitText(
            token.isName() && !Keywords.isKeyword(tokens) ? quoteName(token.text()) : token.text());
      }
    }
  }

  private void translateParentheses(String function, int depth) {
    emitText("(");
    Token first = tokens.peekToken(0);
    if (first.kind() == Kind.WORD
        && Set.of("EXTRACT", "TIMESTAMPADD", "TIMESTAMPDIFF").contains(function)) {
      emitString(tokens.readToken().text());
    } else if (function.equals("TRIM")) {
      // trim(side, [characters,] string)
      emitString(
          first.isAnyOf("BOTH", "LEADING", "TRAILING") ? tokens.readToken().getKeyword() : "BOTH");
      tokens.acceptKeywords("FROM");
      emitText(",");
    }
    translateSequence(function, depth + 1);
    tokens.expectKeyword(")");
    emitText(")");
  }

  /** Replaces a keyword that separates the arguments of {@code function} by a comma. */
  private boolean translateSeparator(String function, Token token) {
    if (function.equals("TRIM") && token.isAnyOf(",")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          token,
          "Engines disagree on the argument order of trim(a, b); use trim(characters FROM string)");
    }
    boolean isSeparator =
        switch (function) {
          case "CAST", "TRY_CAST" -> token.isAnyOf("AS");
          case "EXTRACT", "TRIM", "SUBSTRING", "SUBSTR", "OVERLAY" ->
              token.isAnyOf("FROM", "FOR", "PLACING") && !tokens.peekToken(-2).isAnyOf("DISTINCT");
          case "POSITION" -> token.isAnyOf("IN");
          default -> false;
        };
    if (isSeparator) {
      emitText(",");
      if (token.isAnyOf("AS")) {
        emitConstant(new Literal(null, TypeParser.readType(tokens)));
      }
    }
    return isSeparator;
  }

  private boolean translateSparkSyntax(Token token, int depth) {
    Token next = tokens.peekToken(0);
    if (token.isAnyOf("==")) {
      emitText("=");
    } else if (token.isAnyOf("::")) {
      // A subscript has the precedence of a postfix cast.
      emitText("[`$cast`(");
      emitConstant(new Literal(null, TypeParser.readType(tokens)));
      emitText(")]");
    } else if (token.isAnyOf("STRUCT") && next.isAnyOf("(")) {
      emitText("ROW");
    } else if (token.isAnyOf("DIV")) {
      emitText("/ `$div` /");
    } else if (token.isAnyOf("REGEXP") && !next.isAnyOf("(")) {
      emitText("RLIKE");
    } else if (token.isAnyOf("SEMI", "ANTI")
        && next.isAnyOf("JOIN")
        && !tokens.peekToken(-2).isAnyOf("LEFT")) {
      emitText("LEFT " + token.text());
    } else if (token.isAnyOf("LATERAL") && tokens.acceptKeywords("VIEW")) {
      translateLateralView(depth);
    } else if (token.isAnyOf("->")) {
      throw tokens.createError(ErrorCode.UNSUPPORTED, token, "Lambda functions are not supported");
    } else {
      return false;
    }
    return true;
  }

  private void translateLateralView(int depth) {
    String suffix = tokens.acceptKeywords("OUTER") ? "_outer" : "";
    emitText("CROSS JOIN LATERAL TABLE(" + quoteName(tokens.readName() + suffix));
    tokens.expectKeyword("(");
    translateParentheses("", depth);
    emitText(") AS " + quoteName(tokens.peekToken(0).isAnyOf("AS") ? "$view" : tokens.readName()));
    if (tokens.acceptKeywords("AS")) {
      emitText("(" + String.join(",", tokens.readList(() -> quoteName(tokens.readName()))) + ")");
    }
  }

  private static String quoteName(String name) {
    return "`"
        + (name.isEmpty() ? " " : name).replace("`", "``").replace('\n', ' ').replace('\r', ' ')
        + "`";
  }

  private void emitString(String value) {
    emitConstant(new Literal(value, DataType.VARCHAR));
  }

  private void emitConstant(Expression constant) {
    // Calcite's grammar needs plain integers in LIMIT and OFFSET.
    if (constant instanceof Literal(Integer value, DataType type)
        && type.equals(DataType.INTEGER)
        && value >= 0) {
      emitText(value.toString());
      return;
    }
    emitText("`" + ParsedQuery.CONSTANT_FUNCTION + "`(" + constants.size() + ")");
    constants.add(constant);
  }

  private void emitText(String text) {
    output.append(text).append('\n');
    lineTokens.add(tokens.peekToken(-1));
  }
}
