package io.willow.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkValues;
import io.willow.plan.file.TableOptions;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code ROW FORMAT DELIMITED} as Hive's LazySimpleSerDe does. There are no quotes, and a
 * missing or invalid value is NULL.
 */
final class HiveTextReader implements RecordReader {
  private static final String DAY_REGEX = "(\\d{4})-(0?[1-9]|1[0-2])-(0?[1-9]|[12]\\d|3[01])";
  private static final Pattern DATE_TEXT = Pattern.compile(DAY_REGEX);
  private static final Pattern TIMESTAMP_TEXT =
      Pattern.compile(
          "\\s*" + DAY_REGEX + " (\\d{1,6}):(\\d{1,6}):(\\d{1,6})(?:\\.(\\d{1,9}))?\\s*");

  private final LineReader lines;
  private final TextScan scan;
  private final int[] fieldIndexes;
  private final int fieldCount;
  private final HiveDialect dialect;
  private final boolean hasCharacterPerByte;
  private final RecordHeap heap;
  private final ZoneId zone;

  HiveTextReader(TextInput input, TextScan scan, boolean isFileStart, RecordHeap heap) {
    this.heap = heap;
    this.scan = scan;
    lines = new LineReader(input);
    fieldIndexes = scan.getFieldIndexes();
    fieldCount = Arrays.stream(fieldIndexes).max().orElse(0) + 1;
    FileOptions options = scan.options();
    // A byte order mark selects another charset.
    hasCharacterPerByte = HiveDialect.keepsBytes(options) && input.getCharset().equals(ISO_8859_1);
    zone = options.get(TableOptions.HIVE_TEXT_ZONE).map(SparkValues::parseZone).orElse(scan.zone());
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
    List<String> fields = splitText(line, 0, fieldCount + 1);
    for (int column = 0; column < fieldIndexes.length; column++) {
      row[column] =
          parseField(scan.columns().field(column).type(), fields, fieldIndexes[column], 1);
    }
    return Outcome.ROW;
  }

  private List<String> splitText(String text, int level, int maxCount) {
    List<String> result = new ArrayList<>();
    forEachPart(text, level, maxCount, result::add);
    return result;
  }

  /** The last of {@code maxCount} parts is the rest of {@code text}. */
  private void forEachPart(String text, int level, int maxCount, Consumer<String> action) {
    if (level >= dialect.separators().length()) {
      throw new MalformedDataException(
          "a delimited value has more than " + dialect.separators().length() + " levels");
    }
    int count = 1;
    int start = 0;
    for (int index = 0; index < text.length() && count < maxCount; index++) {
      if (text.charAt(index) == dialect.escape()) {
        index++;
      } else if (text.charAt(index) == dialect.separators().charAt(level)) {
        count++;
        action.accept(text.substring(start, index));
        start = index + 1;
      }
    }
    action.accept(text.substring(start));
  }

  private @Nullable Object parseField(DataType type, List<String> fields, int index, int level) {
    return parseValue(type, index < 0 || index >= fields.size() ? null : fields.get(index), level);
  }

  private @Nullable Object parseValue(DataType type, @Nullable String text, int level) {
    if (text == null || text.equals(dialect.nullText())) {
      heap.addBytes(RecordHeap.REFERENCE_BYTES);
      return null;
    }
    heap.addValue(type);
    if (!type.isNested()) {
      return parseScalar(type, dialect.escape() < 0 ? text : removeEscapes(text));
    }
    if (type.kind() == TypeKind.MAP) {
      return text.isEmpty() ? Map.of() : parseMap(type, text, level);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (type.kind() == TypeKind.STRUCT) {
      List<String> parts = splitText(text, level, type.children().size() + 1);
      for (int index = 0; index < type.children().size(); index++) {
        elements.add(parseField(type.childType(index), parts, index, level + 1));
      }
    } else if (!text.isEmpty()) {
      forEachPart(
          text,
          level,
          Integer.MAX_VALUE,
          part -> elements.add(parseValue(type.elementType(), part, level + 1)));
    }
    return elements;
  }

  private Map<Object, @Nullable Object> parseMap(DataType type, String text, int level) {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    // Byte arrays compare by identity.
    Set<ByteBuffer> byteKeys = new HashSet<>();
    forEachPart(
        text,
        level,
        Integer.MAX_VALUE,
        entry -> {
          List<String> pair = splitText(entry, level + 1, 2);
          Object key = parseField(type.keyType(), pair, 0, level + 2);
          if (key != null
              && (key instanceof byte[] bytes
                  ? byteKeys.add(ByteBuffer.wrap(bytes))
                  : !map.containsKey(key))) {
            heap.addBytes((key instanceof byte[] ? 3L : 1L) * RecordHeap.OBJECT_BYTES);
            map.put(key, parseField(type.valueType(), pair, 1, level + 2));
          }
        });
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
    if (type.kind() == TypeKind.DATE) {
      Matcher date = DATE_TEXT.matcher(text);
      return date.matches() ? parseDay(date) : null;
    }
    if (type.isTimestamp()) {
      Matcher time = TIMESTAMP_TEXT.matcher(text);
      return time.matches()
          ? parseTimestamp(time, type.kind() == TypeKind.TIMESTAMP ? zone : ZoneOffset.UTC)
          : null;
    }
    if (type.isDecimal() && !text.equals(text.strip())) {
      return null;
    }
    // Hive truncates the fraction of an integer.
    String value =
        type.isInteger() && text.contains(".")
            ? text.replaceFirst("^([+-]?)\\.(?=\\d)", "$10.").replaceFirst("\\.\\d*$", "")
            : text;
    return SparkValues.tryParse(type, value, zone);
  }

  /** As in {@code java.sql.Date}, which Hive uses, days beyond the end of a month carry over. */
  private static LocalDate parseDay(Matcher text) {
    return LocalDate.of(Integer.parseInt(text.group(1)), Integer.parseInt(text.group(2)), 1)
        .plusDays(Integer.parseInt(text.group(3)) - 1L);
  }

  /** Hours, minutes and seconds carry over too, and a repeated local time is the later instant. */
  private static LocalDateTime parseTimestamp(Matcher text, ZoneId textZone) {
    String micros = (text.group(7) == null ? "" : text.group(7)) + "000000";
    return parseDay(text)
        .atStartOfDay()
        .plusHours(Long.parseLong(text.group(4)))
        .plusMinutes(Long.parseLong(text.group(5)))
        .plusSeconds(Long.parseLong(text.group(6)))
        .plusNanos(1000L * Integer.parseInt(micros, 0, 6, 10))
        .atZone(textZone)
        .withLaterOffsetAtOverlap()
        .withZoneSameInstant(ZoneOffset.UTC)
        .toLocalDateTime();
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
