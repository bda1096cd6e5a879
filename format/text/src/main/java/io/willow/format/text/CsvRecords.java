package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.willow.format.MalformedDataException;
import io.willow.format.text.CsvDialect.Quoting;
import java.io.Reader;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of delimited text, without empty ones and without spaces around unquoted fields. */
final class CsvRecords {
  /** The parser needs a quote character. This noncharacter occurs in no text. */
  private static final char NO_QUOTE = '\uFFFF';

  private final Iterator<CsvRecord> records;
  private final int skippedLines;
  private final boolean checksMergedLines;

  /** Tells a line with an empty string from an empty line. */
  private boolean isLoneQuotedField;

  CsvRecords(Reader input, char delimiter, Quoting quoting, int skippedLines) {
    checksMergedLines =
        delimiter == '\t' && (quoting == Quoting.ASSUMED_DOUBLED || quoting == Quoting.UNKNOWN);
    this.skippedLines = skippedLines;
    CsvRecordHandler handler =
        CsvRecordHandler.builder()
            .maxFieldSize(TextInput.MAX_RECORD_CHARS)
            .maxRecordSize(TextInput.MAX_RECORD_CHARS)
            .fieldModifier(
                new FieldModifier() {
                  @Override
                  public String modify(long line, int index, boolean isQuoted, String field) {
                    isLoneQuotedField = isQuoted && index == 0;
                    if (isQuoted
                        && quoting == Quoting.UNKNOWN
                        && line > skippedLines
                        && mayHaveEscapes(field)) {
                      throw new AmbiguousDialectException(
                          "the doubled backslashes in line %d may be escapes, as Spark writes them; set option quoting=backslash or quoting=doubled"
                              .formatted(line));
                    }
                    return isQuoted ? field : field.strip();
                  }
                })
            .build();
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(quoting == Quoting.NONE ? NO_QUOTE : '"')
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true)
            .maxBufferSize(TextInput.MAX_RECORD_CHARS)
            .build(
                handler,
                quoting.escapesQuotes() ? new BackslashEscapeReader(input, quoting) : input)
            .iterator();
  }

  /** Returns null at the end. */
  @Nullable CsvRecord readRecord() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        if (record.getStartingLineNumber() > skippedLines
            && (countUsedFields(record) > 0 || isLoneQuotedField)) {
          if (checksMergedLines && mayBeSeveralRecords(record)) {
            throw new MalformedDataException(
                "the quote in line %d may enclose a value of several lines, or be an ordinary character; set option quoting=doubled or quoting=none"
                    .formatted(record.getStartingLineNumber()));
          }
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
          "invalid CSV: "
              + e.getMessage()
              + (cause == null ? "" : ": " + cause.getMessage())
              + "; if quotes inside values are not doubled, set option quoting=backslash or"
              + " quoting=none",
          e);
    }
  }

  private static boolean mayHaveEscapes(String field) {
    return field.contains("\\\\")
        && !field.contains("\"")
        && !field.replace("\\\\", "").contains("\\");
  }

  /** Returns whether each line of a tab-separated record has as many fields as the record. */
  private static boolean mayBeSeveralRecords(CsvRecord record) {
    List<String> fields = record.getFields();
    return fields.size() > 1
        && fields.stream().anyMatch(field -> field.contains("\n"))
        && String.join("\t", fields)
            .lines()
            .allMatch(line -> line.split("\t", -1).length == fields.size());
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
