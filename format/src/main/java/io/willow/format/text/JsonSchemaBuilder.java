package io.willow.format.text;

import com.fasterxml.jackson.core.JsonParser.NumberType;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import io.willow.plan.FileFormat.JsonLines;
import io.willow.plan.FileFormat.Notation;
import io.willow.plan.FileFormat.TextEncoding;
import java.io.IOException;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Infers the columns of JSON objects. Values of conflicting types are kept as their JSON text. */
public final class JsonSchemaBuilder implements TextSchemaBuilder {
  /** An object with more distinct keys is used as a map, and is not turned into columns. */
  private static final int MAX_FIELDS = 2000;

  private final FileOptions options;
  private final Shape row = new Shape("");
  private boolean hasOneRecordPerLine;

  public JsonSchemaBuilder(FileOptions options) {
    this.options = options;
  }

  @Override
  public Sample sampleFile(DataFile file, InputFile input, long maxChars) throws IOException {
    TextEncoding encoding = TextInput.detectEncoding(input, file.length(), options);
    try (TextInput text = new TextInput(input, 0, file.length(), encoding)) {
      JsonRecords parser = new JsonRecords(text);
      hasOneRecordPerLine = true;
      long rowCount = 0;
      while (text.getCharCount() <= maxChars && parser.readRecord(() -> addRecord(parser))) {
        rowCount++;
      }
      return new Sample(
          new JsonLines(hasOneRecordPerLine ? encoding : encoding.withoutSplitting(), List.of()),
          text.estimateTotalRecords(rowCount));
    }
  }

  private void addRecord(JsonRecords parser) throws IOException {
    int firstLine = parser.getLine();
    row.addValue(parser);
    hasOneRecordPerLine &= parser.getLine() == firstLine && parser.getParsingContext().inRoot();
    if (row.kinds.contains(TypeKind.VARCHAR)) {
      throw new MalformedDataException(
          "the objects have more than " + MAX_FIELDS + " distinct keys");
    }
  }

  @Override
  public Schema buildSchema() {
    Map<String, DataType> declaredTypes = options.getColumnTypes();
    return new Schema(
        row.fields.entrySet().stream()
            .map(
                entry ->
                    new Field(
                        entry.getValue().name,
                        declaredTypes.getOrDefault(entry.getKey(), entry.getValue().inferType())))
            .toList());
  }

  @Override
  public List<String> listWarnings() {
    Set<String> declaredColumns = options.getColumnTypes().keySet();
    return row.fields.entrySet().stream()
        .filter(entry -> !declaredColumns.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .flatMap(column -> column.ambiguity.findWarning(column.inferType()).stream())
        .toList();
  }

  @Override
  public FileFormat completeFormat(FileFormat.Text format) {
    return options.has("unknown-keys")
        ? format
        : new JsonLines(
            format.encoding(),
            row.fields.keySet().stream().map(String::hashCode).sorted().toList());
  }

  /** The values that were seen at one path. */
  private static final class Shape {
    private final String name;
    private final ColumnAmbiguity ambiguity;
    private final Set<TypeKind> kinds = EnumSet.noneOf(TypeKind.class);

    /** The members of objects by lower-case key, or the elements of arrays under an empty key. */
    private final Map<String, Shape> fields = new LinkedHashMap<>();

    Shape(String name) {
      this.name = name;
      ambiguity = new ColumnAmbiguity(name);
    }

    void addValue(JsonRecords parser) throws IOException {
      if (ambiguity.isPossible() && parser.currentToken() != JsonToken.VALUE_NULL) {
        ambiguity.addValue(parser.getText());
      }
      if (kinds.contains(TypeKind.VARCHAR)) {
        parser.skipChildren();
        return;
      }
      switch (parser.currentToken()) {
        case START_OBJECT -> {
          kinds.add(TypeKind.STRUCT);
          while (parser.nextToken() == JsonToken.FIELD_NAME) {
            Shape field = getOrAddField(parser.currentName());
            parser.nextToken();
            field.addValue(parser);
          }
          if (fields.size() > MAX_FIELDS) {
            kinds.add(TypeKind.VARCHAR);
          }
        }
        case START_ARRAY -> {
          kinds.add(TypeKind.ARRAY);
          Shape element = getOrAddField("");
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            element.addValue(parser);
          }
        }
        case VALUE_TRUE, VALUE_FALSE -> kinds.add(TypeKind.BOOLEAN);
        case VALUE_NUMBER_FLOAT -> kinds.add(TypeKind.DOUBLE);
        case VALUE_NUMBER_INT ->
            kinds.add(
                parser.getNumberType() == NumberType.BIG_INTEGER
                    ? TypeKind.VARCHAR
                    : TypeKind.BIGINT);
        case VALUE_STRING -> kinds.add(classifyString(parser.getText()));
        default -> {}
      }
    }

    private Shape getOrAddField(String fieldName) {
      return fields.computeIfAbsent(HivePartitions.toKey(fieldName), _ -> new Shape(fieldName));
    }

    /** A date is recognized only in a spelling that has no day-first or month-first variant. */
    private static TypeKind classifyString(String text) {
      if (TextValues.tryParse(DataType.TIMESTAMP, text, Notation.DEFAULT) == null
          || text.strip().matches("\\d\\d?\\W\\d.*")) {
        return TypeKind.VARCHAR;
      }
      boolean isDate = TextValues.tryParse(DataType.DATE, text, Notation.DEFAULT) != null;
      return isDate ? TypeKind.DATE : TypeKind.TIMESTAMP;
    }

    DataType inferType() {
      if (kinds.equals(EnumSet.of(TypeKind.BIGINT, TypeKind.DOUBLE))) {
        return DataType.DOUBLE;
      }
      if (kinds.equals(EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP))) {
        return DataType.TIMESTAMP;
      }
      TypeKind kind = kinds.size() == 1 ? kinds.iterator().next() : TypeKind.VARCHAR;
      return switch (kind) {
        case ARRAY -> DataType.array(getOrAddField("").inferType());
        case STRUCT ->
            fields.isEmpty()
                ? DataType.VARCHAR
                : DataType.struct(
                    fields.values().stream().map(f -> new Field(f.name, f.inferType())).toList());
        default -> DataType.of(kind);
      };
    }
  }
}
