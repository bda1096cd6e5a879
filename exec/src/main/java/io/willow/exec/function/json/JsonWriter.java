package io.willow.exec.function.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.exec.function.datetime.DatePattern;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.ElementCursor;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.Utf8;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.exec.function.runtime.ValueText;
import io.willow.memory.NativeMemory;
import io.willow.plan.function.TypeCoercion;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values as JSON, from off-heap memory to off-heap memory. Dates, timestamps and non-finite
 * numbers are strings, BINARY is Base64, and structs and maps are objects.
 *
 * @param patterns those of {@code to_json}, or null for a result row, whose values have the text of
 *     a cast
 */
public record JsonWriter(
    ValueText valueText, boolean omitsNullFields, @Nullable JsonPatterns patterns) {

  /** A multiple of 3, so that chunks encode without padding. */
  private static final int BASE64_CHUNK_BYTES = 3 << 10;

  private static final int MAX_CHARACTER_BYTES = 4;

  public static JsonWriter createForResults(BoundCall bound) {
    return new JsonWriter(new ValueText(bound.createZone(), true), false, null);
  }

  /** Sets the result to a JSON array of the arguments. */
  public void writeRow(Invocation call) {
    ByteWriter writer = call.getWriter();
    writer.writeByte('[');
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (index > 0) {
        writer.writeByte(',');
      }
      if (call.isNull(index)) {
        writer.writeUtf8("null");
      } else {
        write(call.getType(index), call.getAddress(index), writer, call.getBuffer().next());
      }
    }
    writer.writeByte(']');
    call.setWritten();
  }

  void write(DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    if (type.isNested() && !type.equals(TypeCoercion.CALENDAR_INTERVAL)) {
      writeNested(type, address, writer, buffer, "");
      return;
    }
    boolean isLiteral =
        type.isFloatingPoint()
            ? Double.isFinite(Numbers.readFloatingPoint(type, address))
            : type.isNumeric() || type.kind() == TypeKind.BOOLEAN;
    if (isLiteral) {
      valueText.write(type, address, writer, buffer);
    } else {
      writeString(type, address, writer, buffer);
    }
  }

  private void writeString(DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    writer.writeByte('"');
    if (type.kind() == TypeKind.VARCHAR) {
      long data = StringView.dataAddress(address);
      int length = StringView.length(address);
      if (Utf8.isValid(data, length)) {
        writeEscaped(data, length, writer);
      } else {
        writeMalformed(data, length, writer);
      }
    } else if (type.kind() == TypeKind.BINARY) {
      writeBase64(StringView.dataAddress(address), StringView.length(address), writer);
    } else {
      ByteWriter text = buffer.getWriter();
      if (patterns != null && patterns.findPattern(type) instanceof DatePattern pattern) {
        text.writeUtf8(
            pattern.format(
                type.isTimestamp()
                    ? NativeMemory.getLong(address)
                    : Math.multiplyExact(Dates.MICROS_PER_DAY, NativeMemory.getInt(address))));
      } else {
        valueText.write(type, address, text, buffer.next());
      }
      writeEscaped(text.address(), text.length(), writer);
      text.truncate(0);
    }
    writer.writeByte('"');
  }

  /** {@code explicitNulls} has the digit 1 at the index of each field whose NULL is not omitted. */
  void writeNested(
      DataType type, long view, ByteWriter writer, ValueBuffer buffer, String explicitNulls) {
    writer.writeByte(type.kind() == TypeKind.ARRAY ? '[' : '{');
    int emptyLength = writer.length();
    boolean isStruct = type.kind() == TypeKind.STRUCT;
    for (ElementCursor cursor = new ElementCursor(type, view, buffer); cursor.advance(); ) {
      if (isStruct
          && omitsNullFields
          && cursor.isNull()
          && !explicitNulls.startsWith("1", cursor.index())) {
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
        writeKey(cursor.getType(), cursor.getValue(), writer, buffer.next());
      } else {
        write(cursor.getType(), cursor.getValue(), writer, buffer.next());
      }
    }
    writer.writeByte(type.kind() == TypeKind.ARRAY ? ']' : '}');
  }

  private void writeKey(DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    if (patterns == null || type.kind() == TypeKind.VARCHAR) {
      writeString(type, address, writer, buffer);
      return;
    }
    writer.writeByte('"');
    writeInternalValue(type, address, writer, buffer);
    writer.writeByte('"');
  }

  /** In a key of {@code to_json}, a date is its epoch day and a struct is a list. */
  private void writeInternalValue(
      DataType type, long address, ByteWriter writer, ValueBuffer buffer) {
    if (type.isNested()) {
      writer.writeByte('[');
      for (ElementCursor cursor = new ElementCursor(type, address, buffer); cursor.advance(); ) {
        writer.writeUtf8((cursor.index() > 0 ? "," : "") + (cursor.isNull() ? "null" : ""));
        if (!cursor.isNull()) {
          writeInternalValue(cursor.getType(), cursor.getValue(), writer, buffer.next());
        }
      }
      writer.writeByte(']');
    } else if (type.isDatetime() || type.isInterval()) {
      ValueText.writeInteger(Numbers.readInteger(type.physicalType(), address), 1, writer);
    } else if (type.physicalType() == PhysicalType.VIEW) {
      writeEscaped(StringView.dataAddress(address), StringView.length(address), writer);
    } else {
      valueText.write(type, address, writer, buffer);
    }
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

  /** Writes U+FFFD for malformed bytes, as Spark does. Its parser would reject the whole record. */
  private static void writeMalformed(long data, int length, ByteWriter writer) {
    for (int start = 0, end = 1; start < length; start = end++) {
      if (NativeMemory.getByte(data + start) >= 0) {
        writeEscaped(NativeMemory.getByte(data + start), writer);
        continue;
      }
      while (end < length && end - start < MAX_CHARACTER_BYTES && Utf8.isContinuation(data + end)) {
        end++;
      }
      writer.writeUtf8(new String(NativeMemory.toByteArray(data + start, end - start), UTF_8));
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
