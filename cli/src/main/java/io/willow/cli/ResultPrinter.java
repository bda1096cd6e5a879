package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.willow.api.ColumnInfo;
import io.willow.api.QueryResult;
import io.willow.client.ResultRows;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints a result of any size in bounded memory. */
final class ResultPrinter {
  enum Format {
    TABLE,
    CSV,
    JSON,
    JSONL
  }

  /** Column widths are computed for this many rows at a time. */
  private static final int TABLE_PAGE_ROWS = 1_000;

  private final List<String> columnNames;
  private final ResultRows rows;
  private final OutputStream output;

  ResultPrinter(QueryResult result, OutputStream output) {
    this.columnNames = result.columns().stream().map(ColumnInfo::name).toList();
    this.rows = new ResultRows(result);
    this.output = output;
  }

  void printResult(Format format) throws IOException {
    switch (format) {
      case TABLE -> printTable();
      case CSV -> printCsv();
      case JSON -> {
        printObjects("[", ",\n");
        printText("]\n");
      }
      case JSONL -> printText(printObjects("", "\n") > 0 ? "\n" : "");
    }
  }

  private void printTable() throws IOException {
    @Nullable String[] row = rows.readRow();
    do {
      TextTable table = new TextTable(columnNames.toArray());
      for (int rowCount = 0; rowCount < TABLE_PAGE_ROWS && row != null; rowCount++) {
        table.addRow(Arrays.stream(row).map(value -> requireNonNullElse(value, "NULL")).toArray());
        row = rows.readRow();
      }
      printText(table.render());
    } while (row != null);
  }

  /** NULL is an empty field, and the empty string is quoted. */
  private void printCsv() throws IOException {
    CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(QuoteStrategies.EMPTY)
            .build(output);
    csv.writeRecord(columnNames);
    for (@Nullable String[] row = rows.readRow(); row != null; row = rows.readRow()) {
      csv.writeRecord(row);
    }
    csv.flush();
  }

  /** Returns the row count. */
  private long printObjects(String prefix, String separator) throws IOException {
    if (Set.copyOf(columnNames).size() < columnNames.size()) {
      throw new IllegalArgumentException(
          "JSON output needs distinct column names, got " + columnNames);
    }
    List<SerializedString> keys = columnNames.stream().map(SerializedString::new).toList();
    printText(prefix);
    JsonGenerator json =
        new JsonFactoryBuilder()
            .rootValueSeparator(separator)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
            .build()
            .createGenerator(output);
    long rowCount = 0;
    for (; rows.startRow(); rowCount++) {
      json.writeStartObject();
      for (SerializedString key : keys) {
        json.writeFieldName(key);
        rows.copyValue(json);
      }
      json.writeEndObject();
    }
    json.flush();
    return rowCount;
  }

  private void printText(String text) throws IOException {
    output.write(text.getBytes(UTF_8));
  }
}
