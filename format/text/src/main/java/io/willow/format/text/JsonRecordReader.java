package io.willow.format.text;

import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.IntervalField;
import io.willow.columnar.IntervalText;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts JSON objects to the scanned columns. An attached table matches keys regardless of case,
 * and converts a string such as {@code "12"}; Spark does neither.
 */
final class JsonRecordReader implements RecordReader {
  /** An option of a table whose schema comes from a part of its records. */
  static final String REJECTS_UNKNOWN_KEYS = "rejects-unknown-keys";

  private static final int EXACT_DOUBLE_DIGITS = 15;

  private static final Map<String, Double> NON_FINITE_VALUES =
      Map.of(
          "NaN", Double.NaN,
          "Infinity", Double.POSITIVE_INFINITY,
          "+Infinity", Double.POSITIVE_INFINITY,
          "+INF", Double.POSITIVE_INFINITY,
          "-Infinity", Double.NEGATIVE_INFINITY,
          "-INF", Double.NEGATIVE_INFINITY);

  private final JsonRecords parser;
  private final BadRecords badRecords;
  private final RecordHeap heap;
  private final DeclaredValues values;
  private final Notation notation;
  private final boolean isSparkDialect;
  private final boolean ignoresKeyCase;
  private final boolean rejectsUnknownKeys;
  private final Set<String> partitionKeys;
  private final DataType rowType;
  private final MissingValues missingValues;

  /** The columns for which the current record has a valid value or null. */
  private final BitSet presentColumns = new BitSet();

  private final IdentityHashMap<DataType, Map<String, Integer>> fieldIndexes =
      new IdentityHashMap<>();

  /** The table's column that is being read. */
  private Field column = new Field("", DataType.VARCHAR);

  JsonRecordReader(
      TextFile file, TextInput input, TextScan scan, Set<String> partitionKeys, RecordHeap heap)
      throws IOException {
    FileOptions options = scan.options();
    this.partitionKeys = partitionKeys;
    badRecords = new BadRecords(options, scan.columns());
    parser =
        new JsonRecords(input, options, JsonRecords.hasRecordPerLine(file, options), badRecords);
    this.heap = heap;
    heap.setBeforeLease(parser::loadRestOfRecord);
    values = new DeclaredValues(options, scan.zone(), scan.usesLegacyPatterns());
    notation = Notation.of(options, scan.zone());
    isSparkDialect = options.isSparkDialect();
    ignoresKeyCase = ignoresKeyCase(options);
    rejectsUnknownKeys =
        options.has(REJECTS_UNKNOWN_KEYS)
            && !options.has("unknown-keys")
            && scan.format().readsAllFields();
    rowType = DataType.struct(scan.columns().fields());
    missingValues = new MissingValues(options, scan.columns());
  }

  static boolean ignoresKeyCase(FileOptions options) {
    return options.getFlag("case.insensitive", !options.isSparkDialect());
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) throws IOException {
    presentColumns.clear();
    JsonRecords.Result result =
        parser.readRecord(() -> readFields(rowType, row, /* isRow= */ true));
    if (result == JsonRecords.Result.END) {
      return Outcome.END;
    }
    if (result == JsonRecords.Result.MALFORMED) {
      Arrays.fill(row, null);
    }
    // As in Spark, a malformed record has no defaults.
    if (!badRecords.isBad()) {
      missingValues.fillRow(row, presentColumns);
    }
    return RecordReader.toOutcome(badRecords.finishRecord(row, parser::getRecordText));
  }

