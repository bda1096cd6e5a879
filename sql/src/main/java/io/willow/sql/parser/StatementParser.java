package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.sql.PlannedStatement.IfExists;
import io.willow.sql.logical.Expressions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses the clauses of a statement that precede its query. Calcite parses the query. */
public final class StatementParser {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");

  private final TokenStream tokens;
  private ConstantParser constantParser;

  private StatementParser(String sql, Map<String, String> parameters) {
    tokens = new TokenStream(sql);
    constantParser = new ConstantParser(tokens, parameters);
  }

  public static Statement parseStatement(String sql, Map<String, String> parameters) {
    StatementParser parser = new StatementParser(substituteVariables(sql, parameters), parameters);
    Statement statement = parser.readStatement();
    parser.tokens.acceptKeywords(";");
    if (!parser.tokens.isAtEnd()) {
      throw parser.tokens.createSyntaxError("the end of the statement (a job is one statement)");
    }
    return statement;
  }

  /** Substitution is textual, so a value is restricted to characters that cannot add syntax. */
  private static String substituteVariables(String sql, Map<String, String> parameters) {
    return VARIABLE
        .matcher(sql)
        .replaceAll(
            match -> {
              String name = match.group(1);
              String value = parameters.get(name);
              if (value == null) {
                throw new WillowException(
                    ErrorCode.INVALID_QUERY,
                    "The variable "
                        + match.group()
                        + " has no value; pass --param "
                        + name
                        + "=VALUE");
              }
              if (!value.matches("\\w++(?:[.-]\\w++)*+")) {
                throw new WillowException(
                    ErrorCode.INVALID_QUERY,
                    "The value of "
                        + match.group()
                        + " must be a name, number or date; write :"
                        + name
                        + " for other text");
              }
              return value;
            });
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
      return readCreate();
    }
    if (tokens.acceptKeywords("INSERT")) {
      return readInsert();
    }
    if (tokens.acceptKeywords("DROP")) {
      boolean view = readIsView();
      boolean ifExists = tokens.acceptKeywords("IF", "EXISTS");
      return new Statement.Drop(readTableName(), view, ifExists);
    }
    if (first.isAnyOf(
        "UPDATE",
        "DELETE",
        "MERGE",
        "ALTER",
        "TRUNCATE",
        "SET",
        "USE",
        "SHOW",
        "DESCRIBE",
        "CACHE",
        "ANALYZE",
        "GRANT",
        "CALL")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED, first, first.getKeyword() + " statements are not supported");
    }
    return new Statement.Select(readQuery());
  }

  private Statement readCreate() {
    boolean replace = tokens.acceptKeywords("OR", "REPLACE");
    boolean view = readIsView();
    IfExists ifExists =
        replace
            ? IfExists.REPLACE
            : tokens.acceptKeywords("IF", "NOT", "EXISTS") ? IfExists.KEEP : IfExists.FAIL;
    String name = readTableName();
    if (view) {
      skipComment();
      tokens.expectKeyword("AS");
      // The text is parsed again by each job that reads the view, whose parameters must not apply.
      constantParser = new ConstantParser(tokens, Map.of());
      return new Statement.CreateView(name, ifExists, tokens.getRemainingText(), readQuery());
    }
    List<Field> columns = new ArrayList<>();
    if (tokens.acceptKeywords("(")) {
      columns.addAll(tokens.readList(this::readColumn));
      tokens.expectKeyword(")");
    }
    skipFormatAndComment();
    List<String> partitionColumns = List.of();
    if (tokens.acceptKeywords("PARTITIONED", "BY", "(")) {
      partitionColumns =
          tokens.readList(
              () -> {
                if (columns.isEmpty() || tokens.peekToken(1).isAnyOf(",", ")")) {
                  return tokens.readName();
                }
                columns.add(readColumn());
                return columns.getLast().name();
              });
      tokens.expectKeyword(")");
    }
    skipFormatAndComment();
    if (columns.isEmpty()) {
      tokens.expectKeyword("AS");
    }
    return new Statement.CreateTable(
        name, ifExists, columns, partitionColumns, columns.isEmpty() ? readQuery() : null);
  }

  private Field readColumn() {
    Field column = TypeParser.readField(tokens);
    skipComment();
    return column;
  }

  private void skipFormatAndComment() {
    tokens.acceptKeywords("USING", "PARQUET");
    skipComment();
    tokens.acceptKeywords("STORED", "AS", "PARQUET");
    skipComment();
  }

  private void skipComment() {
    if (tokens.peekToken(1).kind() == Token.Kind.STRING && tokens.acceptKeywords("COMMENT")) {
      tokens.readToken();
    }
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
    Expression constant = constantParser.readConstant();
    if (constant == null) {
      throw tokens.createSyntaxError("a constant");
    }
    return constant;
  }

  private Statement readInsert() {
    boolean overwrite = tokens.acceptKeywords("OVERWRITE");
    if (!overwrite) {
      tokens.expectKeyword("INTO");
    }
    tokens.acceptKeywords("TABLE");
    String name = readTableName();
    Map<String, Expression> partitionConstants = new LinkedHashMap<>();
    if (tokens.acceptKeywords("PARTITION", "(")) {
      do {
        String column = tokens.readName();
        if (tokens.acceptKeywords("=")) {
          partitionConstants.put(column, readPartitionValue());
        }
      } while (tokens.acceptKeywords(","));
      tokens.expectKeyword(")");
    }
    List<String> columns = List.of();
    if (tokens.peekToken(2).isAnyOf(",", ")") && tokens.acceptKeywords("(")) {
      columns = tokens.readList(tokens::readName);
      tokens.expectKeyword(")");
    }
    return new Statement.Insert(name, overwrite, partitionConstants, columns, readQuery());
  }

  private boolean readIsView() {
    if (!tokens.peekToken(0).isAnyOf("TABLE", "VIEW")) {
      throw tokens.createSyntaxError("TABLE or VIEW");
    }
    return tokens.readToken().isAnyOf("VIEW");
  }

  private String readTableName() {
    String name = tokens.readName().toLowerCase(Locale.ROOT);
    return tokens.acceptKeywords(".") ? name + "." + readTableName() : name;
  }

  private ParsedQuery readQuery() {
    if (!tokens.peekToken(0).isAnyOf("SELECT", "WITH", "VALUES", "(")) {
      throw tokens.createSyntaxError("a query");
    }
    return new DialectTranslator(tokens, constantParser).parseQuery();
  }
}
