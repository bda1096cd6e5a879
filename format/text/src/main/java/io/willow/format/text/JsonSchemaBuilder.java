package io.willow.format.text;

import com.fasterxml.jackson.core.JsonParser.NumberType;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.InferredSchema;
import io.willow.format.MalformedDataException;
import io.willow.format.TypeMerger;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers the columns of JSON objects as Spark does: in name order, with every string as VARCHAR.
 * Values of conflicting types are kept as their JSON text.
 */
final class JsonSchemaBuilder implements TextSchemaBuilder {
  /** An object with more distinct keys is used as a map, and is not turned into columns. */
  private static final int MAX_FIELDS = 2000;

  /** The precision of the decimal that Spark widens BIGINT to. */
  private static final int BIGINT_DIGITS = 20;

  /** The approximate heap of a {@link Shape} without its name. */
  private static final int SHAPE_BYTES = 320;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** Each reduction visits all shapes. */
  private static final int MAX_REDUCTION_COUNT = 64;

  /** No longer value has a second plausible type. */
  private static final int MAX_EXAMPLE_CHARS = 64;

  private final FileOptions options;
  private final Shape row = new Shape("", null);
  private boolean hasMalformedLine;
  private boolean hasMultiLineFile;

  JsonSchemaBuilder(FileOptions options) {
    this.options = options;
  }

  @Override
  public Sample sampleFile(DataFile file, TextFile content, long maxChars) throws IOException {
    boolean hasRecordPerLine = JsonRecords.hasRecordPerLine(content, options);
    hasMultiLineFile |= !hasRecordPerLine;
    try (TextInput text = content.openText()) {
      JsonRecords parser =
          new JsonRecords(text, options, hasRecordPerLine, new BadRecords(options, Schema.of()));
      long rowCount = 0;
      for (; text.getCharCount() <= maxChars; rowCount++) {
        JsonRecords.Result result = parser.readRecord(() -> addRecord(parser));
        if (result == JsonRecords.Result.END) {
          return new Sample(rowCount, true);
        }
        hasMalformedLine |= result == JsonRecords.Result.MALFORMED;
      }
      return new Sample(text.estimateTotalRecords(rowCount), false);
    }
  }

  /** A line that turns out to be malformed must leave no trace, so each has a shape of its own. */
  private void addRecord(JsonRecords parser) throws IOException {
    Shape record = new Shape("", null);
    record.addValue(parser);
    row.merge(record);
    if (row.kinds.contains(TypeKind.VARCHAR)) {
      throw new MalformedDataException(
          "the objects have more than " + MAX_FIELDS + " distinct keys");
    }
  }

  @Override
  public Schema buildSchema() {
    if (BadRecords.getMode(options) == BadRecords.Mode.PERMISSIVE
        && (hasMalformedLine || !options.isSparkDialect())) {
      row.getOrAddField(BadRecords.getTextColumnName(options)).kinds.add(TypeKind.VARCHAR);
    }
    Map<String, DataType> declaredTypes = options.getColumnTypes();
    return new Schema(
        row.inferFields().stream()
            .map(
                field ->
                    new Field(
                        field.name(),
                        declaredTypes.getOrDefault(
                            HivePartitions.toKey(field.name()), field.type())))
            .toList());
  }