  private void readFields(DataType struct, @Nullable Object[] fields, boolean isRow)
      throws IOException {
    Map<String, Integer> indexes = fieldIndexes.computeIfAbsent(struct, this::indexFields);
    Map<Integer, String> keysByIndex = new HashMap<>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = parser.currentName();
      Integer index = indexes.get(toKey(key));
      parser.nextToken();
      if (index != null) {
        if (!isSparkDialect
            && keysByIndex.put(index, key) instanceof String other
            && !other.equals(key)) {
          throw JsonSchemaBuilder.newKeyCaseError(other, key);
        }
        column = isRow ? struct.children().get(index) : column;
        Object value = readValue(struct.children().get(index));
        fields[index] = value instanceof Mismatch ? null : value;
        if (isRow && !(value instanceof Mismatch)) {
          presentColumns.set(index);
        }
        continue;
      }
      // Inference drops a key whose values are empty objects.
      boolean isEmpty =
          parser.currentToken() == JsonToken.VALUE_NULL
              || (rejectsUnknownKeys && parser.readValueText().matches("[\\[\\]{}\\s]*"));
      if (rejectsUnknownKeys && !isEmpty && !partitionKeys.contains(HivePartitions.toKey(key))) {
        throw new MalformedDataException(
            ("line %d has the key %s, which the sampled lines lack; declare the columns, or set"
                    + " option sample=all or unknown-keys=ignore")
                .formatted(parser.getLine(), RecordReader.abbreviate(key)));
      }
      parser.skipChildren();
    }
  }

  private String toKey(String name) {
    return ignoresKeyCase ? HivePartitions.toKey(name) : name;
  }

  private Map<String, Integer> indexFields(DataType struct) {
    Map<String, Integer> indexes = new HashMap<>();
    for (int index = 0; index < struct.children().size(); index++) {
      indexes.put(toKey(struct.children().get(index).name()), index);
    }
    return indexes;
  }

  /** A value that does not have its type. It makes the enclosing field NULL. */
  private enum Mismatch {
    INSTANCE
  }

  private @Nullable Object readValue(Field field) throws IOException {
    JsonToken token = parser.currentToken();
    DataType type = field.type();
    if (token == JsonToken.VALUE_NULL) {
      heap.addBytes(RecordHeap.REFERENCE_BYTES);
      return null;
    }
    heap.addValue(type);
    if (token == JsonToken.START_OBJECT && type.kind() == TypeKind.STRUCT) {
      @Nullable Object[] fields = new Object[type.children().size()];
      readFields(type, fields, /* isRow= */ false);
      return Arrays.asList(fields);
    }
    if (token == JsonToken.START_OBJECT && type.kind() == TypeKind.MAP) {
      return readMap(field);
    }
    if (token == JsonToken.START_ARRAY && type.kind() == TypeKind.ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      Field element = new Field(field.name(), type.elementType());
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readValue(element));
      }
      return elements.contains(Mismatch.INSTANCE) ? Mismatch.INSTANCE : elements;
    }
    String text = parser.readValueText();
    Object value =
        isSparkDialect
            ? convertScalar(type, token, text)
            : TextValues.tryParse(type, text, notation);
    if (!isSparkDialect
        && token == JsonToken.VALUE_NUMBER_INT
        && text.length() > EXACT_DOUBLE_DIGITS
        && value instanceof Double number
        && isRounded(text, number)
        && !badRecords.isTyped(column)) {
      throw new MalformedDataException(
          "line %d has the integer %s, which the DOUBLE column %s would round; set option types=%3$s:double to round it, or another type"
              .formatted(parser.getLine(), text, column.name()));
    }
    if (value != null || (text.isEmpty() && !isSparkDialect)) {
      return value;
    }
    badRecords.reportValue(parser.getLine(), field, text);
    return Mismatch.INSTANCE;
  }

  private Object readMap(Field field) throws IOException {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    Field valueField = new Field(field.name(), field.type().valueType());
    boolean isValid = true;
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      Object key = parseKey(field.type().keyType(), parser.currentName());
      if (key == null) {
        badRecords.reportValue(parser.getLine(), field, parser.currentName());
      }
      parser.nextToken();
      heap.addBytes(RecordHeap.OBJECT_BYTES);
      heap.addValue(field.type().keyType());
      Object value = readValue(valueField);
      isValid &= key != null && !(value instanceof Mismatch);
      // A lookup in Spark finds the first of equal keys.
      if (key != null && !map.containsKey(key)) {
        map.put(key, value);
      }
    }
    return isValid ? map : Mismatch.INSTANCE;
  }

  /**
   * Like Spark, the writer gives a key as its epoch day, months or microseconds, whatever the
   * pattern.
   */
  private @Nullable Object parseKey(DataType type, String text) {
    if (type.isNested()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Column %s has keys of type %s, which cannot be read from JSON; declare them as STRING"
              .formatted(column.name(), type));
    }
    if (values.tryParsePattern(type, text) instanceof Object key) {
      if (type.kind() == TypeKind.DATE && text.matches("[1-9]\\d{0,4}")) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Key %s of column %s is %s by its dateFormat and %s as an epoch day; declare the keys as STRING"
                .formatted(text, column.name(), key, LocalDate.ofEpochDay(Long.parseLong(text))));
      }
      return key;
    }
    if (type.isInterval()
        && text.matches("-?\\d{1,18}")
        && (type.endField() == IntervalField.SECOND
            || Long.parseLong(text) % type.endField().getLength() == 0)) {
      return values.tryParse(type, IntervalText.formatInterval(type, Long.parseLong(text)));
    }
    if (type.kind() == TypeKind.DATE && text.matches("-?\\d{1,9}")) {
      return LocalDate.ofEpochDay(Long.parseLong(text));
    }
    if (type.isTimestamp() && text.matches("-?\\d{1,18}")) {
      return LocalDate.EPOCH.atStartOfDay().plus(Long.parseLong(text), ChronoUnit.MICROS);
    }
    return values.tryParse(type, text);
  }

  private static boolean isRounded(String integer, double value) {
    BigDecimal exact = new BigDecimal(integer);
    // JavaScript prints a large double as its shortest digits, padded with zeros.
    return Double.isInfinite(value)
        || (exact.compareTo(new BigDecimal(value)) != 0
            && exact.compareTo(BigDecimal.valueOf(value)) != 0);
  }

  private @Nullable Object convertScalar(DataType type, JsonToken token, String text) {
    boolean isString = token == JsonToken.VALUE_STRING;
    if (type.kind() == TypeKind.VARCHAR) {
      return text;
    }
    if (type.isFloatingPoint() && NON_FINITE_VALUES.get(text) instanceof Double value) {
      return value;
    }
    if (type.kind() == TypeKind.BINARY) {
      try {
        return isString ? Base64.getDecoder().decode(text) : null;
      } catch (IllegalArgumentException _) {
        return null;
      }
    }
    if (type.kind() == TypeKind.TIMESTAMP && token == JsonToken.VALUE_NUMBER_INT) {
      return text.length() > 12
          ? null
          : LocalDateTime.ofEpochSecond(Long.parseLong(text), 0, ZoneOffset.UTC);
    }
    // Spark 1.5 wrote a date as its epoch day.
    if (type.kind() == TypeKind.DATE
        && isString
        && !values.hasPattern(type)
        && text.matches("[+-]?(\\d{1,3}|\\d{8,9})")) {
      return LocalDate.ofEpochDay(Long.parseLong(text));
    }
    boolean isQuotedType = type.isDatetime() || type.isInterval();
    return type.isDecimal() || isString == isQuotedType ? values.tryParse(type, text) : null;
  }
}
