package io.willow.sql.parser;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.plan.IntervalUnit;
import io.willow.plan.TypeCoercion;
import java.util.List;
import java.util.Locale;

/** Parses Spark SQL's type names. */
public final class TypeParser {
  private TypeParser() {}

  /** Parses a nested type, or a field list such as {@code id INT, name STRING} as a struct. */
  public static DataType parseSchema(String text) {
    TokenStream tokens = new TokenStream(text);
    DataType type =
        tokens.peekToken(1).isAnyOf("<")
            ? readType(tokens)
            : DataType.struct(tokens.readList(() -> readField(tokens)));
    if (!tokens.isAtEnd()) {
      throw tokens.createSyntaxError("the end of the schema");
    }
    return type;
  }

  /** Returns Spark's name of a type. */
  public static String formatType(DataType type) {
    if (type.equals(TypeCoercion.NULL_TYPE)) {
      return "void";
    }
    if (IntervalUnit.findByType(type).isPresent()) {
      return "interval";
    }
    return switch (type.kind()) {
      case INTEGER -> "int";
      case VARCHAR -> "string";
      case ARRAY, MAP, STRUCT ->
          type.children().stream()
              .map(
                  child ->
                      (type.kind() == TypeKind.STRUCT ? child.name() + ":" : "")
                          + formatType(child.type()))
              .collect(joining(",", type.kind().name().toLowerCase(Locale.ROOT) + "<", ">"));
      default -> type.toString().toLowerCase(Locale.ROOT);
    };
  }

  static DataType readType(TokenStream tokens) {
    Token name = tokens.readToken();
    List<Integer> parameters = List.of();
    if (tokens.acceptKeywords("(")) {
      parameters = tokens.readList(() -> readInteger(tokens));
      tokens.expectKeyword(")");
    }
    return switch (name.getKeyword()) {
      case "BOOLEAN", "BOOL" -> DataType.BOOLEAN;
      case "TINYINT", "BYTE" -> DataType.TINYINT;
      case "SMALLINT", "SHORT" -> DataType.SMALLINT;
      case "INT", "INTEGER" -> DataType.INTEGER;
      case "BIGINT", "LONG" -> DataType.BIGINT;
      case "FLOAT", "REAL" -> DataType.FLOAT;
      case "DOUBLE" -> {
        tokens.acceptKeywords("PRECISION");
        yield DataType.DOUBLE;
      }
      case "DECIMAL", "DEC", "NUMERIC" -> {
        int precision = parameters.isEmpty() ? 10 : parameters.getFirst();
        int scale = parameters.size() < 2 ? 0 : parameters.get(1);
        if (precision < 1 || precision > DataType.MAX_DECIMAL_PRECISION || scale > precision) {
          throw tokens.createError(
              ErrorCode.INVALID_QUERY,
              name,
              "DECIMAL needs a precision from 1 to 38 and a scale of at most the precision, got "
                  + parameters);
        }
        yield DataType.decimal(precision, scale);
      }
      case "STRING", "VARCHAR", "CHAR", "CHARACTER", "TEXT" -> DataType.VARCHAR;
      case "BINARY", "VARBINARY", "BLOB" -> DataType.BINARY;
      case "DATE" -> DataType.DATE;
      case "TIMESTAMP", "TIMESTAMP_NTZ", "TIMESTAMP_LTZ" -> {
        tokens.acceptKeywords("WITHOUT", "TIME", "ZONE");
        yield DataType.TIMESTAMP;
      }
      case "ARRAY", "MAP", "STRUCT" -> readNestedType(tokens, name.getKeyword());
      default ->
          throw tokens.createError(
              ErrorCode.UNSUPPORTED, name, "Unsupported type: " + TokenStream.describeToken(name));
    };
  }

  /** Reads {@code name [:] type}. As in Spark's file tables, NOT NULL is not enforced. */
  static Field readField(TokenStream tokens) {
    String name = tokens.readName();
    tokens.acceptKeywords(":");
    Field field = new Field(name, readType(tokens));
    tokens.acceptKeywords("NOT", "NULL");
    tokens.skipComment();
    return field;
  }

  private static DataType readNestedType(TokenStream tokens, String kind) {
    tokens.expectKeyword("<");
    DataType type;
    if (kind.equals("STRUCT")) {
      type = DataType.struct(tokens.readList(() -> readField(tokens)));
    } else if (kind.equals("ARRAY")) {
      type = DataType.array(readType(tokens));
    } else {
      DataType keyType = readType(tokens);
      tokens.expectKeyword(",");
      type = DataType.map(keyType, readType(tokens));
    }
    tokens.expectClosingAngle();
    return type;
  }

  private static int readInteger(TokenStream tokens) {
    if (!tokens.peekToken(0).text().matches("\\d{1,9}")) {
      throw tokens.createSyntaxError("an integer");
    }
    return Integer.parseInt(tokens.readToken().text());
  }
}
