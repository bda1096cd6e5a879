package io.willow.connector.hive;

import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.file.NestedChars;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Converts types to and from the names in a metastore's columns, and Spark's JSON. */
final class HiveTypes {
  private static final int MAX_DEPTH = 100;
  private static final Pattern DECIMAL =
      Pattern.compile("decimal(?:\\((\\d{1,2})(?:,\\s*(\\d{1,2}))?\\))?");
  static final Pattern STRING_WITH_LENGTH = Pattern.compile("(var)?char\\(\\d{1,9}\\)");

  private record Names(DataType type, String hive, String json) {}

  private static final List<Names> SIMPLE_TYPES =
      List.of(
          new Names(DataType.BOOLEAN, "boolean", "boolean"),
              new Names(DataType.TINYINT, "tinyint", "byte"),
          new Names(DataType.SMALLINT, "smallint", "short"),
              new Names(DataType.INTEGER, "int", "integer"),
          new Names(DataType.BIGINT, "bigint", "long"), new Names(DataType.FLOAT, "float", "float"),
          new Names(DataType.DOUBLE, "double", "double"),
              new Names(DataType.VARCHAR, "string", "string"),
          new Names(DataType.BINARY, "binary", "binary"), new Names(DataType.DATE, "date", "date"),
          new Names(DataType.TIMESTAMP, "timestamp", "timestamp"),
              new Names(DataType.TIMESTAMP_NTZ, "timestamp_ntz", "timestamp_ntz"));

  private HiveTypes() {}

  /** An unknown type is unreadable, which fails only the queries of its column. */
  static DataType parseHiveType(String text) {
    return parseHiveType(text.strip(), 0);
  }

  private static DataType parseHiveType(String text, int depth) {
    int start = text.indexOf('<');
    if (start < 0 || !text.endsWith(">") || depth > MAX_DEPTH) {
      return parseSimpleType(text.toLowerCase(Locale.ROOT));
    }
    List<String> items = splitItems(text.substring(start + 1, text.length() - 1));
    Function<String, DataType> parseChild = item -> parseHiveType(item.strip(), depth + 1);
    return propagateUnreadable(
        switch (text.substring(0, start).toLowerCase(Locale.ROOT)) {
          case "array" -> DataType.array(parseChild.apply(items.getFirst()));
          case "map" ->
              DataType.map(parseChild.apply(items.getFirst()), parseChild.apply(items.getLast()));
          case "struct" ->
              DataType.struct(
                  items.stream()
                      .map(item -> item.split(":", 2))
                      .map(
                          parts ->
                              new Field(
                                  parts[0].strip().replace("`", ""),
                                  parseChild.apply(parts[parts.length - 1])))
                      .toList());
          default -> DataType.unreadable(text);
        });
  }

  static NestedChars findNestedChars(String text) {
    return NestedChars.collectLengths(
        parseHiveType(text),
        text.strip(),
        HiveTypes::getChildText,
        leaf ->
            leaf.matches("(?i)char\\(\\d{1,6}\\)")
                ? Integer.parseInt(leaf.replaceAll("\\D", ""))
                : 0);
  }

  private static String getChildText(String text, int index) {
    List<String> items = splitItems(text.substring(text.indexOf('<') + 1, text.length() - 1));
    String item = items.get(Math.min(index, items.size() - 1));
    return (text.regionMatches(true, 0, "struct", 0, "struct".length())
            ? item.substring(item.indexOf(':') + 1)
            : item)
        .strip();
  }

  private static DataType propagateUnreadable(DataType type) {
    return type.children().stream()
        .map(Field::type)
        .filter(child -> child.kind() == TypeKind.UNREADABLE)
        .findFirst()
        .orElse(type);
  }

  /** Splits at the commas outside brackets. */
  private static List<String> splitItems(String text) {
    List<String> items = new ArrayList<>();
    int start = 0;
    for (int index = 0, depth = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      depth += "<(".indexOf(character) >= 0 ? 1 : ">)".indexOf(character) >= 0 ? -1 : 0;
      if (character == ',' && depth == 0) {
        items.add(text.substring(start, index));
        start = index + 1;
      }
    }
    items.add(text.substring(start));
    return items;
  }

