package io.willow.format.text;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import com.univocity.parsers.csv.UnescapedQuoteHandling;
import org.jspecify.annotations.Nullable;

/** Splits the argument of {@code from_csv} with Spark's parser library and its default options. */
public final class CsvLineSplitter {
  private final CsvParser parser;

  public CsvLineSplitter(String separator) {
    CsvParserSettings settings = new CsvParserSettings();
    settings.getFormat().setDelimiter(separator);
    settings.getFormat().setQuoteEscape('\\');
    // As in Spark, a line break does not end the record.
    settings.getFormat().setLineSeparator("\uFFFF");
    settings.getFormat().setNormalizedNewline('\uFFFF');
    settings.setCommentProcessingEnabled(false);
    settings.trimValues(false);
    settings.setReadInputOnSeparateThread(false);
    settings.setInputBufferSize(1 << 10);
    settings.setMaxColumns(DeclaredCsvRecords.MAX_COLUMNS);
    settings.setMaxCharsPerColumn(-1);
    settings.setEmptyValue("");
    settings.setUnescapedQuoteHandling(UnescapedQuoteHandling.STOP_AT_DELIMITER);
    parser = new CsvParser(settings);
  }

  /** An empty field is null unless it has quotes. */
  public @Nullable String[] splitFields(String line) {
    try {
      String[] fields = parser.parseLine(line);
      return fields == null ? new String[0] : fields;
    } catch (TextParsingException e) {
      throw new IllegalArgumentException(
          "A CSV record has more than " + DeclaredCsvRecords.MAX_COLUMNS + " fields", e);
    }
  }
}
