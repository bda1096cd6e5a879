package io.willow.format.avro;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.format.LegacyValues;
import io.willow.format.TypeMerger;
import io.willow.format.Varints;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Encodes rows as the records of a schema. Building it checks that the columns fit the schema. */
final class RowEncoder {
  /** Appends the value at an address, which has the layout of a vector; 0 stands for NULL. */
  @FunctionalInterface
  private interface ValueEncoder {
    void writeValue(long value);
  }

  private final @Nullable LegacyValues calendar;
  private final ValueEncoder[] fields;

  /** The column of each field; -1 for one that the table lacks. */
  private final int[] fieldColumns;

  private int maxDepth;

  // Valid during writeRows. The staging memory has one value for each level.
  private ByteWriter output = new ByteWriter(new Scratch(0, 0));
  private ByteWriter unescaped = output;
  private long staging;

  /** {@code calendar} is null for the proleptic Gregorian one. */
  RowEncoder(Schema record, List<Field> columns, @Nullable LegacyValues calendar) {
    this.calendar = calendar;
    Map<String, Integer> indexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    IntStream.range(0, columns.size())
        .forEach(column -> indexes.put(columns.get(column).name(), column));
    fields = new ValueEncoder[record.getFields().size()];
    fieldColumns = new int[fields.length];
    for (Schema.Field field : record.getFields()) {
      int column = requireNonNullElse(indexes.remove(field.name()), -1);
      fieldColumns[field.pos()] = column;
      fields[field.pos()] =
          createEncoder(
              field.schema(),
              column < 0 ? new Field(field.name(), DataType.VOID) : columns.get(column),
              0);
    }
    if (!indexes.isEmpty()) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "The table's Avro schema lacks the columns " + indexes.keySet());
    }
  }

  /**
   * Appends rows from the {@code start}-th on until {@code writer} has {@code bytes}, and returns
   * their count.
   */
  int writeRows(Batch batch, int start, ByteWriter writer, int bytes, Scratch scratch) {
    output = writer;
    unescaped = new ByteWriter(scratch);
    staging = scratch.allocate((maxDepth + 1L) * StringView.BYTES);
    int index = start;
    for (; index < batch.rowCount() && writer.length() < bytes; index++) {
      int row = batch.rowAt(index);
      for (int field = 0; field < fields.length; field++) {
        Vector vector = fieldColumns[field] < 0 ? null : batch.column(fieldColumns[field]);
        fields[field].writeValue(
            vector == null || vector.isNull(row) ? 0 : vector.valueAddress(row));
      }
    }
    return index - start;
  }

  private void writeLong(long value) {
    long start = output.reserve(Varints.MAX_BYTES);
    output.truncate((int) (Varints.encode(Varints.encodeZigzag(value), start) - output.address()));
  }

  private ValueEncoder createEncoder(Schema schema, Field column, int depth) {
    maxDepth = Math.max(maxDepth, depth);
    List<Schema> members = AvroSchemas.listMembers(schema);
    boolean isVoid = column.type().equals(DataType.VOID);
    if (!isVoid && (members.isEmpty() || AvroSchemas.isComplexUnion(schema))) {
      throw newTypeError(column, schema);
    }
    Schema member =
        isVoid
            ? schema
            : requireNonNullElse(AvroSchemas.findWiderMember(schema), members.getFirst());
    ValueEncoder encoder = isVoid ? _ -> {} : createMemberEncoder(member, column, depth);
    boolean isUnion = schema.isUnion();
    boolean isNullable = schema.isNullable();
    int memberIndex = isUnion ? schema.getTypes().indexOf(member) : 0;
    int nullIndex = isUnion && isNullable ? schema.getIndexNamed("null") : 0;
    return value -> {
      if (value == 0 && !isNullable) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "The table's Avro schema allows no NULL in column " + column.name());
      }
      if (isUnion) {
        writeLong(value == 0 ? nullIndex : memberIndex);
      }
      if (value != 0) {
        encoder.writeValue(value);
      }
    };
  }

  private ValueEncoder createMemberEncoder(Schema schema, Field column, int depth) {
    DataType type = column.type();
    DataType fileType = AvroSchemas.convertSchema(schema);
    boolean fits =
        type.isNested()
            ? type.kind() == fileType.kind()
                && (type.kind() != TypeKind.MAP || type.keyType().equals(DataType.VARCHAR))
            : type.equals(fileType)
                || (type.isInteger()
                    && fileType.isInteger()
                    && TypeMerger.canReadAs(type, fileType));
    if (!fits) {
      throw newTypeError(column, schema);
    }
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal) {
      return createDecimalEncoder(
          type, schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1);
    }
    return switch (schema.getType()) {
      case BOOLEAN -> value -> output.writeByte(NativeMemory.getByte(value));
      case INT, LONG -> createIntegerEncoder(schema, type);
      case FLOAT ->
          value -> NativeMemory.putInt(output.reserve(Float.BYTES), NativeMemory.getInt(value));
      case DOUBLE ->
          value -> NativeMemory.putLong(output.reserve(Double.BYTES), NativeMemory.getLong(value));
      case STRING, BYTES -> this::writeString;
      case FIXED ->
          view -> {
            if (StringView.length(view) != schema.getFixedSize()) {
              throw newValueError(
                  column, "a value of " + StringView.length(view) + " bytes", schema);
            }
            output.writeView(view);
          };
      case ENUM ->
          view -> {
            String symbol = StringView.toString(view);
            if (!schema.hasEnumSymbol(symbol)) {
              throw newValueError(column, "the value '%.100s'".formatted(symbol), schema);
            }
            writeLong(schema.getEnumOrdinal(symbol));
          };
      case RECORD -> createStructEncoder(schema, column, depth);
      case ARRAY ->
          createItemEncoder(
              type,
              depth,
              createEncoder(
                  schema.getElementType(),
                  new Field(column.name(), type.elementType()),
                  depth + 1));
      case MAP ->
          createItemEncoder(
              type,
              depth,
              this::writeString,
              createEncoder(
                  schema.getValueType(), new Field(column.name(), type.valueType()), depth + 1));
      case NULL, UNION -> throw newTypeError(column, schema);
    };
  }

  private void writeString(long view) {
    writeLong(StringView.length(view));
    output.writeView(view);
  }

  private ValueEncoder createIntegerEncoder(Schema schema, DataType type) {
    LegacyValues legacy = calendar;
    if (type.physicalType() == PhysicalType.INT32) {
      return legacy != null && type.equals(DataType.DATE)
          ? value -> writeLong(legacy.convertDay(NativeMemory.getInt(value)))
          : value -> writeLong(NativeMemory.getInt(value));
    }
    LongUnaryOperator rebase =
        legacy != null && type.equals(DataType.TIMESTAMP)
            ? legacy::convertMicros
            : LongUnaryOperator.identity();
    return type.isTimestamp() && AvroSchemas.getLogicalName(schema).endsWith("-millis")
        ? value -> writeLong(Math.floorDiv(rebase.applyAsLong(NativeMemory.getLong(value)), 1000))
        : value -> writeLong(rebase.applyAsLong(NativeMemory.getLong(value)));
  }

  /** {@code fixedLength} is negative for the shortest form in two's complement. */
  private ValueEncoder createDecimalEncoder(DataType type, int fixedLength) {
    boolean isShort = type.physicalType() == PhysicalType.INT64;
    return value -> {
      long low = NativeMemory.getLong(value);
      long high = isShort ? low >> 63 : NativeMemory.getLong(value + Long.BYTES);
      long sign = high >> 63;
      int bits =
          high == sign
              ? Long.SIZE - Long.numberOfLeadingZeros(low ^ sign)
              : 2 * Long.SIZE - Long.numberOfLeadingZeros(high ^ sign);
      int length = fixedLength < 0 ? bits / Byte.SIZE + 1 : fixedLength;
      if (fixedLength < 0) {
        writeLong(length);
      }
      for (int index = length - 1; index >= 0; index--) {
        output.writeByte(
            (int)
                ((index < Long.BYTES ? low : index < 2 * Long.BYTES ? high : sign)
                    >> (Byte.SIZE * index)));
      }
    };
  }

  private ValueEncoder createStructEncoder(Schema record, Field column, int depth) {
    List<Field> children = column.type().children();
    if (children.size() != record.getFields().size()
        || !record.getFields().stream()
            .allMatch(field -> field.name().equalsIgnoreCase(children.get(field.pos()).name()))) {
      throw newTypeError(column, record);
    }
    ValueEncoder[] parts =
        record.getFields().stream()
            .map(field -> createEncoder(field.schema(), children.get(field.pos()), depth + 1))
            .toArray(ValueEncoder[]::new);
    return view -> writeElements(column.type(), StringView.dataAddress(view), parts, depth);
  }

  private ValueEncoder createItemEncoder(DataType type, int depth, ValueEncoder... parts) {
    return view -> {
      long start = StringView.dataAddress(view);
      long end = start + StringView.length(view);
      int elementCount = 0;
      for (long position = start; position < end; elementCount++) {
        position =
            NestedEncoding.skipElement(NestedEncoding.getElementType(type, elementCount), position);
      }
      if (elementCount > 0) {
        writeLong(elementCount / parts.length);
      }
      for (long position = start; position < end; ) {
        position = writeElements(type, position, parts, depth);
      }
      writeLong(0);
    };
  }

  /** Writes one element for each child of {@code type}, and returns the address after them. */
  private long writeElements(DataType type, long first, ValueEncoder[] parts, int depth) {
    long value = staging + (long) StringView.BYTES * depth;
    long position = first;
    for (int index = 0; index < parts.length; index++) {
      if (NestedEncoding.isNull(position)) {
        position++;
        parts[index].writeValue(0);
      } else {
        position = NestedEncoding.readElement(type.childType(index), position, value, unescaped);
        parts[index].writeValue(value);
      }
    }
    return position;
  }

  private static WillowException newTypeError(Field column, Schema schema) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "Cannot write column %s as the Avro type %.200s".formatted(column, schema));
  }

  private static WillowException newValueError(Field column, String value, Schema schema) {
    return new WillowException(
        ErrorCode.INVALID_ARGUMENT,
        "Column %s has %s, which the Avro type %.200s does not allow"
            .formatted(column.name(), value, schema));
  }
}