  private static DataType parseSimpleType(String name) {
    Matcher decimal = DECIMAL.matcher(name);
    if (decimal.matches()) {
      return DataType.decimal(
          Integer.parseInt(requireNonNullElse(decimal.group(1), "10")),
          Integer.parseInt(requireNonNullElse(decimal.group(2), "0")));
    }
    return STRING_WITH_LENGTH.matcher(name).matches()
        ? DataType.VARCHAR
        : SIMPLE_TYPES.stream()
            .filter(names -> names.hive.equals(name) || names.json.equals(name))
            .map(Names::type)
            .findFirst()
            .orElseGet(() -> DataType.unreadable(name));
  }

  static DataType parseJsonType(JsonElement json) {
    if (!(json instanceof JsonObject type)) {
      return parseSimpleType(json.getAsString());
    }
    return propagateUnreadable(
        switch (type.get("type").getAsString()) {
          case "array" -> DataType.array(parseJsonType(type.get("elementType")));
          case "map" ->
              DataType.map(
                  parseJsonType(type.get("keyType")), parseJsonType(type.get("valueType")));
          case "struct" ->
              DataType.struct(
                  type.getAsJsonArray("fields").asList().stream()
                      .map(field -> parseJsonField(field.getAsJsonObject()))
                      .toList());
          default -> DataType.unreadable(type.get("type").getAsString());
        });
  }

  static Field parseJsonField(JsonObject field) {
    boolean isCollated =
        field.get("metadata") instanceof JsonObject metadata && metadata.has("__COLLATIONS");
    return new Field(
        field.get("name").getAsString(),
        isCollated ? DataType.unreadable("collated string") : parseJsonType(field.get("type")));
  }

  static String formatHiveType(DataType type) {
    return switch (type.kind()) {
      case ARRAY -> "array<" + formatHiveType(type.elementType()) + ">";
      case MAP ->
          "map<" + formatHiveType(type.keyType()) + "," + formatHiveType(type.valueType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(field -> field.name() + ":" + formatHiveType(field.type()))
              .collect(Collectors.joining(",", "struct<", ">"));
      case UNREADABLE -> type.toString();
      default -> getNames(type).hive;
    };
  }

  private static Names getNames(DataType type) {
    if (type.isDecimal()) {
      String name = type.toString().toLowerCase(Locale.ROOT);
      return new Names(type, name, name);
    }
    return SIMPLE_TYPES.stream()
        .filter(names -> names.type.equals(type))
        .findFirst()
        .orElseThrow(
            () ->
                new WillowException(
                    ErrorCode.UNSUPPORTED,
                    "A column of type " + type + " is not supported in a Hive Metastore"));
  }

  static JsonElement formatJsonType(DataType type) {
    JsonObject json = new JsonObject();
    json.addProperty("type", type.kind().name().toLowerCase(Locale.ROOT));
    switch (type.kind()) {
      case ARRAY -> {
        json.add("elementType", formatJsonType(type.elementType()));
        json.addProperty("containsNull", true);
      }
      case MAP -> {
        json.add("keyType", formatJsonType(type.keyType()));
        json.add("valueType", formatJsonType(type.valueType()));
        json.addProperty("valueContainsNull", true);
      }
      case STRUCT -> {
        JsonArray fields = new JsonArray();
        type.children().forEach(field -> fields.add(formatJsonField(field, new JsonObject())));
        json.add("fields", fields);
      }
      default -> {
        return new JsonPrimitive(getNames(type).json);
      }
    }
    return json;
  }

  static JsonObject formatJsonField(Field field, JsonObject metadata) {
    JsonObject json = new JsonObject();
    json.addProperty("name", field.name());
    json.add("type", formatJsonType(field.type()));
    json.addProperty("nullable", true);
    json.add("metadata", metadata);
    return json;
  }

  /** Returns whether the metastore accepts the name and type of {@code column}. */
  static boolean isHiveCompatible(Field column) {
    return column.name().matches("\\w+")
        && !column.type().equals(DataType.TIMESTAMP_NTZ)
        && column.type().children().stream().allMatch(HiveTypes::isHiveCompatible);
  }
}
