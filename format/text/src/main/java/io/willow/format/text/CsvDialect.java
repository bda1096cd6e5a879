package io.willow.format.text;

import java.io.Reader;
import java.util.Locale;

/**
 * The syntax of one attached CSV file.
 *
 * @param skippedLines the lines that precede the header, or the data if there is no header
 * @param nullText a value that is NULL in every column, besides the empty string
 */
record CsvDialect(
    char delimiter, Quoting quoting, int skippedLines, boolean hasHeader, String nullText) {
  /** How a field holds a double quote. */
  enum Quoting {
    /** Twice, inside quotes, as in RFC 4180. */
    DOUBLED,
    /** Like DOUBLED, but neither declared nor proven, so NONE may be meant. */
    ASSUMED_DOUBLED,
    /** Like ASSUMED_DOUBLED, but BACKSLASH may be meant too. */
    UNKNOWN,
    /** After a backslash, inside quotes, as Spark writes it. */
    BACKSLASH,
    /** Like BACKSLASH, but other backslashes are not doubled, as R's write.table writes it. */
    BACKSLASH_QUOTES,
    /** Either BACKSLASH or BACKSLASH_QUOTES. */
    UNKNOWN_BACKSLASH,
    /** As an ordinary character, as in the tab-separated output of databases. */
    NONE;

    static Quoting parseOption(String value) {
      return valueOf(value.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    String formatOption() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    boolean escapesQuotes() {
      return this == BACKSLASH || this == BACKSLASH_QUOTES || this == UNKNOWN_BACKSLASH;
    }
  }

  CsvRecords openRecords(Reader input, boolean isFileStart) {
    return new CsvRecords(input, delimiter, quoting, isFileStart ? skippedLines : 0);
  }
}
