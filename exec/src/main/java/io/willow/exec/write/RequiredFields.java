package io.willow.exec.write;

import io.willow.columnar.Batch;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.plan.file.FieldMapping;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects NULL in the columns and nested fields that a table declares as required. */
final class RequiredFields {
  private final Schema schema;
  private final List<FieldMapping> fields;

  RequiredFields(Schema schema, List<FieldMapping> fields) {
    this.schema = schema;
    this.fields = fields;
  }

  void checkBatch(Batch batch) {
    for (int column = 0; column < fields.size(); column++) {
      FieldMapping field = fields.get(column);
      Vector vector = batch.column(column);
      boolean hasRequiredChild = hasRequiredChild(field);
      for (int index = 0;
          index < batch.rowCount() && (field.isRequired() || hasRequiredChild);
          index++) {
        int row = batch.rowAt(index);
        if (vector.isNull(row)
            ? field.isRequired()
            : hasRequiredChild && !isValid(Values.read(vector, row), field)) {
          throw new WillowException(
              ErrorCode.INVALID_ARGUMENT,
              "Cannot write NULL to %s %s, which the table declares as NOT NULL"
                  .formatted(
                      vector.isNull(row) ? "column" : "a part of column",
                      schema.field(column).name()));
        }
      }
    }
  }

  private static boolean hasRequiredChild(FieldMapping field) {
    return field.children().stream()
        .anyMatch(child -> child.isRequired() || hasRequiredChild(child));
  }

  private static boolean isValid(@Nullable Object value, FieldMapping field) {
    List<FieldMapping> children = field.children();
    return switch (value) {
      case null -> !field.isRequired();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .allMatch(
                  entry ->
                      isValid(entry.getKey(), children.getFirst())
                          && isValid(entry.getValue(), children.getLast()));
      // A struct has a mapping for each element, and an array one for all.
      case List<?> elements ->
          IntStream.range(0, elements.size())
              .allMatch(
                  index ->
                      isValid(
                          elements.get(index), children.get(Math.min(index, children.size() - 1))));
      default -> true;
    };
  }
}
