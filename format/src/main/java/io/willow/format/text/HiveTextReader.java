package io.willow.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkValues;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code ROW FORMAT DELIMITED} as Hive's LazySimpleSerDe does. There are no quotes, and a
 * missing or invalid value is NULL.
 */
final class HiveTextReader implements RecordReader {
  /** Hive's default separators of nested values are the control characters from 1 to 8. */
  private static final int SEPARATOR_COUNT = 8;

  private final LineReader lines;
  private final TextScan scan;
  private final int[] fieldIndexes;
  private final char[] separators = new char[SEPARATOR_COUNT];
  private final int escape;
  private final String nullText;

  HiveTextReader(TextInput input, TextScan scan, boolean isFileStart) {
    this.scan = scan;
    lines = new LineReader(input);
    fieldIndexes = scan.getFieldIndexes();
    FileOptions options = scan.options();
    List<String> names = List.of("field.delim", "collection.delim", "mapkey.delim");
    for (int level = 0; level < SEPARATOR_COUNT; level++) {
      separators[level] =
          (level < names.size() ? options.get(names.get(level)) : Optional.<String>empty())
              .map(HiveTextReader::parseSeparator)
              .orElse((char) (level + 1));
    }
    escape = options.get("escape.delim").map(text -> (int) parseSeparator(text)).orElse(-1);
    nullText = options.get("serialization.null.format").orElse("\\N");
    int headerLines = Integer.parseInt(options.get("skip.header.line.count").orElse("0"));
    for (int count = 0; isFileStart && count < headerLines; count++) {
      var _ = lines.readLine();
    }
  }

  /** Hive takes a number as a byte value, and otherwise the first character. */
  private static char parseSeparator(String text) {
    return text.matches("\\d{1,3}") ? (char) Integer.parseInt(text) : text.charAt(0);
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) {
    String line = lines.readLine();
    if (line == null) {
      return Outcome.END;
    }
    List<String> fields = splitText(line, 0, Integer.MAX_VALUE);
    for (int column = 0; column < fieldIndexes.length; column++) {
      row[column] =
          parseField(scan.columns().field(column).type(), fields, fieldIndexes[column], 1);
    }
    return Outcome.ROW;
  }

  private List<String> splitText(String text, int level, int maxCount) {
    if (level >= SEPARATOR_COUNT) {
      throw new MalformedDataException(
          "a delimited value has more than " + SEPARATOR_COUNT + " levels");
    }
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < text.length() && parts.size() + 1 < maxCount; index++) {
      if (text.charAt(index) == escape) {
        index++;
      } else if (text.charAt(index) == separators[level]) {
        parts.add(text.substring(start, index));
        start = index + 1;
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private @Nullable Object parseField(DataType type, List<String> fields, int index, int level) {
    if (index < 0 || index >= fields.size() || fields.get(index).equals(nullText)) {
      return null;
    }
    String text = fields.get(index);
    if (!type.isNested()) {
      return parseScalar(type, escape < 0 ? text : removeEscapes(text));
    }
    List<String> parts =
        text.isEmpty() && type.kind() != TypeKind.STRUCT
            ? List.of()
            : splitText(text, level, Integer.MAX_VALUE);
    if (type.kind() == TypeKind.MAP) {
      return parseMap(type, parts, level + 1);
    }
    boolean isArray = type.kind() == TypeKind.ARRAY;
    List<@Nullable Object> elements = new ArrayList<>();
    for (int part = 0; part < (isArray ? parts.size() : type.children().size()); part++) {
      elements.add(parseField(type.childType(isArray ? 0 : part), parts, part, level + 1));
    }
    return elements;
  }

  private Map<Object, @Nullable Object> parseMap(DataType type, List<String> entries, int level) {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    for (String entry : entries) {
      List<String> pair = splitText(entry, level, 2);
      Object key = parseField(type.keyType(), pair, 0, level + 1);
      if (key != null && !map.containsKey(key)) {
        map.put(key, parseField(type.valueType(), pair, 1, level + 1));
      }
    }
    return map;
  }

  private @Nullable Object parseScalar(DataType type, String text) {
    if (type.kind() == TypeKind.BINARY) {
      try {
        return Base64.getDecoder().decode(text);
      } catch (IllegalArgumentException _) {
        return text.getBytes(UTF_8);
      }
    }
    // Hive truncates the fraction of an integer.
    String value =
        type.isInteger() && text.contains(".") ? text.replaceFirst("\\.\\d*$", "") : text;
    return SparkValues.tryParse(type, type.isDecimal() ? value.strip() : value, scan.zone());
  }

  private String removeEscapes(String text) {
    StringBuilder plain = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      boolean isEscaped = text.charAt(index) == escape && index + 1 < text.length();
      char character = text.charAt(isEscaped ? ++index : index);
      plain.append(
          isEscaped && character == 'n' ? '\n' : isEscaped && character == 'r' ? '\r' : character);
    }
    return plain.toString();
  }
}
