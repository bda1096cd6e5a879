package io.willow.sql.parser;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
 * follow Spark's rules. Special call syntax becomes an ordinary call, and syntax that Calcite lacks
 * becomes a marker name such as {@code $div} inside syntax that it has. Each output line comes from
 * one source token, which maps Calcite's positions back to the source.
 */
final class DialectTranslator {
  static final int MAX_NESTING_DEPTH = 200;

  /** Calcite parses a chain of operators in quadratic time. */
  private static final int MAX_CHAIN_TERMS = 10_000;

  private static final SqlParser.Config PARSER_CONFIG =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withConformance(SqlConformanceEnum.BABEL)
          .withQuoting(Quoting.BACK_TICK)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withIdentifierMaxLength(1 << 16);

  private static final Pattern MARKER =
      Pattern.compile("\\$(all|any|as|cast|concat|constant|div|except|lambda|sets|CUBE|ROLLUP)|<<");

  private final TokenStream tokens;
  private final ConstantParser constantParser;
  private final TableScope scope;
  private final StringBuilder output = new StringBuilder();
  private final List<Token> lineTokens = new ArrayList<>();
  private final List<Expression> constants = new ArrayList<>();
  private final List<ParsedQuery> rowCountQueries = new ArrayList<>();
  private boolean followsDistributeBy;

  DialectTranslator(TokenStream tokens, Map<String, String> parameters, TableScope scope) {
    this.tokens = tokens;
    this.constantParser = new ConstantParser(tokens, parameters);
    this.scope = scope;
  }

