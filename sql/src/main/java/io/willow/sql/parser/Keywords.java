package io.willow.sql.parser;

/**
 * Decides from its neighbors whether a word is syntax. Every other word is a name, so that columns
 * such as {@code value}, {@code user} or {@code year} need no quotes.
 */
final class Keywords {
  private Keywords() {}

  static boolean isKeywordNext(TokenStream tokens) {
    tokens.skipTokens(1);
    boolean isKeyword = isKeyword(tokens) || tokens.peekToken(0).isAnyOf("BY");
    tokens.skipTokens(-1);
    return isKeyword;
  }

  /** Classifies the token that was read last. */
  static boolean isKeyword(TokenStream tokens) {
    Token previous = tokens.peekToken(-2);
    Token next = tokens.peekToken(0);
    if (previous.isAnyOf(".")
        || next.isAnyOf(".")
        || isInNamePosition(previous, tokens.peekToken(-1), next)) {
      return false;
    }
    boolean isNumberNext = next.kind() == Token.Kind.NUMBER;
    return switch (tokens.peekToken(-1).getKeyword()) {
      case "ALL",
          "AND",
          "AS",
          "ASC",
          "BETWEEN",
          "BY",
          "CASE",
          "CROSS",
          "DESC",
          "DISTINCT",
          "ELSE",
          "END",
          "ESCAPE",
          "EXCEPT",
          "FALSE",
          "FETCH",
          "FROM",
          "HAVING",
          "IN",
          "INNER",
          "INTERSECT",
          "IS",
          "JOIN",
          "LATERAL",
          "MINUS",
          "NATURAL",
          "NOT",
          "NULL",
          "ON",
          "OR",
          "OVER",
          "QUALIFY",
          "SELECT",
          "TABLESAMPLE",
          "THEN",
          "TRUE",
          "UNION",
          "USING",
          "WHEN",
          "WHERE",
          "WITH" ->
          true;
      case "GROUP", "ORDER", "PARTITION" -> next.isAnyOf("BY") || previous.isAnyOf("WITHIN");
      case "LEFT", "RIGHT", "FULL", "OUTER", "SEMI", "ANTI", "ASOF" ->
          next.isAnyOf("JOIN", "OUTER", "SEMI", "ANTI");
      case "LIMIT", "OFFSET" -> isNumberNext || next.isAnyOf("ALL", ":");
      case "ROWS", "RANGE", "GROUPS" ->
          isNumberNext
              || next.isAnyOf("BETWEEN", "UNBOUNDED", "CURRENT", "INTERVAL", "ONLY")
              || tokens.peekToken(-3).isAnyOf("OFFSET");
      case "ROW" ->
          previous.isAnyOf("CURRENT")
              || next.isAnyOf("ONLY")
              || tokens.peekToken(-3).isAnyOf("OFFSET");
      case "CURRENT" -> next.isAnyOf("ROW");
      case "UNBOUNDED" -> next.isAnyOf("PRECEDING", "FOLLOWING");
      case "PRECEDING", "FOLLOWING" -> next.isAnyOf("AND", ")") && !previous.isAnyOf("(", ",");
      case "ONLY" -> previous.isAnyOf("ROW", "ROWS");
      case "FIRST", "LAST", "NEXT" -> previous.isAnyOf("NULLS", "FETCH");
      case "NULLS" ->
          next.isAnyOf("FIRST", "LAST")
              || previous.isAnyOf("IGNORE", "RESPECT", "INCLUDE", "EXCLUDE");
      case "IGNORE", "RESPECT", "INCLUDE", "EXCLUDE" -> next.isAnyOf("NULLS");
      case "FILTER" -> next.isAnyOf("(") && tokens.peekToken(1).isAnyOf("WHERE");
      case "EXISTS" -> tokens.isSubqueryNext();
      case "WITHIN" -> next.isAnyOf("GROUP");
      case "WINDOW" -> tokens.peekToken(1).isAnyOf("AS") && tokens.peekToken(2).isAnyOf("(");
      case "ROLLUP", "CUBE", "PIVOT", "UNNEST" -> next.isAnyOf("(");
      case "UNPIVOT" -> next.isAnyOf("(", "INCLUDE", "EXCLUDE");
      case "GROUPING" -> next.isAnyOf("SETS");
      case "SETS" -> previous.isAnyOf("GROUPING");
      case "VALUES" -> next.isAnyOf("(") || isNumberNext || next.kind() == Token.Kind.STRING;
      case "ANY", "SOME" ->
          previous.isAnyOf("=", "<>", "!=", "<", "<=", ">", ">=") && next.isAnyOf("(");
      case "UNKNOWN" -> previous.isAnyOf("IS") || tokens.peekToken(-3).isAnyOf("IS");
      case "RECURSIVE" -> previous.isAnyOf("WITH");
      case "LIKE", "ILIKE" -> !next.isAnyOf("(") || !precedesOperand(previous);
      // The functions of these names have two arguments.
      case "RLIKE", "REGEXP" ->
          !precedesOperand(previous)
              && (!next.isAnyOf("(")
                  || !tokens.peekToken(tokens.findAtSameDepth(1, ",")).isAnyOf(","));
      default -> false;
    };
  }

  /** Recognizes a reserved word that is an alias or a whole list item, as in {@code AS desc,}. */
  private static boolean isInNamePosition(Token previous, Token word, Token next) {
    return !word.isAnyOf("NULL", "TRUE", "FALSE")
        && previous.isAnyOf("AS", "SELECT", ",", "(")
        && (next.isAnyOf(",", ")", "FROM") || next.kind() == Token.Kind.END);
  }

  private static boolean precedesOperand(Token previous) {
    return previous.isAnyOf("SELECT", "WHERE", "WHEN", "AND", "OR", "BY", ",", "(");
  }
}
