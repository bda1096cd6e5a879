package io.willow.coordinator.http;

import io.willow.api.CoordinatorApi;
import io.willow.api.Json;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Completes web/openapi.yaml with the schemas of the records that it refers to. */
final class OpenApiDocument {
  private static final String REFERENCE_PREFIX = "#/components/schemas/";
  private static final Pattern REFERENCE = Pattern.compile(REFERENCE_PREFIX + "([\\w.]+)");
  private static final String API_PACKAGE = CoordinatorApi.class.getPackageName() + ".";

  private final Map<String, Object> schemas = new TreeMap<>();

  private OpenApiDocument() {}

  static String appendSchemas(String paths) {
    OpenApiDocument document = new OpenApiDocument();
    REFERENCE
        .matcher(paths)
        .results()
        .forEach(reference -> document.describeType(loadRecord(reference.group(1))));
    // JSON is valid YAML.
    return document.schemas.entrySet().stream()
        .map(schema -> "    " + schema.getKey() + ": " + Json.GSON.toJson(schema.getValue()) + "\n")
        .collect(Collectors.joining("", paths + "  schemas:\n", ""));
  }

  private static Class<?> loadRecord(String name) {
    try {
      return Class.forName(API_PACKAGE + name.replace('.', '$'));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("openapi.yaml refers to the unknown record " + name, e);
    }
  }

  private Map<String, Object> describeType(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      return generic.getRawType() == Map.class
          ? Map.of("type", "object", "additionalProperties", describeType(arguments[1]))
          : Map.of("type", "array", "items", describeType(arguments[0]));
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isEnum()) {
      return Map.of("enum", rawType.getEnumConstants());
    }
    if (rawType.isRecord()) {
      return Map.of("$ref", REFERENCE_PREFIX + addRecord(rawType));
    }
    return switch (rawType.getSimpleName()) {
      case "String" -> Map.of("type", "string");
      case "boolean", "Boolean" -> Map.of("type", "boolean");
      case "int", "Integer" -> Map.of("type", "integer");
      case "long", "Long" -> Map.of("type", "integer", "format", "int64");
      case "double", "Double" -> Map.of("type", "number");
      default -> throw new IllegalStateException("No JSON schema for " + type);
    };
  }

  private String addRecord(Class<?> type) {
    String name = type.getName().substring(API_PACKAGE.length()).replace('$', '.');
    Map<String, Object> properties = new LinkedHashMap<>();
    if (schemas.putIfAbsent(name, Map.of("type", "object", "properties", properties)) == null) {
      for (RecordComponent component : type.getRecordComponents()) {
        Map<String, Object> schema = describeType(component.getGenericType());
        properties.put(
            component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT),
            component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                ? Map.of("oneOf", List.of(schema, Map.of("type", "null")))
                : schema);
      }
    }
    return name;
  }
}
