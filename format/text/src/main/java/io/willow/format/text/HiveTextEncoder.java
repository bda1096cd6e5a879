package io.willow.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Batch;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes {@code ROW FORMAT DELIMITED} as Hive's LazySimpleSerDe does. */
final class HiveTextEncoder implements RecordEncoder {
  private final HiveDialect dialect;
  private final Charset charset;
  private final Charset valueCharset;
  private final boolean escapesLineBreaks;
  private final String lineEnd;
  private final StringBuilder line = new StringBuilder();

  HiveTextEncoder(FileOptions options, Charset charset, String lineEnd) {
    boolean keepsBytes = HiveDialect.keepsBytes(options);
    HiveDialect declared = HiveDialect.ofOptions(options);
    dialect = keepsBytes ? declared.toByteDialect() : declared;
    this.charset = keepsBytes ? ISO_8859_1 : charset;
    valueCharset = keepsBytes ? ISO_8859_1 : UTF_8;
    escapesLineBreaks = options.getFlag("serialization.escape.crlf", false);
    if (escapesLineBreaks && dialect.escape() < 0) {
      throw FileOptions.newOptionError("serialization.escape.crlf", "true", "it needs ESCAPED BY");
    }
    this.lineEnd = lineEnd;
  }

  @Override
  public void writeRecord(Batch batch, int row, OutputStream output) throws IOException {
    RecordEncoder.checkRecordSize(batch, row);
    List<@Nullable Object> fields = new ArrayList<>();
    for (int column = 0; column < batch.columnCount(); column++) {
      Vector vector = batch.column(column);
      fields.add(
          vector.isNull(row)
              ? null
              : Values.read(vector.type(), vector.valueAddress(row), valueCharset));
    }
    line.setLength(0);
    appendValue(fields, 0);
    output.write(line.append(lineEnd).toString().getBytes(charset));
  }

  private void appendValue(@Nullable Object value, int level) {
    switch (value) {
      case null -> line.append(dialect.nullText());
      case List<?> elements -> {
        for (int index = 0; index < elements.size(); index++) {
          appendSeparator(index, level);
          appendValue(elements.get(index), level + 1);
        }
      }
      case Map<?, ?> map -> {
        int index = 0;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          appendSeparator(index++, level);
          appendValue(entry.getKey(), level + 2);
          appendSeparator(1, level + 1);
          appendValue(entry.getValue(), level + 2);
        }
      }
      case byte[] bytes -> line.append(Base64.getEncoder().encodeToString(bytes));
      default -> appendText(value.toString());
    }
  }

  private void appendSeparator(int index, int level) {
    if (level >= dialect.separators().length()) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "Delimited text allows " + dialect.separators().length() + " levels of nesting");
    }
    if (index > 0) {
      line.append(dialect.separators().charAt(level));
    }
  }

  private void appendText(String text) {
    if (dialect.escape() < 0) {
      line.append(text);
      return;
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (escapesLineBreaks && (character == '\n' || character == '\r')) {
        line.append((char) dialect.escape());
        character = character == '\n' ? 'n' : 'r';
      } else if (character == dialect.escape() || dialect.separators().indexOf(character) >= 0) {
        line.append((char) dialect.escape());
      }
      line.append(character);
    }
  }
}
