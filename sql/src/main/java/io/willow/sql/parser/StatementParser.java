package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.sql.logical.Expressions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the clauses of a statement that precede its query. Calcite parses the query. */
public final class StatementParser {
  private final TokenStream tokens;
  private final Session session;

  private StatementParser(TokenStream tokens, Session session) {
    this.tokens = tokens;
    this.session = session;
  }

  /** Parses the text of a {@link Script.Job}. */
  public static Statement parseStatement(String sql, Map<String, String> parameters) {
    Session session = new Session(parameters);
    List<Script.Part> parts = Script.splitStatements(sql);
    boolean hasMaintenance = false;
    for (Script.Part part : parts) {
      TokenStream tokens = session.tokenizeStatement(part.formatAtPosition());
      if (!SessionParser.isSessionStatement(
          tokens, session.getTableScope().temporaryViews().keySet())) {
        if (!part.equals(parts.getLast())) {
          throw new WillowException(
              ErrorCode.LIMIT_EXCEEDED,
              "The script is too long to be split into jobs; divide it into several files");
        }
        Statement statement = new StatementParser(tokens, session).readStatement();
        tokens.expectEnd();
        return statement;
      }
      hasMaintenance |= SessionParser.isMaintenance(tokens);
      new SessionParser(tokens, session).applyStatement();
    }
    if (!hasMaintenance && !parts.isEmpty()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "SET, USE and temporary views last until the end of their script, and no statement"
              + " follows");
    }
    return new StatementParser(
            new TokenStream(hasMaintenance ? "SELECT '' AS result LIMIT 0" : ""), session)
        .readStatement();
  }

  private Statement readStatement() {
    Token first = tokens.peekToken(0);
    if (tokens.acceptKeywords("EXPLAIN")) {
      boolean analyze = tokens.acceptKeywords("ANALYZE");
      tokens.acceptKeywords("PLAN", "FOR");
      ParsedQuery query = readStatement().query();
      if (query == null) {
        throw tokens.createError(
            ErrorCode.UNSUPPORTED, first, "EXPLAIN needs a statement with a query");
      }
      return new Statement.Explain(query, analyze);
    }
    if (tokens.acceptKeywords("CREATE")) {
      return new CreateParser(tokens, session).readCreate();
    }
    if (first.isAnyOf("INSERT", "WITH")) {
      int distance = tokens.findAtSameDepth(0, "INSERT", "SELECT");
      if (tokens.peekToken(distance).isAnyOf("INSERT")) {
        return readInsert(distance);
      }
    }
    if (tokens.acceptKeywords("DROP")) {
      boolean view = readIsView(tokens);
      boolean ifExists = tokens.acceptKeywords("IF", "EXISTS");
      String name = readTableName();
      tokens.acceptKeywords("PURGE");
      return new Statement.Drop(name, view, ifExists);
    }
    if (tokens.acceptKeywords("TRUNCATE", "TABLE")) {
      return new Statement.DeletePartitions(readTableName(), readPartitionConstants(false));
    }
    if (tokens.acceptKeywords("ALTER", "TABLE")) {
      return readDropPartition();
    }
    if (first.isAnyOf(
        "UPDATE", "DELETE", "MERGE", "ALTER", "SHOW", "DESCRIBE", "DECLARE", "GRANT", "CALL")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED, first, first.getKeyword() + " statements are not supported");
    }
    return new Statement.Select(readQuery());
  }

  private Statement readDropPartition() {
    String name = readTableName();
    boolean drops = tokens.acceptKeywords("DROP");
    tokens.acceptKeywords("IF", "EXISTS");
    if (!drops || !tokens.peekToken(0).isAnyOf("PARTITION")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          tokens.peekToken(0),
          "ALTER statements other than DROP PARTITION are not supported");
    }
    Statement statement = new Statement.DeletePartitions(name, readPartitionConstants(false));
    tokens.acceptKeywords("PURGE");
    return statement;
  }

  /** The INSERT clause is {@code distance} tokens ahead, after the WITH clause of its query. */
  private Statement readInsert(int distance) {
    List<Token> withClause = tokens.removeTokens(distance);
    tokens.expectKeyword("INSERT");
    boolean overwrite = tokens.acceptKeywords("OVERWRITE");
    if (!overwrite) {
      tokens.expectKeyword("INTO");
    }
    if (tokens.acceptKeywords("LOCAL", "DIRECTORY")
        || (tokens.peekToken(1).kind() == Token.Kind.STRING
            && tokens.acceptKeywords("DIRECTORY"))) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          tokens.peekToken(-1),
          "A job cannot write to a DIRECTORY. Create a table, and copy it there with 'table"
              + " export'");
    }
    tokens.acceptKeywords("TABLE");
    String name = readTableName();
    Map<String, Expression> partitionConstants = readPartitionConstants(true);
    List<String> columns =
        tokens.peekToken(0).isAnyOf("(") && tokens.peekToken(2).isAnyOf(",", ")")
            ? tokens.readParenthesizedList(tokens::readName)
            : List.of();
    boolean byName = tokens.acceptKeywords("BY", "NAME");
    tokens.insertTokens(withClause);
    Statement.InsertMode mode =
        !overwrite
            ? Statement.InsertMode.APPEND
            : session.overwritesStatically()
                ? Statement.InsertMode.STATIC_OVERWRITE
                : Statement.InsertMode.DYNAMIC_OVERWRITE;
    return new Statement.Insert(name, mode, partitionConstants, columns, byName, readQuery());
  }

  private Map<String, Expression> readPartitionConstants(boolean allowsDynamicColumns) {
    Map<String, Expression> constants = new LinkedHashMap<>();
    if (tokens.acceptKeywords("PARTITION")) {
      tokens.expectKeyword("(");
      do {
        String column = tokens.readName();
        if (!allowsDynamicColumns || tokens.peekToken(0).isAnyOf("=")) {
          tokens.expectKeyword("=");
          constants.put(column, readPartitionValue());
        }
      } while (tokens.acceptKeywords(","));
      tokens.expectKeyword(")");
    }
    return constants;
  }

  /** Also reads the constants that Calcite would parse inside a query. */
  private Expression readPartitionValue() {
    Token token = tokens.peekToken(0);
    if (tokens.acceptKeywords("NULL")) {
      return Expressions.UNTYPED_NULL;
    }
    if (token.isAnyOf("TRUE", "FALSE") || token.kind() == Token.Kind.DOUBLE_QUOTED) {
      return Expressions.createString(tokens.readToken().text());
    }
    if (tokens.peekToken(1).kind() == Token.Kind.NUMBER && tokens.acceptKeywords("-")) {
      return Expressions.createString("-" + tokens.readToken().text());
    }
    Expression constant = new ConstantParser(tokens, session.getParameters()).readConstant();
    if (constant == null) {
      throw tokens.createSyntaxError("a constant");
    }
    return constant;
  }

  static boolean readIsView(TokenStream tokens) {
    if (!tokens.peekToken(0).isAnyOf("TABLE", "VIEW")) {
      throw tokens.createSyntaxError("TABLE or VIEW");
    }
    return tokens.readToken().isAnyOf("VIEW");
  }

  /** Reads the name of a table to change, which a temporary view must not hide. */
  private String readTableName() {
    TableScope scope = session.getTableScope();
    String name = scope.resolveName(tokens.readQualifiedName());
    if (scope.temporaryViews().containsKey(name)) {
      throw tokens.createError(
          ErrorCode.INVALID_QUERY, tokens.peekToken(-1), name + " is a temporary view");
    }
    return name;
  }

  private ParsedQuery readQuery() {
    return session.parseQuery(tokens);
  }
}
