package io.willow.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.memory.NativeMemory;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values as JSON, from off-heap memory to off-heap memory. Dates, timestamps and non-finite
 * numbers are strings, BINARY is Base64, and structs and maps are objects.
 *
 * @param timestampPattern the format of timestamps, or null for that of a cast to VARCHAR
 * @param datePattern likewise for dates
 */
record JsonWriter(
    boolean omitsNullFields,
    @Nullable DatePattern timestampPattern,
    @Nullable DatePattern datePattern) {
  private static final JsonWriter RESULT_WRITER = new JsonWriter(false, null, null);

  /** A multiple of 3, so that chunks encode without padding. */
  private static final int BASE64_CHUNK_BYTES = 3 << 10;

  /** Sets the result to a JSON array of the arguments. */
  static void writeRow(Invocation call) {
    ByteWriter writer = call.getWriter();
    writer.writeByte('[');
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (index > 0) {
        writer.writeByte(',');
      }
      if (call.isNull(index)) {
        writer.writeUtf8("null");
      } else {
        RESULT_WRITER.write(
            call.getType(index), call.getAddress(index), writer, call.getBuffer().next());
      }
    }
    writer.writeByte(']');
    call.setWritten();
  }

  void write(DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    if (type.isNested()) {
      writeNested(type, address, writer, buffer);
      return;
    }
    boolean isLiteral =
        type.isFloatingPoint()
            ? Double.isFinite(Numbers.readFloatingPoint(type, address))
            : type.isNumeric() || type.kind() == TypeKind.BOOLEAN;
    if (isLiteral) {
      ValueText.write(type, address, writer, buffer);
    } else {
      writeString(type, address, writer, buffer);
    }
  }

  private void writeString(DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    writer.writeByte('"');
    if (type.kind() == TypeKind.VARCHAR) {
      writeEscaped(StringView.dataAddress(address), StringView.length(address), writer);
    } else if (type.kind() == TypeKind.BINARY) {
      writeBase64(StringView.dataAddress(address), StringView.length(address), writer);
    } else if (type.isTimestamp() && timestampPattern != null) {
      writer.writeUtf8(timestampPattern.format(NativeMemory.getLong(address)));
    } else if (type.kind() == TypeKind.DATE && datePattern != null) {
      writer.writeUtf8(
          datePattern.format(
              Math.multiplyExact(Dates.MICROS_PER_DAY, NativeMemory.getInt(address))));
    } else {
      ByteWriter text = buffer.getWriter();
      ValueText.write(type, address, text, buffer.next());
      writeEscaped(text.address(), text.length(), writer);
      text.truncate(0);
    }
    writer.writeByte('"');
  }

  private void writeNested(DataType type, long view, ByteWriter writer, ValueBuffer buffer) {
    writer.writeByte(type.kind() == TypeKind.ARRAY ? '[' : '{');
    int emptyLength = writer.length();
    boolean isStruct = type.kind() == TypeKind.STRUCT;
    for (ElementCursor cursor = new ElementCursor(type, view, buffer); cursor.advance(); ) {
      if (isStruct && omitsNullFields && cursor.isNull()) {
        continue;
      }
      if (writer.length() > emptyLength) {
        writer.writeByte(cursor.isMapValue() ? ':' : ',');
      }
      if (isStruct) {
        writeFieldName(type.children().get(cursor.index()).name(), writer);
      }
      if (cursor.isNull()) {
        writer.writeUtf8("null");
      } else if (type.kind() == TypeKind.MAP && !cursor.isMapValue()) {
        writeString(cursor.getType(), cursor.getValue(), writer, buffer.next());
      } else {
        write(cursor.getType(), cursor.getValue(), writer, buffer.next());
      }
    }
    writer.writeByte(type.kind() == TypeKind.ARRAY ? ']' : '}');
  }

  private static void writeFieldName(String name, ByteWriter writer) {
    writer.writeByte('"');
    for (byte value : name.getBytes(UTF_8)) {
      writeEscaped(value, writer);
    }
    writer.writeUtf8("\":");
  }

  private static void writeEscaped(long data, int length, ByteWriter writer) {
    for (int offset = 0; offset < length; offset++) {
      writeEscaped(NativeMemory.getByte(data + offset), writer);
    }
  }

  private static void writeEscaped(byte value, ByteWriter writer) {
    if ((value & 0xFF) >= ' ' && value != '"' && value != '\\') {
      writer.writeByte(value);
      return;
    }
    int shortForm = "\"\\\b\f\n\r\t".indexOf(value);
    writer.writeUtf8(
        shortForm >= 0
            ? "\\" + "\"\\bfnrt".charAt(shortForm)
            : "\\u00" + HexFormat.of().withUpperCase().toHexDigits(value));
  }

  private static void writeBase64(long data, int length, ByteWriter writer) {
    for (int offset = 0; offset < length; offset += BASE64_CHUNK_BYTES) {
      byte[] chunk =
          NativeMemory.toByteArray(data + offset, Math.min(BASE64_CHUNK_BYTES, length - offset));
      writer.writeBytes(Base64.getEncoder().encode(chunk));
    }
  }
}
