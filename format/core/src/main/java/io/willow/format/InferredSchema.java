package io.willow.format;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import java.util.List;

/**
 * What a sample of a table's files shows.
 *
 * @param options the given options, and those that the sample has decided
 * @param rowCount the estimated rows of the sampled files
 * @param warnings describe the columns that may be meant as another type
 */
public record InferredSchema(
    Schema schema, FileOptions options, long rowCount, List<String> warnings) {
  /** The approximate heap of a field without its name. */
  private static final int FIELD_BYTES = 96;

  /** Counts nested fields too. */
  public static long estimateHeapBytes(List<Field> fields) {
    return fields.stream()
        .mapToLong(
            field ->
                estimateHeapBytes(field.type().children()) + FIELD_BYTES + field.name().length())
        .sum();
  }

  public static WillowException newSizeError(String subject, long maxBytes) {
    return new WillowException(
        ErrorCode.LIMIT_EXCEEDED,
        "Inferring %s takes more than %,d bytes. Declare the columns with CREATE TABLE, or raise --coordinator-heap"
            .formatted(subject, maxBytes));
  }
}
