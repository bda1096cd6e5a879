package io.willow.format.text;

import au.com.bytecode.opencsv.CSVParser;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines as Hive's OpenCSVSerde does: every column is a string, and an empty field is not
 * NULL.
 */
final class OpenCsvReader implements RecordReader {
  private final LineReader lines;
  private final int[] fieldIndexes;
  private final CSVParser parser;
  private final RecordHeap heap;
  private final char separator;

  OpenCsvReader(TextInput input, TextScan scan, boolean isFileStart, RecordHeap heap) {
    this.heap = heap;
    separator = scan.options().get("separatorchar").orElse(",").charAt(0);
    lines = new LineReader(input);
    fieldIndexes = scan.getFieldIndexes();
    parser = createParser(scan.options());
    HiveTextReader.skipHeader(lines, scan.options(), isFileStart);
  }

  static CSVParser createParser(FileOptions options) {
    char separator = options.get("separatorchar").orElse(",").charAt(0);
    char quote = options.get("quotechar").orElse("\"").charAt(0);
    // Hive takes a double quote, its default, for the library's default escape character.
    char escape = options.get("escapechar").orElse("\"").replace('"', '\\').charAt(0);
    if (separator == quote || separator == escape || quote == escape) {
      throw FileOptions.newOptionError(
          "separatorChar",
          String.valueOf(separator),
          "the separator, quote and escape characters must differ");
    }
    return new CSVParser(separator, quote, escape);
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) {
    String line = lines.readLine();
    if (line == null) {
      return Outcome.END;
    }
    heap.addBytes(RecordHeap.OBJECT_BYTES * line.chars().filter(next -> next == separator).count());
    try {
      String[] fields = line.isEmpty() ? new String[0] : parser.parseLine(line);
      for (int column = 0; column < fieldIndexes.length; column++) {
        int index = fieldIndexes[column];
        row[column] = index >= 0 && index < fields.length ? fields[index] : null;
      }
    } catch (IOException unclosedQuote) {
      throw new MalformedDataException(
          "line " + lines.getLineNumber() + " has an unclosed quote", unclosedQuote);
    }
    return Outcome.ROW;
  }
}
