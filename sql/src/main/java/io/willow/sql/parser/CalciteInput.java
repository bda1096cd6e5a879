package io.willow.sql.parser;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.avatica.util.Quoting;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * The text that Calcite parses. Each line comes from one token, which maps positions back to the
 * source.
 */
final class CalciteInput {
  private static final SqlParser.Config PARSER_CONFIG =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withConformance(SqlConformanceEnum.BABEL)
          .withQuoting(Quoting.BACK_TICK)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withIdentifierMaxLength(1 << 16);

  private final TokenStream tokens;
  private final StringBuilder text = new StringBuilder();
  private final List<Token> lineTokens = new ArrayList<>();
  private final List<Expression> constants = new ArrayList<>();
  private final List<ParsedQuery> rowCountQueries = new ArrayList<>();

  CalciteInput(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Appends the translation of the token that was read last. */
  void emitText(String line) {
    text.append(line).append('\n');
    lineTokens.add(tokens.peekToken(-1));
  }

  /**
   * Calcite accepts only a number or a dynamic parameter, so an expression is parsed separately.
   */
  void emitRowCount(ParsedQuery query) {
    emitText("?");
    rowCountQueries.add(query);
  }

  void emitString(String value) {
    emitConstant(new Literal(value, DataType.VARCHAR));
  }

  void emitConstant(Expression constant) {
    // Calcite's grammar needs plain integers in LIMIT and OFFSET.
    if (constant instanceof Literal(Integer value, DataType type)
        && type.equals(DataType.INTEGER)
        && value >= 0
        && !followsComplement()) {
      emitText(value.toString());
      return;
    }
    String call = "`" + ParsedQuery.CONSTANT_FUNCTION + "`(" + constants.size() + ")";
    // Calcite refuses a bare call as a frame offset.
    emitText(tokens.peekToken(0).isAnyOf("PRECEDING", "FOLLOWING") ? "(" + call + ")" : call);
    constants.add(constant);
  }

  /** Calcite folds a minus into a plain integer, which would lose a bitwise complement. */
  private boolean followsComplement() {
    int distance = -2;
    while (tokens.peekToken(distance).isAnyOf("(", "-", "+")) {
      distance--;
    }
    return tokens.peekToken(distance).isAnyOf("~");
  }

  boolean endsWithOperand() {
    return "`)]0123456789".indexOf(text.charAt(text.length() - 2)) >= 0;
  }

  ParsedQuery parseQuery(Session session) {
    lineTokens.add(tokens.peekToken(0));
    try {
      return new ParsedQuery(
          SqlParser.create(text + " ", PARSER_CONFIG).parseQuery(),
          tokens,
          lineTokens,
          constants,
          rowCountQueries,
          session);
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
}
