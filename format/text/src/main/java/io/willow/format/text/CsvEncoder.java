package io.willow.format.text;

import com.univocity.parsers.csv.CsvWriter;
import com.univocity.parsers.csv.CsvWriterSettings;
import io.willow.columnar.Batch;
import io.willow.columnar.Values;
import io.willow.format.FileOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes CSV under Spark's options, with Spark's library, so that the bytes are the same. */
final class CsvEncoder implements RecordEncoder {
  private final CsvWriter writer;
  private final @Nullable List<String> header;
  private final Charset charset;
  private final byte[] lineEnd;

  CsvEncoder(FileOptions options, List<String> columns, Charset charset, String lineEnd) {
    this.charset = charset;
    this.lineEnd = lineEnd.getBytes(charset);
    header = options.getFlag("header", false) ? columns : null;
    CsvWriterSettings settings = new CsvWriterSettings();
    DeclaredCsvRecords.configureFormat(settings.getFormat(), options);
    settings.getFormat().setLineSeparator(lineEnd);
    settings.setIgnoreLeadingWhitespaces(options.getFlag("ignoreleadingwhitespace", true));
    settings.setIgnoreTrailingWhitespaces(options.getFlag("ignoretrailingwhitespace", true));
    settings.setNullValue(options.get("nullvalue").orElse(""));
    settings.setEmptyValue(options.get("emptyvalue").orElse("\"\""));
    settings.setSkipEmptyLines(true);
    settings.setQuoteAllFields(options.getFlag("quoteall", false));
    settings.setQuoteEscapingEnabled(options.getFlag("escapequotes", true));
    settings.setMaxCharsPerColumn(-1);
    writer = new CsvWriter(settings);
  }

  @Override
  public void writeHeader(OutputStream output) throws IOException {
    if (header != null) {
      writeLine(header.toArray(), output);
    }
  }

  @Override
  public void writeRecord(Batch batch, int row, OutputStream output) throws IOException {
    RecordEncoder.checkRecordSize(batch, row);
    @Nullable Object[] fields = new Object[batch.columnCount()];
    for (int column = 0; column < fields.length; column++) {
      fields[column] = Values.read(batch.column(column), row);
    }
    writeLine(fields, output);
  }

  /** As in Spark, a row of one NULL has no line. */
  private void writeLine(@Nullable Object[] fields, OutputStream output) throws IOException {
    String line = writer.writeRowToString(fields);
    if (line != null && !line.isEmpty()) {
      output.write(line.getBytes(charset));
      output.write(lineEnd);
    }
  }
}
