package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.willow.format.MalformedDataException;
import java.io.Reader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The records of delimited text, without empty ones and without spaces around unquoted fields. */
final class CsvRecords {
  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean isQuoted, String field) {
          return isQuoted ? field : field.strip();
        }
      };

  private final Iterator<CsvRecord> records;
  private final int skippedLines;

  CsvRecords(Reader input, char delimiter, int skippedLines) {
    this.skippedLines = skippedLines;
    CsvRecordHandler handler =
        CsvRecordHandler.builder()
            .maxFieldSize(TextInput.MAX_RECORD_CHARS)
            .maxRecordSize(TextInput.MAX_RECORD_CHARS)
            .fieldModifier(STRIP_UNQUOTED)
            .build();
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true)
            .maxBufferSize(TextInput.MAX_RECORD_CHARS)
            .build(handler, input)
            .iterator();
  }

  /** Returns null at the end. */
  @Nullable CsvRecord readRecord() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        if (record.getStartingLineNumber() > skippedLines && countUsedFields(record) > 0) {
          return record;
        }
      }
      return null;
    } catch (CsvParseException e) {
      Throwable cause = e.getCause();
      if (cause instanceof RuntimeException inputError && !(cause instanceof CsvParseException)) {
        throw inputError;
      }
      throw new MalformedDataException(
          "invalid CSV: " + e.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), e);
    }
  }

  /** Returns the number of fields up to the last one that is not empty. */
  static int countUsedFields(CsvRecord record) {
    int count = record.getFieldCount();
    while (count > 0 && record.getField(count - 1).isEmpty()) {
      count--;
    }
    return count;
  }
}