  @Override
  public List<String> listWarnings() {
    Set<String> declaredColumns = options.getColumnTypes().keySet();
    return row.fields.entrySet().stream()
        .filter(entry -> !declaredColumns.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .flatMap(column -> column.findWarning().stream())
        .toList();
  }

  @Override
  public Map<String, String> getDetectedOptions() {
    return hasMultiLineFile ? Map.of("split", "false") : Map.of();
  }

  /** The values that were seen at one path. */
  private final class Shape {
    private static final int MAX_EXAMPLES = 200;

    private final String name;
    private final Set<TypeKind> kinds = EnumSet.noneOf(TypeKind.class);
    private final List<String> examples = new ArrayList<>(1);
    private int maxDigitCount;

    /** The members of objects by lower-case key, or the elements of arrays under an empty key. */
    private final Map<String, Shape> fields = new LinkedHashMap<>();

    private final Shape root;
    private final boolean isColumn;

    /** In a root, the heap of all shapes beneath it. */
    private long heapBytes;

    private int reductionCount;

    /** The values of the members are unknown, so the only possible type is JSON text. */
    private boolean hasOnlyKeys;

    Shape(String name, @Nullable Shape parent) {
      this.name = name;
      root = parent == null ? this : parent.root;
      isColumn = root.equals(parent);
      root.heapBytes += SHAPE_BYTES + (long) name.length();
    }

    /**
     * Makes the objects with the most keys, which may yet become JSON text, keep only those keys.
     */
    private void reduceHeap() {
      while (heapBytes > MAX_HEAP_BYTES) {
        if (++reductionCount > MAX_REDUCTION_COUNT) {
          throw newSizeError();
        }
        Shape widest =
            streamDescendants()
                .filter(
                    shape ->
                        shape.fields.values().stream().anyMatch(field -> !field.fields.isEmpty()))
                .max(Comparator.comparingInt(shape -> shape.fields.size()))
                .orElseThrow(JsonSchemaBuilder::newSizeError);
        widest.hasOnlyKeys = true;
        widest.fields.values().forEach(Shape::removeFields);
      }
    }

    private Stream<Shape> streamDescendants() {
      return fields.values().stream()
          .flatMap(field -> Stream.concat(Stream.of(field), field.streamDescendants()));
    }

    void addValue(JsonRecords parser) throws IOException {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.START_OBJECT) {
        kinds.add(TypeKind.STRUCT);
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
          String key = parser.currentName();
          parser.nextToken();
          if (fields.size() > MAX_FIELDS) {
            parser.skipChildren();
          } else if (hasOnlyKeys) {
            var _ = getOrAddField(key);
            parser.skipChildren();
          } else {
            getOrAddField(key).addValue(parser);
          }
        }
      } else if (token == JsonToken.START_ARRAY) {
        kinds.add(TypeKind.ARRAY);
        Shape element = getOrAddField("");
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          element.addValue(parser);
        }
      } else if (token != JsonToken.VALUE_NULL && parser.getTextLength() > 0) {
        kinds.add(classifyScalar(parser));
        if (isColumn && examples.isEmpty()) {
          examples.add(
              parser
                  .getText()
                  .substring(0, Math.min(parser.getTextLength(), MAX_EXAMPLE_CHARS + 1)));
        }
      }
    }

    private TypeKind classifyScalar(JsonRecords parser) throws IOException {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.VALUE_STRING || options.getFlag("primitivesasstring", false)) {
        return TypeKind.VARCHAR;
      }
      if (token != JsonToken.VALUE_NUMBER_INT) {
        return token.isBoolean() ? TypeKind.BOOLEAN : TypeKind.DOUBLE;
      }
      if (parser.getNumberType() != NumberType.BIG_INTEGER) {
        return TypeKind.BIGINT;
      }
      maxDigitCount = Math.max(maxDigitCount, parser.getDecimalValue().precision());
      return maxDigitCount > DataType.MAX_DECIMAL_PRECISION ? TypeKind.DOUBLE : TypeKind.DECIMAL;
    }

    void merge(Shape other) {
      kinds.addAll(other.kinds);
      maxDigitCount = Math.max(maxDigitCount, other.maxDigitCount);
      if (examples.size() < MAX_EXAMPLES) {
        other.examples.stream()
            .filter(text -> text.length() < MAX_EXAMPLE_CHARS || examples.isEmpty())
            .forEach(examples::add);
      }
      if (!kinds.contains(TypeKind.VARCHAR)) {
        hasOnlyKeys |= other.hasOnlyKeys;
        for (Shape field : other.fields.values()) {
          Shape merged = getOrAddField(field.name);
          if (!hasOnlyKeys) {
            merged.merge(field);
          }
        }
      }
      if (fields.size() > MAX_FIELDS) {
        kinds.add(TypeKind.VARCHAR);
        removeFields();
      }
    }

    private void removeFields() {
      for (Shape field : fields.values()) {
        field.removeFields();
        root.heapBytes -= SHAPE_BYTES + (long) field.name.length();
      }
      fields.clear();
    }

    private Shape getOrAddField(String fieldName) {
      Shape field =
          fields.computeIfAbsent(HivePartitions.toKey(fieldName), _ -> new Shape(fieldName, this));
      root.reduceHeap();
      // A scan that matches keys with their case would find only one of the spellings.
      if (!field.name.equals(fieldName) && !JsonRecordReader.ignoresKeyCase(options)) {
        throw newKeyCaseError(field.name, fieldName);
      }
      return field;
    }

    Optional<String> findWarning() {
      ColumnAmbiguity ambiguity = new ColumnAmbiguity(name);
      examples.forEach(ambiguity::addValue);
      return Optional.ofNullable(inferType())
          .filter(_ -> !kinds.contains(TypeKind.STRUCT) && !kinds.contains(TypeKind.ARRAY))
          .flatMap(ambiguity::findWarning);
    }

    List<Field> inferFields() {
      List<Field> inferred = new ArrayList<>();
      for (Shape field : fields.values()) {
        if (field.inferType() instanceof DataType type) {
          inferred.add(new Field(field.name, type));
        }
      }
      inferred.sort(Comparator.comparing(Field::name));
      return inferred;
    }

    /** Returns null for objects without fields, which Spark leaves out. */
    @Nullable DataType inferType() {
      if (kinds.isEmpty()) {
        return options.getUnknownType(TypeMerger.UNKNOWN);
      }
      if (EnumSet.of(TypeKind.BIGINT, TypeKind.DECIMAL, TypeKind.DOUBLE).containsAll(kinds)) {
        if (kinds.contains(TypeKind.DOUBLE) || !kinds.contains(TypeKind.DECIMAL)) {
          return kinds.contains(TypeKind.DOUBLE) ? DataType.DOUBLE : DataType.BIGINT;
        }
        return DataType.decimal(Math.max(maxDigitCount, kinds.size() > 1 ? BIGINT_DIGITS : 0), 0);
      }
      TypeKind kind = kinds.size() == 1 ? kinds.iterator().next() : TypeKind.VARCHAR;
      if (hasOnlyKeys && kind != TypeKind.VARCHAR) {
        throw newSizeError();
      }
      return switch (kind) {
        case ARRAY ->
            getOrAddField("").inferType() instanceof DataType element
                ? DataType.array(element)
                : null;
        case STRUCT -> {
          List<Field> members = inferFields();
          yield members.isEmpty() ? null : DataType.struct(members);
        }
        default -> DataType.of(kind);
      };
    }
  }

  private static WillowException newSizeError() {
    return InferredSchema.newSizeError("the nested JSON keys", MAX_HEAP_BYTES);
  }

  static MalformedDataException newKeyCaseError(String first, String second) {
    return new MalformedDataException(
        "the keys %s and %s differ only in case; declare one of them with CREATE TABLE ... USING json, or read the file as text"
            .formatted(RecordReader.abbreviate(first), RecordReader.abbreviate(second)));
  }
}
