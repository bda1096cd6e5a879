package io.willow.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Field;
import io.willow.columnar.Int128;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.format.MalformedDataException;
import io.willow.format.Rebasing;
import io.willow.format.TypeMerger;
import io.willow.format.ValueConversions;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.file.ReadSettings.RebaseMode;
import java.util.function.LongUnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Builds the decoders of the types without children. */
record ScalarDecoders(
    Constants constants, Scratch scratch, RebaseMode rebaseMode, String timeZone) {
  /** Stores the next value at {@code target}. A view may refer to the input's window. */
  @FunctionalInterface
  private interface Reader {
    void readValue(AvroInput input, long target);
  }

  private record Scalar(DataType type, Reader reader, Constants constants) implements ValueDecoder {
    @Override
    public boolean readValue(AvroInput input, long target, ByteWriter writer) {
      reader.readValue(input, target);
      return true;
    }

    @Override
    public void writeElement(AvroInput input, ByteWriter writer) {
      reader.readValue(input, constants.getStagingAddress());
      NestedEncoding.writeElement(type, constants.getStagingAddress(), writer);
    }
  }

  /** {@code fixedLength} is negative if each value has its own length. */
  private record Bytes(int fixedLength, Constants constants, Scratch scratch)
      implements ValueDecoder {
    @Override
    public boolean readValue(AvroInput input, long target, ByteWriter writer) {
      int length = fixedLength < 0 ? input.readLength() : fixedLength;
      boolean needsNoCopy = length <= StringView.MAX_INLINE_LENGTH || input.needsCopy(length);
      long data = input.takeValue(length, scratch);
      if (needsNoCopy) {
        StringView.setFromPool(target, data, length);
      } else {
        writer.writeBytes(data, length);
        writer.finish(target);
      }
      return true;
    }

    @Override
    public void writeElement(AvroInput input, ByteWriter writer) {
      int length = fixedLength < 0 ? input.readLength() : fixedLength;
      StringView.setFromPool(
          constants.getStagingAddress(), input.takeValue(length, scratch), length);
      NestedEncoding.writeElement(DataType.BINARY, constants.getStagingAddress(), writer);
    }
  }

  ValueDecoder createStringDecoder() {
    return new Bytes(-1, constants, scratch);
  }

  /** Returns null if {@code stored} cannot be read as the type of {@code column}. */
  @Nullable ValueDecoder createDecoder(Schema stored, @Nullable Schema expected, Field column) {
    DataType type = column.type();
    DataType fileType = AvroSchemas.convertSchema(stored);
    if (type.physicalType() == PhysicalType.VIEW) {
      if (!TypeMerger.canReadAs(fileType, type)) {
        return null;
      }
      return switch (stored.getType()) {
        case ENUM -> createEnumDecoder(stored, expected);
        case FIXED -> new Bytes(stored.getFixedSize(), constants, scratch);
        default -> createStringDecoder();
      };
    }
    Reader reader =
        switch (stored.getType()) {
          case INT, LONG -> createIntegerReader(stored, expected, fileType, column);
          default ->
              TypeMerger.canReadAs(fileType, type)
                  ? widenValues(createReader(stored, fileType), fileType, type)
                  : null;
        };
    return reader == null ? null : new Scalar(type, reader, constants);
  }

  /** Each symbol is a constant string. One that the table's schema lacks becomes its default. */
  private ValueDecoder createEnumDecoder(Schema stored, @Nullable Schema expected) {
    String defaultSymbol =
        expected != null && expected.getType() == Schema.Type.ENUM
            ? expected.getEnumDefault()
            : null;
    return new ValueDecoder.Union(
        stored.getEnumSymbols().stream()
            .map(
                symbol ->
                    defaultSymbol == null || requireNonNull(expected).hasEnumSymbol(symbol)
                        ? symbol
                        : defaultSymbol)
            .map(symbol -> symbol.getBytes(UTF_8))
            .map(
                bytes ->
                    new ValueDecoder.Default(
                        new Bytes(bytes.length, constants, scratch), constants.addBytes(bytes)))
            .toArray(ValueDecoder[]::new));
  }

  private Reader widenValues(Reader reader, DataType fileType, DataType type) {
    if (!(ValueConversions.selectWideningStep(fileType, type)
        instanceof ValueConversions.ValueStep step)) {
      return reader;
    }
    // The staging address may be the target; each step reads its source first.
    return (input, target) -> {
      reader.readValue(input, constants.getStagingAddress());
      step.convertValue(constants.getStagingAddress(), target);
    };
  }

  private Reader createReader(Schema stored, DataType fileType) {
    return switch (stored.getType()) {
      case BOOLEAN ->
          (input, target) ->
              NativeMemory.putByte(
                  target, (byte) (NativeMemory.getByte(input.take(1)) == 0 ? 0 : 1));
      case INT -> (input, target) -> NativeMemory.putInt(target, input.readInt());
      case LONG -> (input, target) -> NativeMemory.putLong(target, input.readLong());
      case FLOAT ->
          (input, target) ->
              NativeMemory.putInt(target, NativeMemory.getInt(input.take(Float.BYTES)));
      case DOUBLE ->
          (input, target) ->
              NativeMemory.putLong(target, NativeMemory.getLong(input.take(Double.BYTES)));
      default ->
          createDecimalReader(
              stored.getType() == Schema.Type.FIXED ? stored.getFixedSize() : -1, fileType);
    };
  }

  private Reader createDecimalReader(int fixedLength, DataType type) {
    Int128 value = new Int128();
    return (input, target) -> {
      int length = fixedLength < 0 ? input.readLength() : fixedLength;
      long data = input.take(Math.min(length, AvroInput.WINDOW_BYTES));
      long staging = constants.getStagingAddress();
      ValueConversions.convertBigEndian(
          data, Math.min(length, AvroInput.WINDOW_BYTES), staging, PhysicalType.INT128.byteWidth());
      value.load(staging);
      boolean fits = length <= AvroInput.WINDOW_BYTES;
      for (int index = 0; fits && index < length - PhysicalType.INT128.byteWidth(); index++) {
        fits = NativeMemory.getByte(data + index) == value.high() >> 63;
      }
      if (!fits || !Decimals.tryStore(type, target, value)) {
        throw new MalformedDataException("a value exceeds its type " + type);
      }
    };
  }

  /**
   * As in Spark and Hive, the table decides whether a plain number is a date or a timestamp, and
   * Avro's promotions apply. Avro has no integers below 32 bits.
   */
  private @Nullable Reader createIntegerReader(
      Schema stored, @Nullable Schema expected, DataType fileType, Field column) {
    DataType type = column.type();
    boolean isInt = stored.getType() == Schema.Type.INT;
    DataType plainType = isInt ? DataType.INTEGER : DataType.BIGINT;
    boolean isPlain = fileType.equals(plainType) && stored.getLogicalType() == null;
    LongUnaryOperator rebase =
        requireNonNullElse(
            Rebasing.createRebase(
                column,
                fileType.equals(DataType.TIMESTAMP_NTZ) ? RebaseMode.CORRECTED : rebaseMode,
                timeZone,
                "spark.sql.avro.datetimeRebaseModeInRead"),
            LongUnaryOperator.identity());
    if (type.isTimestamp() && !isInt && (isPlain || fileType.isTimestamp())) {
      return AvroSchemas.getLogicalName(isPlain && expected != null ? expected : stored)
              .endsWith("-micros")
          ? (input, target) -> NativeMemory.putLong(target, rebase.applyAsLong(input.readLong()))
          : (input, target) ->
              NativeMemory.putLong(
                  target, rebase.applyAsLong(ValueConversions.convertMillis(input.readLong())));
    }
    if (type.equals(DataType.DATE) && isInt && (isPlain || fileType.equals(type))) {
      return (input, target) ->
          NativeMemory.putInt(target, (int) rebase.applyAsLong(input.readInt()));
    }
    if (type.equals(DataType.FLOAT) && isPlain) {
      return (input, target) -> NativeMemory.putFloat(target, (float) input.readLong());
    }
    if (isInt && isPlain && (type.equals(DataType.TINYINT) || type.equals(DataType.SMALLINT))) {
      return (input, target) -> NativeMemory.putInt(target, checkRange(input.readInt(), column));
    }
    DataType storedType = type.isInteger() && fileType.isDatetime() ? plainType : fileType;
    return TypeMerger.canReadAs(storedType, type)
        ? widenValues(createReader(stored, storedType), storedType, type)
        : null;
  }

  private static int checkRange(int value, Field column) {
    if (value != (column.type().equals(DataType.TINYINT) ? (byte) value : (short) value)) {
      throw new MalformedDataException(
          "the value %d exceeds the type of column %s".formatted(value, column));
    }
    return value;
  }
}
