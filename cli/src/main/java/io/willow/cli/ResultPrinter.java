package io.willow.cli;

import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.willow.api.ColumnInfo;
import io.willow.api.QueryResult;
import io.willow.client.ResultRows;
import java.io.IOException;
import java.io.Writer;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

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
  private final Iterator<JsonArray> rows;
  private final Writer output;

  ResultPrinter(QueryResult result, Writer output) {
    this.columnNames = result.columns().stream().map(ColumnInfo::name).toList();
    this.rows = ResultRows.iterateRows(result);
    this.output = output;
  }

  void printResult(Format format) throws IOException {
    switch (format) {
      case TABLE -> printTable();
      case CSV -> printCsv();
      case JSON -> printObjects("[", ",\n", "]\n");
      case JSONL -> printObjects("", "\n", rows.hasNext() ? "\n" : "");
    }
  }

  private void printTable() throws IOException {
    do {
      TextTable table = new TextTable(columnNames.toArray());
      for (int rowCount = 0; rowCount < TABLE_PAGE_ROWS && rows.hasNext(); rowCount++) {
        table.addRow(
            rows.next().asList().stream()
                .map(value -> requireNonNullElse(ResultRows.formatValue(value), "NULL"))
                .toArray());
      }
      output.write(table.render());
    } while (rows.hasNext());
  }

  /** NULL is an empty field, and the empty string is quoted. */
  private void printCsv() throws IOException {
    CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(QuoteStrategies.EMPTY)
            .build(output);
    csv.writeRecord(columnNames);
    rows.forEachRemaining(
        row ->
            csv.writeRecord(
                row.asList().stream().map(ResultRows::formatValue).toArray(String[]::new)));
    csv.flush();
  }

  private void printObjects(String prefix, String separator, String suffix) throws IOException {
    if (Set.copyOf(columnNames).size() < columnNames.size()) {
      throw new IllegalArgumentException(
          "JSON output needs distinct column names, got " + columnNames);
    }
    output.write(prefix);
    while (rows.hasNext()) {
      JsonArray row = rows.next();
      JsonObject object = new JsonObject();
      for (int index = 0; index < columnNames.size(); index++) {
        object.add(columnNames.get(index), row.get(index));
      }
      output.write(object + (rows.hasNext() ? separator : ""));
    }
    output.write(suffix);
  }
}
