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
  private record Syntax(char separator, char quote, char escape) {}

  private final LineReader lines;
  private final int[] fieldIndexes;
  private final CSVParser parser;
  private final RecordHeap heap;
  private final Syntax syntax;

  OpenCsvReader(TextInput input, TextScan scan, boolean isFileStart, RecordHeap heap) {
    this.heap = heap;
    syntax = parseSyntax(scan.options());
    lines = new LineReader(input);
    fieldIndexes = scan.getFieldIndexes();
    parser = createParser(scan.options());
    HiveTextReader.skipHeader(lines, scan.options(), isFileStart);
  }

  static CSVParser createParser(FileOptions options) {
    Syntax syntax = parseSyntax(options);
    return new CSVParser(syntax.separator(), syntax.quote(), syntax.escape());
  }

  private static Syntax parseSyntax(FileOptions options) {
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
    return new Syntax(separator, quote, escape);
  }

  /** Follows the parser's states, because the parser allocates all fields at once. */
  private long countFields(String line) {
    long count = 1;
    boolean isQuoted = false;
    boolean isInField = false;
    for (int index = 0; index < line.length(); index++) {
      char current = line.charAt(index);
      int next = (isQuoted || isInField) && index + 1 < line.length() ? line.charAt(index + 1) : -1;
      if (current == syntax.escape()) {
        index += next == syntax.quote() || next == syntax.escape() ? 1 : 0;
      } else if (current == syntax.quote()) {
        index += next == syntax.quote() ? 1 : 0;
        isQuoted ^= next != syntax.quote();
        isInField = !isInField;
      } else {
        isInField = isQuoted || current != syntax.separator();
        count += isInField ? 0 : 1;
      }
    }
    return count;
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) {
    String line = lines.readLine();
    if (line == null) {
      return Outcome.END;
    }
    heap.addBytes(RecordHeap.OBJECT_BYTES * countFields(line));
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
