package io.willow.format.avro;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.NestedEncoding;
import java.util.function.Supplier;

/** Decodes the values of one Avro type to one SQL type. */
interface ValueDecoder {
  /**
   * Stores the next value at {@code target} in the layout of a vector, or returns false for NULL.
   * {@code writer} takes the bytes of a view.
   */
  boolean readValue(AvroInput input, long target, ByteWriter writer);

  /** Appends the next value as an element of {@link NestedEncoding}. */
  void writeElement(AvroInput input, ByteWriter writer);

  /** The decoder of a struct, array or map, which is never NULL. */
  @FunctionalInterface
  interface Nested extends ValueDecoder {
    void writeContent(AvroInput input, ByteWriter writer);

    @Override
    default boolean readValue(AvroInput input, long target, ByteWriter writer) {
      writeContent(input, writer);
      writer.finish(target);
      return true;
    }

    @Override
    default void writeElement(AvroInput input, ByteWriter writer) {
      writer.writeByte(NestedEncoding.PRESENT);
      writeContent(input, writer);
      writer.writeByte(NestedEncoding.END);
    }
  }

  /** The type {@code null}, and a field that a file lacks. */
  record Null() implements ValueDecoder {
    @Override
    public boolean readValue(AvroInput input, long target, ByteWriter writer) {
      return false;
    }

    @Override
    public void writeElement(AvroInput input, ByteWriter writer) {
      writer.writeByte(NestedEncoding.NULL);
    }
  }

  record Union(ValueDecoder[] branches) implements ValueDecoder {
    @Override
    public boolean readValue(AvroInput input, long target, ByteWriter writer) {
      return branches[input.readIndex(branches.length)].readValue(input, target, writer);
    }

    @Override
    public void writeElement(AvroInput input, ByteWriter writer) {
      branches[input.readIndex(branches.length)].writeElement(input, writer);
    }
  }

  /** The default of a field that a file lacks. {@code constant} opens its encoding. */
  record Default(ValueDecoder decoder, Supplier<AvroInput> constant) implements ValueDecoder {
    @Override
    public boolean readValue(AvroInput input, long target, ByteWriter writer) {
      return decoder.readValue(constant.get(), target, writer);
    }

    @Override
    public void writeElement(AvroInput input, ByteWriter writer) {
      decoder.writeElement(constant.get(), writer);
    }
  }
}
