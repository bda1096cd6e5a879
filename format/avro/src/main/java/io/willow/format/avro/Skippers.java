package io.willow.format.avro;

import io.willow.format.MalformedDataException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.apache.avro.Schema;

/** Builds the functions that pass over the values that a scan does not read. */
final class Skippers {
  /** Only the values of a recursive schema can nest this deeply. */
  private static final int MAX_DEPTH = 200;

  /** Consumes one value. */
  @FunctionalInterface
  interface Skipper {
    void skipValue(AvroInput input);
  }

  private final IdentityHashMap<Schema, Skipper> records = new IdentityHashMap<>();
  private final Runnable safePoint;
  private int depth;

  Skippers(Runnable safePoint) {
    this.safePoint = safePoint;
  }

  Skipper createSkipper(Schema schema) {
    return switch (schema.getType()) {
      case NULL -> _ -> {};
      case BOOLEAN -> input -> input.take(1);
      case INT, LONG, ENUM -> AvroInput::readLong;
      case FLOAT -> input -> input.take(Float.BYTES);
      case DOUBLE -> input -> input.take(Double.BYTES);
      case STRING, BYTES -> input -> input.skip(input.readLength());
      case FIXED -> input -> input.skip(schema.getFixedSize());
      case UNION -> {
        Skipper[] branches =
            schema.getTypes().stream().map(this::createSkipper).toArray(Skipper[]::new);
        yield input -> branches[input.readIndex(branches.length)].skipValue(input);
      }
      case ARRAY -> createItemSkipper(createSkipper(schema.getElementType()), false);
      case MAP -> createItemSkipper(createSkipper(schema.getValueType()), true);
      case RECORD ->
          records.get(schema) instanceof Skipper known ? known : createRecordSkipper(schema);
    };
  }

  private Skipper createItemSkipper(Skipper item, boolean hasKeys) {
    return input -> {
      for (int count; (count = input.readItemCount()) > 0; ) {
        for (; count > 0; count--) {
          if (hasKeys) {
            input.skip(input.readLength());
          }
          item.skipValue(input);
          if ((count & 0xFFFF) == 0) {
            safePoint.run();
          }
        }
      }
    };
  }

  private Skipper createRecordSkipper(Schema record) {
    Skipper[] fields = new Skipper[record.getFields().size()];
    Skipper skipper =
        input -> {
          if (++depth > MAX_DEPTH) {
            throw new MalformedDataException("a value has more than " + MAX_DEPTH + " levels");
          }
          for (Skipper field : fields) {
            field.skipValue(input);
          }
          depth--;
        };
    records.put(record, skipper);
    Arrays.setAll(fields, index -> createSkipper(record.getFields().get(index).schema()));
    return skipper;
  }
}
