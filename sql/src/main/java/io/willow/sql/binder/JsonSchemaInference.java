package io.willow.sql.binder;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.willow.columnar.DataType;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.TableScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.StreamSupport;

/** Evaluates {@code schema_of_json}. */
final class JsonSchemaInference {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_SINGLE_QUOTES).build();

  private JsonSchemaInference() {}

  static String inferSchema(String document) {
    try {
      return inferCommonType(List.of(MAPPER.readTree(document)));
    } catch (JsonProcessingException malformed) {
      throw Errors.createInvalid("Invalid JSON: " + malformed.getOriginalMessage());
    }
  }

  private static String inferCommonType(List<JsonNode> nodes) {
    List<JsonNode> values = Lists.filter(nodes, node -> !node.isNull());
    if (values.isEmpty()) {
      return "STRING";
    }
    if (values.stream().allMatch(JsonNode::isObject)) {
      return inferStructType(values);
    }
    if (values.stream().allMatch(JsonNode::isArray)) {
      return "ARRAY<"
          + inferCommonType(
              values.stream()
                  .flatMap(array -> StreamSupport.stream(array.spliterator(), false))
                  .toList())
          + ">";
    }
    if (values.stream().allMatch(JsonNode::isNumber)) {
      return inferNumberType(values);
    }
    return values.stream().allMatch(JsonNode::isBoolean) ? "BOOLEAN" : "STRING";
  }

  private static String inferStructType(List<JsonNode> objects) {
    Map<String, List<JsonNode>> valuesByName = new TreeMap<>();
    objects.stream()
        .flatMap(object -> object.properties().stream())
        .forEach(
            field ->
                valuesByName
                    .computeIfAbsent(field.getKey(), _ -> new ArrayList<>())
                    .add(field.getValue()));
    return valuesByName.entrySet().stream()
        .map(
            field ->
                (field.getKey().matches("[a-zA-Z_]\\w*")
                        ? field.getKey()
                        : TableScope.quoteName(field.getKey()))
                    + ": "
                    + inferCommonType(field.getValue()))
        .collect(joining(", ", "STRUCT<", ">"));
  }

  private static String inferNumberType(List<JsonNode> numbers) {
    if (!numbers.stream().allMatch(JsonNode::isIntegralNumber)) {
      return "DOUBLE";
    }
    if (numbers.stream().allMatch(JsonNode::canConvertToLong)) {
      return "BIGINT";
    }
    int precision =
        numbers.stream().mapToInt(number -> number.decimalValue().precision()).max().orElseThrow();
    return precision <= DataType.MAX_DECIMAL_PRECISION ? "DECIMAL(" + precision + ",0)" : "DOUBLE";
  }
}