  /** Parses all remaining tokens. */
  ParsedQuery parseQuery() {
    if (!tokens.peekToken(0).isAnyOf("SELECT", "WITH", "VALUES", "TABLE", "FROM", "(")) {
      throw tokens.createSyntaxError("a query");
    }
    translateSequence("", 0);
    tokens.expectEnd();
    lineTokens.add(tokens.peekToken(0));
    try {
      return new ParsedQuery(
          SqlParser.create(output + " ", PARSER_CONFIG).parseQuery(),
          tokens,
          lineTokens,
          constants,
          rowCountQueries,
          scope);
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
    int termCount = 0;
    boolean lacksFrom = false;
    boolean isQuery = depth == 0 || tokens.peekToken(0).isAnyOf("SELECT", "WITH", "FROM");
    translateQueryStart(function);
    while (!tokens.isAtEnd() && !tokens.peekToken(0).isAnyOf(")", ";")) {
      termCount = tokens.peekToken(0).isAnyOf(",", "WHEN") ? 0 : termCount + 1;
      if (termCount > MAX_CHAIN_TERMS) {
        throw tokens.createError(
            ErrorCode.LIMIT_EXCEEDED,
            tokens.peekToken(0),
            "An expression chains more than " + MAX_CHAIN_TERMS + " operators and operands");
      }
      Expression constant = constantParser.readConstant();
      if (constant != null) {
        emitConstant(constant);
        continue;
      }
      Token token = tokens.readToken();
      if (lacksFrom && token.isAnyOf("WHERE", "HAVING", "LATERAL")) {
        emitText("FROM (SELECT 1)");
      }
      boolean startsClause =
          token.isAnyOf("FROM", "WHERE", "HAVING", "LATERAL")
              && !tokens.peekToken(-2).isAnyOf("DISTINCT");
      isQuery |= token.isAnyOf("SELECT");
      lacksFrom = token.isAnyOf("SELECT") || (lacksFrom && !startsClause);
      if (token.isAnyOf("?") || (token.isName() && MARKER.matcher(token.text()).matches())) {
        throw tokens.createError(
            ErrorCode.SYNTAX_ERROR, token, "The name " + token.text() + " is reserved");
      }
      if (token.isAnyOf("(")) {
        translateParentheses(tokens.peekToken(-2).getKeyword(), depth);
      } else if (!isQuery && isStarAmongArguments(token)) {
        emitText("`$all`");
      } else if (token.isAnyOf("ORDER")
          && Set.of("ARRAY_AGG", "COLLECT_LIST", "STRING_AGG", "LISTAGG").contains(function)) {
        emitText(") WITHIN GROUP (ORDER");
      } else if (!translateSeparator(function, token)
          && !translateOperator(token, depth)
          && !translateClause(function, token, depth)) {
        emitText(
            token.isName() && !Keywords.isKeyword(tokens) ? quoteName(token.text()) : token.text());
      }
    }
  }

  /** Rewrites the forms of a query that do not start with SELECT. */
  private void translateQueryStart(String function) {
    int selectDistance =
        tokens.peekToken(0).isAnyOf("FROM") && !function.matches("EXTRACT|TRIM")
            ? tokens.findAtSameDepth(0, "SELECT")
            : 0;
    if (selectDistance > 0) {
      List<Token> fromClause = tokens.removeTokens(selectDistance);
      List<Token> selectClause =
          tokens.removeTokens(
              tokens.findAtSameDepth(
                  0,
                  "WHERE",
                  "GROUP",
                  "HAVING",
                  "ORDER",
                  "SORT",
                  "DISTRIBUTE",
                  "CLUSTER",
                  "LIMIT",
                  "UNION"));
      tokens.insertTokens(Lists.concat(selectClause, fromClause));
      emitText(selectClause.isEmpty() ? "SELECT *" : "");
    } else if ((tokens.peekToken(1).isName()
            && !tokens.peekToken(1).isAnyOf("AS", "IS", "IN")
            && tokens.acceptKeywords("TABLE"))
        || (tokens.isSubqueryNext()
            && tokens.peekToken(tokens.findAtSameDepth(1) + 1).isAnyOf("ORDER", "LIMIT")
            && tokens
                .peekToken(tokens.findAtSameDepth(1, "ORDER", "LIMIT"))
                .isAnyOf("ORDER", "LIMIT"))) {
      emitText("SELECT * FROM");
    }
  }

  /** Calcite accepts a star only as the sole argument of a function. */
  private boolean isStarAmongArguments(Token token) {
    return token.isAnyOf("*")
        && tokens.peekToken(0).isAnyOf(",", ")")
        && (tokens.peekToken(-2).isAnyOf(",", "DISTINCT")
            || (tokens.peekToken(-2).isAnyOf("(") && tokens.peekToken(0).isAnyOf(",")));
  }

  /**
   * Calcite accepts only a number or a dynamic parameter, so an expression is parsed separately.
   */
  private void translateRowCount(Token keyword) {
    emitText(keyword.text() + " ?");
    TokenStream query = tokens.extractSelectItem(tokens.findAtSameDepth(0, "OFFSET"));
    rowCountQueries.add(
        new DialectTranslator(query, constantParser.parameters(), scope).parseQuery());
  }

  private void translateParentheses(String function, int depth) {
    emitText("(");
    Token first = tokens.peekToken(0);
    boolean startsWithUnit =
        switch (function) {
          case "EXTRACT", "TIMESTAMPADD", "TIMESTAMPDIFF" -> true;
          case "DATEADD", "DATE_ADD", "DATEDIFF", "DATE_DIFF" -> tokens.countRemainingItems() == 3;
          default -> false;
        };
    if (first.kind() == Kind.WORD && startsWithUnit) {
      emitString(tokens.readToken().text());
    } else if (function.equals("TRIM")) {
      // trim(side, [characters,] string)
      emitString(
          first.isAnyOf("BOTH", "LEADING", "TRAILING") ? tokens.readToken().getKeyword() : "BOTH");
      tokens.acceptKeywords("FROM");
      emitText(",");
    }
    boolean outerFollowsDistributeBy = followsDistributeBy;
    followsDistributeBy = false;
    translateSequence(function, depth + 1);
    followsDistributeBy = outerFollowsDistributeBy;
    tokens.expectKeyword(")");
    emitText(")");
  }

  /** Replaces a keyword that separates the arguments of {@code function} by a comma. */
  private boolean translateSeparator(String function, Token token) {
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

  private boolean translateOperator(Token token, int depth) {
    switch (token.getKeyword()) {
      case "==" -> emitText("=");
      case "!" -> emitText("NOT");
      // The binder tells this from a minus by its source token. Calcite refuses an infix use.
      case "~" -> emitText(endsWithOperand() ? "~" : "-");
      case "DIV" -> emitText("/ `$div` /");
      case "||" -> emitText("+ `$concat` +");
      case "|", "^", "&", "<<", ">>", ">>>" ->
          emitText("<< `$" + token.text() + "`(" + depth + ") <<");
      case "->" -> emitText(", `$lambda`,");
      case "::" -> {
        // A subscript has the precedence of a postfix cast.
        emitText("[`$cast`(");
        emitConstant(new Literal(null, TypeParser.readType(tokens)));
        emitText(")]");
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private boolean translateClause(String function, Token token, int depth) {
    Token previous = tokens.peekToken(-2);
    Token next = tokens.peekToken(0);
    if (token.isAnyOf("LIMIT", "OFFSET")
        && (next.isAnyOf("CAST", "(")
            || (next.kind() == Kind.NUMBER && tokens.peekToken(1).isAnyOf("+", "-", "*")))) {
      translateRowCount(token);
    } else if (token.isAnyOf("GROUPING")
        && next.isAnyOf("SETS")
        && !previous.isAnyOf("BY", ",", "(")) {
      emitText(", `$sets`, GROUPING");
    } else if (token.isAnyOf("REGEXP") && !next.isAnyOf("(")) {
      emitText("RLIKE");
    } else if (token.isAnyOf("AS") && function.equals("STRUCT")) {
      emitText(", `$as`, " + quoteName(tokens.readName()));
    } else if (token.isAnyOf("SEMI", "ANTI") && next.isAnyOf("JOIN") && !previous.isAnyOf("LEFT")) {
      emitText("LEFT " + token.text());
    } else if (token.isAnyOf("LATERAL") && tokens.acceptKeywords("VIEW")) {
      translateLateralView(depth);
    } else if (next.isAnyOf("(") && ParsedQuery.isGeneratorName(token.text())) {
      translateGenerator(
          token, previous.isAnyOf("FROM", "JOIN", "LATERAL") || token.isAnyOf("RANGE"), depth);
    } else if (token.isAnyOf("VALUES")
        && previous.isAnyOf("FROM", "JOIN")
        && Keywords.isKeyword(tokens)) {
      translateInlineTable(depth);
    } else if (token.isAnyOf("EXCEPT") && previous.isAnyOf("*") && tokens.acceptKeywords("(")) {
      emitText(", `$except`");
      translateParentheses("", depth);
    } else if (token.isAnyOf("FOR") && Set.of("PIVOT", "UNPIVOT", "NULLS").contains(function)) {
      emitText("FOR");
    } else if (token.isAnyOf("ALL", "ANY", "SOME")
        && previous.isAnyOf("LIKE", "ILIKE")
        && next.isAnyOf("(")) {
      emitText(token.isAnyOf("ALL") ? "`$all`" : "`$any`");
    } else if (token.isAnyOf("ALL") && previous.isAnyOf("BY")) {
      emitText("`$all`");
    } else if (token.isAnyOf("WITH")
        && next.isAnyOf("ROLLUP", "CUBE")
        && !tokens.peekToken(1).isAnyOf("AS", "(")) {
      emitText(", `$" + tokens.readToken().getKeyword() + "`");
    } else if (token.isAnyOf("DISTRIBUTE", "CLUSTER", "SORT") && tokens.acceptKeywords("BY")) {
      translateLayoutClause(function, token);
    } else {
      return false;
    }
    return true;
  }

  /** A total order by the keys clusters the rows and sorts each task's rows. */
  private void translateLayoutClause(String function, Token token) {
    if (function.equals("OVER")) {
      emitText(token.isAnyOf("SORT") ? "ORDER BY" : "PARTITION BY");
      return;
    }
    int length = tokens.findAtSameDepth(0, "SORT", "LIMIT", "UNION");
    if (token.isAnyOf("DISTRIBUTE")
        && ((length == 1 && tokens.peekToken(0).kind() == Kind.NUMBER)
            || IntStream.range(0, length)
                .anyMatch(distance -> tokens.peekToken(distance).isAnyOf("RAND", "RANDOM")))) {
      // Such a clause only controls Spark's file count.
      tokens.skipTokens(length);
      return;
    }
    emitText(token.isAnyOf("SORT") && followsDistributeBy ? "," : "ORDER BY");
    followsDistributeBy = token.isAnyOf("DISTRIBUTE");
  }

  private void translateGenerator(Token name, boolean isTable, int depth) {
    emitText((isTable ? "TABLE(" : "(") + quoteName(name.text()));
    tokens.expectKeyword("(");
    translateParentheses("", depth);
    if (!isTable && tokens.acceptKeywords("AS", "(")) {
      // The row (generator, $as(names)) stands for several aliases.
      emitText(", `$as`");
      translateParentheses("", depth);
    }
    emitText(")");
  }

  private void translateInlineTable(int depth) {
    String prefix = "(VALUES";
    do {
      emitText(prefix);
      prefix = ",";

      Expression constant = constantParser.readConstant();
      if (constant != null) {
        emitConstant(constant);
      } else {
        tokens.expectKeyword("(");
        translateParentheses("", depth);
      }
    } while (tokens.acceptKeywords(","));
    emitText(")");
  }

  private void translateLateralView(int depth) {
    String suffix = tokens.acceptKeywords("OUTER") ? "_outer" : "";
    emitText("CROSS JOIN LATERAL TABLE(" + quoteName(tokens.readName() + suffix));
    tokens.expectKeyword("(");
    translateParentheses("", depth);
    emitText(") AS " + quoteName(tokens.peekToken(0).isAnyOf("AS") ? "$view" : tokens.readName()));
    if (tokens.acceptKeywords("AS")
        || (tokens.peekToken(0).isName() && !Keywords.isKeywordNext(tokens))) {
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

  private boolean endsWithOperand() {
    return "`)]0123456789".indexOf(output.charAt(output.length() - 2)) >= 0;
  }

  private void emitText(String text) {
    if (text.isEmpty()) {
      return;
    }
    output.append(text).append('\n');
    lineTokens.add(tokens.peekToken(-1));
  }
}
