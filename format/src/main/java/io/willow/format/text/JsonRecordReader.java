package io.willow.format.text;

import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.plan.FileFormat.JsonLines;
import io.willow.plan.FileFormat.Notation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts JSON objects to the types of the scanned columns. */
final class JsonRecordReader implements RecordReader {
  private final JsonRecords parser;
  private final List<Integer> columnHashes;
  private final DataType rowType;
  private final IdentityHashMap<DataType, Map<String, Integer>> fieldIndexes =
      new IdentityHashMap<>();

  JsonRecordReader(TextInput input, JsonLines format, Schema columns) throws IOException {
    parser = new JsonRecords(input);
    columnHashes = format.columnHashes();
    rowType = DataType.struct(columns.fields());
  }

  @Override
  public boolean readRecord(@Nullable Object[] row) throws IOException {
    return parser.readRecord(() -> readFields(rowType, row, true));
  }

  private void readFields(DataType struct, @Nullable Object[] values, boolean isRow)
      throws IOException {
    Map<String, Integer> indexes =
        fieldIndexes.computeIfAbsent(struct, JsonRecordReader::indexFields);

    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = HivePartitions.toKey(parser.currentName());
      Integer index = indexes.get(key);
      parser.nextToken();
      if (index != null) {
        values[index] = readValue(struct.children().get(index));
      } else if (columnHashes.isEmpty()
          || (isRow && Collections.binarySearch(columnHashes, key.hashCode()) >= 0)) {
        parser.skipChildren();
      } else {
        throw new MalformedDataException(
            ("line %d has the key %s, which the sampled lines lack; attach the file with option"
                    + " sample=all or unknown-keys=ignore")
                .formatted(parser.getLine(), RecordReader.abbreviate(key)));
      }
    }
  }

  private static Map<String, Integer> indexFields(DataType struct) {
    Map<String, Integer> indexes = new HashMap<>();
    struct
        .children()
        .forEach(field -> indexes.put(HivePartitions.toKey(field.name()), indexes.size()));
    return indexes;
  }

  private @Nullable Object readValue(Field field) throws IOException {
    JsonToken token = parser.currentToken();
    DataType type = field.type();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    if (token == JsonToken.START_OBJECT && type.kind() == TypeKind.STRUCT) {
      @Nullable Object[] values = new Object[type.children().size()];
      readFields(type, values, false);
      return Arrays.asList(values);
    }
    if (token == JsonToken.START_ARRAY && type.kind() == TypeKind.ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      Field element = new Field(field.name(), type.elementType());
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readValue(element));
      }
      return elements;
    }
    String text = parser.readValueText();
    Object value = TextValues.tryParse(type, text, Notation.DEFAULT);
    if (value == null) {
      throw RecordReader.newValueError(parser.getLine(), field, text);
    }
    return value;
  }
}
