package io.willow.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code ROW FORMAT DELIMITED} as Hive's LazySimpleSerDe does. There are no quotes, and a
 * missing or invalid value is NULL.
 */
final class HiveTextReader implements RecordReader {
  private static final Pattern TIMESTAMP_TEXT =
      Pattern.compile("\\s*\\d{4}-\\d\\d?-\\d\\d? \\d+:\\d+:\\d+(\\.\\d{1,9})?\\s*");

  private final LineReader lines;
  private final TextScan scan;
  private final int[] fieldIndexes;
  private final HiveDialect dialect;
  private final boolean hasCharacterPerByte;
  private final RecordHeap heap;

  HiveTextReader(TextInput input, TextScan scan, boolean isFileStart, RecordHeap heap) {
    this.heap = heap;
    this.scan = scan;
    lines = new LineReader(input);
    fieldIndexes = scan.getFieldIndexes();
    FileOptions options = scan.options();
    // A byte order mark selects another charset.
    hasCharacterPerByte = HiveDialect.keepsBytes(options) && input.getCharset().equals(ISO_8859_1);
    HiveDialect declared = HiveDialect.ofOptions(options);
    dialect = hasCharacterPerByte ? declared.toByteDialect() : declared;
    skipHeader(lines, options, isFileStart);
  }

  static void skipHeader(LineReader lines, FileOptions options, boolean isFileStart) {
    int headerLines = Integer.parseInt(options.get("skip.header.line.count").orElse("0"));
    for (int count = 0; isFileStart && count < headerLines; count++) {
      var _ = lines.readLine();
    }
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
    if (level >= dialect.separators().length()) {
      throw new MalformedDataException(
          "a delimited value has more than " + dialect.separators().length() + " levels");
    }
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < text.length() && parts.size() + 1 < maxCount; index++) {
      if (text.charAt(index) == dialect.escape()) {
        index++;
      } else if (text.charAt(index) == dialect.separators().charAt(level)) {
        heap.addBytes(RecordHeap.OBJECT_BYTES);
        parts.add(text.substring(start, index));
        start = index + 1;
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private @Nullable Object parseField(DataType type, List<String> fields, int index, int level) {
    if (index < 0 || index >= fields.size() || fields.get(index).equals(dialect.nullText())) {
      return null;
    }
    String text = fields.get(index);
    if (!type.isNested()) {
      return parseScalar(type, dialect.escape() < 0 ? text : removeEscapes(text));
    }
    List<String> parts =
        text.isEmpty() && type.kind() != TypeKind.STRUCT
            ? List.of()
            : splitText(text, level, Integer.MAX_VALUE);
    if (type.kind() == TypeKind.MAP) {
      return parseMap(type, parts, level + 1);
    }
    boolean isArray = type.kind() == TypeKind.ARRAY;
    heap.addBytes(
        RecordHeap.OBJECT_BYTES
            + (isArray
                ? (type.elementType().kind() == TypeKind.VARCHAR
                        ? RecordHeap.REFERENCE_BYTES
                        : RecordHeap.NUMBER_BYTES)
                    * (long) parts.size()
                : (long) RecordHeap.REFERENCE_BYTES * type.children().size()));
    List<@Nullable Object> elements = new ArrayList<>();
    for (int part = 0; part < (isArray ? parts.size() : type.children().size()); part++) {
      elements.add(parseField(type.childType(isArray ? 0 : part), parts, part, level + 1));
    }
    return elements;
  }

  private Map<Object, @Nullable Object> parseMap(DataType type, List<String> entries, int level) {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    // Byte arrays compare by identity.
    Set<ByteBuffer> byteKeys = new HashSet<>();
    for (String entry : entries) {
      heap.addBytes(RecordHeap.OBJECT_BYTES);
      List<String> pair = splitText(entry, level, 2);
      Object key = parseField(type.keyType(), pair, 0, level + 1);
      if (key != null
          && (key instanceof byte[] bytes
              ? byteKeys.add(ByteBuffer.wrap(bytes))
              : !map.containsKey(key))) {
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
        return text.getBytes(hasCharacterPerByte ? ISO_8859_1 : UTF_8);
      }
    }
    if (type.kind() == TypeKind.VARCHAR && hasCharacterPerByte) {
      byte[] bytes = text.getBytes(ISO_8859_1);
      String decoded = new String(bytes, UTF_8);
      return decoded.contains("\uFFFD") ? bytes : decoded;
    }
    if (type.isTimestamp() && !TIMESTAMP_TEXT.matcher(text).matches()) {
      return null;
    }
    // Hive truncates the fraction of an integer.
    String value =
        type.isInteger() && text.contains(".") ? text.replaceFirst("\\.\\d*$", "") : text;
    return SparkValues.tryParse(type, type.isDecimal() ? value.strip() : value, scan.zone());
  }

  private String removeEscapes(String text) {
    StringBuilder plain = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      boolean isEscaped = text.charAt(index) == dialect.escape() && index + 1 < text.length();
      char character = text.charAt(isEscaped ? ++index : index);
      plain.append(
          isEscaped && character == 'n' ? '\n' : isEscaped && character == 'r' ? '\r' : character);
    }
    return plain.toString();
  }
}
