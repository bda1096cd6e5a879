package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.Token.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Rewrites a Spark SQL query token by token into text that Calcite's grammar accepts, and parses
 * it.
 *
 * <p>All names are quoted. Constants and types become {@code $constant(index)}, so their values
 * follow Spark's rules. Special call syntax becomes an ordinary call, and syntax that Calcite lacks
 * becomes a marker name such as {@code $div} inside syntax that it has.
 */
final class DialectTranslator {
  static final int MAX_NESTING_DEPTH = 200;

  /** Calcite parses a chain of operators in quadratic time. */
  private static final int MAX_CHAIN_TERMS = 10_000;

  private static final Pattern MARKER =
      Pattern.compile("\\$(all|any|as|cast|concat|constant|div|except|lambda|sets|CUBE|ROLLUP)|<<");

  private final TokenStream tokens;
  private final ConstantParser constantParser;
  private final Session session;
  private final CalciteInput output;
  private boolean followsDistributeBy;
  private boolean isInFromClause;

  DialectTranslator(TokenStream tokens, Map<String, String> parameters, Session session) {
    this.tokens = tokens;
    this.constantParser = new ConstantParser(tokens, parameters);
    this.session = session;
    this.output = new CalciteInput(tokens);
  }

  /** Parses all remaining tokens. */
  ParsedQuery parseQuery() {
    if (!tokens.peekToken(0).isAnyOf("SELECT", "WITH", "VALUES", "TABLE", "FROM", "(")) {
      throw tokens.createSyntaxError("a query");
    }
    translateSequence("", 0);
    tokens.expectEnd();
    return output.parseQuery(session);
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
    translateQueryStart(function, depth);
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
        output.emitConstant(constant);
        continue;
      }
      Token token = tokens.readToken();
      if (lacksFrom && token.isAnyOf("WHERE", "HAVING", "LATERAL")) {
        output.emitText("FROM (SELECT 1)");
      }
      boolean startsClause =
          token.isAnyOf("FROM", "WHERE", "HAVING", "LATERAL")
              && !tokens.peekToken(-2).isAnyOf("DISTINCT");
      isQuery |= token.isAnyOf("SELECT");
      isInFromClause =
          startsClause
              ? token.isAnyOf("FROM", "LATERAL")
              : isInFromClause && !token.isAnyOf("SELECT", "BY");
      lacksFrom = token.isAnyOf("SELECT") || (lacksFrom && !startsClause);
      if (token.isAnyOf("?") || (token.isName() && MARKER.matcher(token.text()).matches())) {
        throw tokens.createError(
            ErrorCode.SYNTAX_ERROR, token, "The name " + token.text() + " is reserved");
      }
      if (token.isAnyOf("(")) {
        translateParentheses(tokens.peekToken(-2).getKeyword(), depth);
      } else if (!isQuery && isStarAmongArguments(token)) {
        output.emitText("`$all`");
      } else if (token.isAnyOf("ORDER")
          && Set.of("ARRAY_AGG", "COLLECT_LIST", "STRING_AGG", "LISTAGG").contains(function)) {
        output.emitText(") WITHIN GROUP (ORDER");
      } else if (!translateSeparator(function, token)
          && !translateOperator(token, depth)
          && !translateClause(function, token, depth)) {
        output.emitText(
            token.isName() && !Keywords.isKeyword(tokens) ? quoteName(token.text()) : token.text());
      }
    }
  }

  /** Rewrites the forms of a query that do not start with SELECT. */
  private void translateQueryStart(String function, int depth) {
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
      if (selectClause.isEmpty()) {
        output.emitText("SELECT *");
      }
    } else if (isAliasedInlineTableNext()) {
      tokens.expectKeyword("VALUES");
      output.emitText("SELECT * FROM");
      translateInlineTable(depth);
    } else if ((tokens.peekToken(1).isName()
            && !tokens.peekToken(1).isAnyOf("AS", "IS", "IN")
            && tokens.acceptKeywords("TABLE"))
        || (tokens.isSubqueryNext()
            && tokens.peekToken(tokens.findAtSameDepth(1) + 1).isAnyOf("ORDER", "LIMIT")
            && tokens
                .peekToken(tokens.findAtSameDepth(1, "ORDER", "LIMIT"))
                .isAnyOf("ORDER", "LIMIT"))) {
      output.emitText("SELECT * FROM");
    }
  }

  private boolean isAliasedInlineTableNext() {
    int distance = 0;
    for (String separator = "VALUES";
        tokens.peekToken(distance).isAnyOf(separator)
            && tokens.peekToken(distance + 1).isAnyOf("(");
        separator = ",") {
      distance = tokens.findAtSameDepth(distance + 2) + 1;
    }
    Token next = tokens.peekToken(distance);
    return distance > 0
        && next.isName()
        && !next.isAnyOf(
            "UNION",
            "INTERSECT",
            "EXCEPT",
            "MINUS",
            "ORDER",
            "LIMIT",
            "OFFSET",
            "IS",
            "IN",
            "AND",
            "OR");
  }

  /** Calcite accepts a star only as the sole argument of a function. */
  private boolean isStarAmongArguments(Token token) {
    return token.isAnyOf("*")
        && tokens.peekToken(0).isAnyOf(",", ")")
        && (tokens.peekToken(-2).isAnyOf(",", "DISTINCT")
            || (tokens.peekToken(-2).isAnyOf("(") && tokens.peekToken(0).isAnyOf(",")));
  }

  private void translateRowCount(Token keyword) {
    output.emitText(keyword.text());
    TokenStream query = tokens.extractSelectItem(tokens.findAtSameDepth(0, "OFFSET"));
    output.emitRowCount(
        new DialectTranslator(query, constantParser.parameters(), session).parseQuery());
  }

  private void translateParentheses(String function, int depth) {
    output.emitText("(");
    Token first = tokens.peekToken(0);
    boolean startsWithUnit =
        switch (function) {
          case "EXTRACT", "TIMESTAMPADD", "TIMESTAMPDIFF", "TIMEDIFF" -> true;
          case "DATEADD", "DATE_ADD", "DATEDIFF", "DATE_DIFF" -> tokens.countRemainingItems() == 3;
          default -> false;
        };
    if (first.kind() == Kind.WORD && startsWithUnit) {
      output.emitString(tokens.readToken().text());
    } else if (function.equals("TRIM")) {
      // trim(side, [characters,] string)
      output.emitString(
          first.isAnyOf("BOTH", "LEADING", "TRAILING") ? tokens.readToken().getKeyword() : "BOTH");
      tokens.acceptKeywords("FROM");
      output.emitText(",");
    }
    boolean outerFollowsDistributeBy = followsDistributeBy;
    boolean outerIsInFromClause = isInFromClause;
    followsDistributeBy = false;
    isInFromClause = false;
    translateSequence(function, depth + 1);
    isInFromClause = outerIsInFromClause;
    followsDistributeBy = outerFollowsDistributeBy;
    tokens.expectKeyword(")");
    output.emitText(")");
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
      output.emitText(",");
      if (token.isAnyOf("AS")) {
        output.emitConstant(new Literal(null, TypeParser.readType(tokens)));
      }
    }
    return isSeparator;
  }

  private boolean translateOperator(Token token, int depth) {
    switch (token.getKeyword()) {
      case "==" -> output.emitText("=");
      case "!" -> output.emitText("NOT");
      // The binder tells this from a minus by its source token. Calcite refuses an infix use.
      case "~" -> output.emitText(output.endsWithOperand() ? "~" : "-");
      case "DIV" -> output.emitText("/ `$div` /");
      case "||" -> output.emitText("+ `$concat` +");
      case "|", "^", "&", "<<", ">>", ">>>" ->
          output.emitText("<< `$" + token.text() + "`(" + depth + ") <<");
      case "->" -> output.emitText(", `$lambda`,");
      case "::" -> {
        // A subscript has the precedence of a postfix cast.
        output.emitText("[`$cast`(");
        output.emitConstant(new Literal(null, TypeParser.readType(tokens)));
        output.emitText(")]");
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
    boolean startsTable =
        previous.isAnyOf("FROM", "JOIN") || (isInFromClause && previous.isAnyOf(","));
    if (token.isAnyOf("LIMIT", "OFFSET")
        && (next.isAnyOf("CAST", "(")
            || (next.kind() == Kind.NUMBER && tokens.peekToken(1).isAnyOf("+", "-", "*")))) {
      translateRowCount(token);
    } else if (token.isAnyOf("TABLESAMPLE") && tokens.acceptKeywords("(")) {
      translateSample();
    } else if (token.isAnyOf("GROUPING")
        && next.isAnyOf("SETS")
        && !previous.isAnyOf("BY", ",", "(")) {
      output.emitText(", `$sets`, GROUPING");
    } else if (token.isAnyOf("REGEXP") && Keywords.isKeyword(tokens)) {
      output.emitText("RLIKE");
    } else if (token.isAnyOf("AS") && function.equals("STRUCT")) {
      output.emitText(", `$as`, " + quoteName(tokens.readName()));
    } else if (token.isAnyOf("SEMI", "ANTI") && next.isAnyOf("JOIN") && !previous.isAnyOf("LEFT")) {
      output.emitText("LEFT " + token.text());
    } else if (token.isAnyOf("LATERAL") && tokens.acceptKeywords("VIEW")) {
      translateLateralView(depth);
    } else if (next.isAnyOf("(") && ParsedQuery.isGeneratorName(token.text())) {
      translateGenerator(
          token, startsTable || previous.isAnyOf("LATERAL") || token.isAnyOf("RANGE"), depth);
    } else if (token.isAnyOf("VALUES") && startsTable && Keywords.isKeyword(tokens)) {
      translateInlineTable(depth);
    } else if (token.isAnyOf("EXCEPT") && previous.isAnyOf("*") && tokens.acceptKeywords("(")) {
      output.emitText(", `$except`");
      translateParentheses("", depth);
    } else if (token.isAnyOf("FOR") && Set.of("PIVOT", "UNPIVOT", "NULLS").contains(function)) {
      output.emitText("FOR");
    } else if (token.isAnyOf("ALL", "ANY", "SOME")
        && previous.isAnyOf("LIKE", "ILIKE")
        && next.isAnyOf("(")) {
      output.emitText(token.isAnyOf("ALL") ? "`$all`" : "`$any`");
    } else if (token.isAnyOf("ALL") && previous.isAnyOf("BY")) {
      output.emitText("`$all`");
    } else if (token.isAnyOf("WITH")
        && next.isAnyOf("ROLLUP", "CUBE")
        && !tokens.peekToken(1).isAnyOf("AS", "(")) {
      output.emitText(", `$" + tokens.readToken().getKeyword() + "`");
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
      output.emitText(token.isAnyOf("SORT") ? "ORDER BY" : "PARTITION BY");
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
    output.emitText(token.isAnyOf("SORT") && followsDistributeBy ? "," : "ORDER BY");
    followsDistributeBy = token.isAnyOf("DISTRIBUTE");
  }

  private void translateGenerator(Token name, boolean isTable, int depth) {
    output.emitText((isTable ? "TABLE(" : "(") + quoteName(name.text()));
    tokens.expectKeyword("(");
    translateParentheses("", depth);
    if (!isTable && tokens.acceptKeywords("AS", "(")) {
      // The row (generator, $as(names)) stands for several aliases.
      output.emitText(", `$as`");
      translateParentheses("", depth);
    }
    output.emitText(")");
  }

  private void translateInlineTable(int depth) {
    String prefix = "(VALUES";
    do {
      output.emitText(prefix);
      prefix = ",";

      Expression constant = constantParser.readConstant();
      if (constant != null) {
        output.emitConstant(constant);
      } else {
        tokens.expectKeyword("(");
        translateParentheses("", depth);
      }
    } while (tokens.acceptKeywords(","));
    output.emitText(")");
  }

  /** Calcite expects the clause after the table's alias. */
  private void translateSample() {
    Token percentage = tokens.readToken();
    if (percentage.kind() != Kind.NUMBER || !tokens.acceptKeywords("PERCENT", ")")) {
      throw tokens.createSyntaxError("a number and PERCENT");
    }
    String clause = "TABLESAMPLE BERNOULLI(" + percentage.text() + ")";
    if (tokens.peekToken(2).kind() == Kind.NUMBER && tokens.acceptKeywords("REPEATABLE", "(")) {
      clause += " REPEATABLE(" + tokens.readToken().text() + ")";
      tokens.expectKeyword(")");
    }
    if (tokens.acceptKeywords("AS") || isNameNext()) {
      output.emitText(quoteName(tokens.readName()));
    }
    output.emitText(clause);
  }

  private boolean isNameNext() {
    return tokens.peekToken(0).isName() && !Keywords.isKeywordNext(tokens);
  }

  private void translateLateralView(int depth) {
    String suffix = tokens.acceptKeywords("OUTER") ? "_outer" : "";
    output.emitText("CROSS JOIN LATERAL TABLE(" + quoteName(tokens.readName() + suffix));
    tokens.expectKeyword("(");
    translateParentheses("", depth);
    output.emitText(
        ") AS " + quoteName(tokens.peekToken(0).isAnyOf("AS") ? "$view" : tokens.readName()));
    if (tokens.acceptKeywords("AS") || isNameNext()) {
      output.emitText(
          "(" + String.join(",", tokens.readList(() -> quoteName(tokens.readName()))) + ")");
    }
  }

  private static String quoteName(String name) {
    return "`"
        + (name.isEmpty() ? " " : name).replace("`", "``").replace('\n', ' ').replace('\r', ' ')
        + "`";
  }
}
