package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.sql.PlannedStatement.IfExists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses CREATE TABLE and CREATE VIEW. */
final class CreateParser {
  private final TokenStream tokens;
  private final Session session;
  private final List<Field> columns = new ArrayList<>();
  private List<String> partitionColumns = List.of();
  private String format = "PARQUET";
  private @Nullable Token location;

  CreateParser(TokenStream tokens, Session session) {
    this.tokens = tokens;
    this.session = session;
  }

  /** Reads what follows CREATE. */
  Statement readCreate() {
    boolean replace = tokens.acceptKeywords("OR", "REPLACE");
    tokens.acceptKeywords("EXTERNAL");
    boolean view = StatementParser.readIsView(tokens);
    IfExists ifExists =
        replace
            ? IfExists.REPLACE
            : tokens.acceptKeywords("IF", "NOT", "EXISTS") ? IfExists.KEEP : IfExists.FAIL;
    TableScope scope = session.getTableScope();
    String name =
        new TableScope(scope.database(), Map.of()).resolveName(tokens.readQualifiedName());
    return view ? readView(name, ifExists) : readTable(name, ifExists);
  }

  private Statement readView(String name, IfExists ifExists) {
    TokenStream queryTokens = readViewQuery();
    String text = session.formatViewPrefix() + queryTokens.getRemainingText();
    // The text is parsed again by each job that reads the view, whose parameters must not apply.
    ParsedQuery query = new DialectTranslator(queryTokens, Map.of(), session).parseQuery();
    if (query.readsTemporaryView()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The view " + name + " is stored, so it cannot read a temporary view");
    }
    return new Statement.CreateView(name, ifExists, text, query);
  }

  /** Reads what follows a view's name, and returns a query that has the view's column names. */
  TokenStream readViewQuery() {
    List<String> names = List.of();
    if (tokens.peekToken(0).isAnyOf("(")) {
      names =
          tokens.readParenthesizedList(
              () -> {
                String name = tokens.readName();
                tokens.skipComment();
                return Token.quoteName(name);
              });
    }
    readClauses();
    tokens.expectKeyword("AS");
    return names.isEmpty()
        ? tokens
        : tokens.wrapRemainder("SELECT * FROM (", ") AS v(" + String.join(", ", names) + ")");
  }

  /** Reads {@code USING PARQUET OPTIONS (path '...')}, and returns a query of those files. */
  TokenStream readPathQuery() {
    readClauses();
    return new TokenStream("SELECT * FROM parquet." + Token.quoteName(getParquetLocation()));
  }

  private Statement readTable(String name, IfExists ifExists) {
    String source =
        tokens.acceptKeywords("LIKE")
            ? session.getTableScope().resolveName(tokens.readQualifiedName())
            : null;
    if (tokens.peekToken(0).isAnyOf("(") && !tokens.isSubqueryNext()) {
      columns.addAll(tokens.readParenthesizedList(() -> TypeParser.readField(tokens)));
    }
    readClauses();
    if (location != null) {
      if (source != null || !tokens.isAtEnd()) {
        throw tokens.createError(
            ErrorCode.UNSUPPORTED,
            location,
            "A job cannot write to a LOCATION. Omit it, and copy the table there with 'table"
                + " export'");
      }
      return new Statement.AttachTable(name, ifExists, columns, getParquetLocation());
    }
    if (source != null) {
      return new Statement.CreateTableLike(name, ifExists, source);
    }
    ParsedQuery query = null;
    if (columns.isEmpty()) {
      tokens.acceptKeywords("AS");
      query = session.parseQuery(tokens);
    }
    return new Statement.CreateTable(name, ifExists, columns, partitionColumns, query);
  }

  private String getParquetLocation() {
    if (location == null) {
      throw tokens.createSyntaxError("OPTIONS (path '...')");
    }
    if (!format.equals("PARQUET")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED,
          location,
          "SQL can name only Parquet files, not "
              + format
              + ". Use 'table attach' for CSV and JSON");
    }
    return location.text();
  }

  /**
   * Reads clauses in any order. Willow chooses the layout of its own files, so most have no effect.
   */
  private void readClauses() {
    while (true) {
      tokens.skipComment();
      if (tokens.acceptKeywords("USING") || tokens.acceptKeywords("STORED", "AS")) {
        if (!tokens
            .peekToken(0)
            .isAnyOf(
                "PARQUET", "ORC", "AVRO", "DELTA", "ICEBERG", "HIVE", "CSV", "JSON", "TEXTFILE")) {
          throw tokens.createSyntaxError("a file format such as PARQUET");
        }
        format = tokens.readToken().getKeyword();
      } else if (tokens.acceptKeywords("PARTITIONED", "BY")) {
        partitionColumns = tokens.readParenthesizedList(this::readPartitionColumn);
      } else if (tokens.acceptKeywords("LOCATION")) {
        location = tokens.readToken();
      } else if (tokens.acceptKeywords("OPTIONS")) {
        tokens.readParenthesizedList(this::readOption);
      } else if (tokens.acceptKeywords("TBLPROPERTIES")
          || tokens.acceptKeywords("CLUSTERED", "BY")
          || tokens.acceptKeywords("CLUSTER", "BY")
          || tokens.acceptKeywords("SORTED", "BY")) {
        tokens.skipParentheses();
      } else if (tokens.acceptKeywords("ROW", "FORMAT", "DELIMITED")) {
        format = "TEXTFILE";
        tokens.skipTokens(
            tokens.findAtSameDepth(0, "STORED", "LOCATION", "PARTITIONED", "TBLPROPERTIES", "AS"));
      } else if (tokens.acceptKeywords("INTO")) {
        tokens.readToken();
        tokens.expectKeyword("BUCKETS");
      } else {
        return;
      }
    }
  }

  private String readPartitionColumn() {
    if (columns.isEmpty() || tokens.peekToken(1).isAnyOf(",", ")")) {
      return tokens.readName();
    }
    columns.add(TypeParser.readField(tokens));
    return columns.getLast().name();
  }

  private String readOption() {
    String name =
        tokens.peekToken(0).isName()
            ? TableScope.joinName(tokens.readQualifiedName())
            : tokens.readToken().text();
    tokens.acceptKeywords("=");
    Token value = tokens.readToken();
    if (name.equalsIgnoreCase("path")) {
      location = value;
    } else if (name.matches("(?i)pathGlobFilter|modifiedBefore|modifiedAfter|basePath")) {
      throw tokens.createError(
          ErrorCode.UNSUPPORTED, value, "The option " + name + " is not supported");
    }
    return name;
  }
}
