package io.willow.format.text;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvFormat;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import com.univocity.parsers.csv.UnescapedQuoteHandling;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The records of a CSV file under Spark's options. It uses Spark's parser library, because the
 * treatment of stray quotes is part of the result.
 */
final class DeclaredCsvRecords {
  static final int MAX_COLUMNS = 20_480;

  private final CsvParser parser;
  private final char comment;

  /** Null if a record may span lines. */
  private final @Nullable LineReader lines;

  private String line = "";

  DeclaredCsvRecords(TextInput input, FileOptions options) {
    boolean isMultiLine = options.getFlag("multiline", false);
    comment = getCharacter(options, "comment", '\0');
    CsvParserSettings settings = new CsvParserSettings();
    configureFormat(settings.getFormat(), options);
    settings.getFormat().setComment(comment);
    settings.setCommentProcessingEnabled(comment != '\0');
    settings.setIgnoreLeadingWhitespaces(options.getFlag("ignoreleadingwhitespace", false));
    settings.setIgnoreTrailingWhitespaces(options.getFlag("ignoretrailingwhitespace", false));
    settings.setReadInputOnSeparateThread(false);
    settings.setInputBufferSize(8 << 10);
    settings.setMaxColumns(MAX_COLUMNS);
    // The library allocates a limit in advance. A line has one already.
    settings.setMaxCharsPerColumn(isMultiLine ? TextInput.MAX_RECORD_CHARS : -1);
    settings.setNullValue(options.get("nullvalue").orElse(""));
    settings.setEmptyValue(options.get("emptyvalue").orElse(""));
    settings.setUnescapedQuoteHandling(
        UnescapedQuoteHandling.valueOf(
            options
                .get("unescapedquotehandling")
                .orElse("stop_at_delimiter")
                .toUpperCase(Locale.ROOT)));
    settings.setLineSeparatorDetectionEnabled(isMultiLine);
    parser = new CsvParser(settings);
    lines = isMultiLine ? null : new LineReader(input, options.get("linesep").orElse(""));
    if (isMultiLine) {
      try {
        parser.beginParsing(input);
      } catch (TextParsingException e) {
        throw convertFailure(e);
      }
    }
  }

  static void configureFormat(CsvFormat format, FileOptions options) {
    format.setDelimiter(unescapeDelimiter(options.get("sep").orElse(",")));
    format.setQuote(getCharacter(options, "quote", '"'));
    format.setQuoteEscape(getCharacter(options, "escape", '\\'));
    options
        .get("chartoescapequoteescaping")
        .ifPresent(text -> format.setCharToEscapeQuoteEscaping(text.charAt(0)));
    if (options.has("comment")) {
      format.setComment(getCharacter(options, "comment", '\0'));
    }
  }

  private static char getCharacter(FileOptions options, String name, char defaultValue) {
    return options
        .get(name)
        .map(text -> text.isEmpty() ? '\0' : text.charAt(0))
        .orElse(defaultValue);
  }

  private static String unescapeDelimiter(String text) {
    try {
      return text.replace("\\u0000", "\0").translateEscapes();
    } catch (IllegalArgumentException e) {
      throw FileOptions.newOptionError("sep", text, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the fields of the next record, or null at the end. */
  String @Nullable [] readFields() {
    try {
      if (lines == null) {
        return parser.parseNext();
      }
      for (String next; (next = lines.readLine()) != null; ) {
        if (!next.trim().isEmpty() && (comment == '\0' || next.charAt(0) != comment)) {
          line = next;
          return parser.parseLine(next);
        }
      }
      return null;
    } catch (TextParsingException e) {
      throw convertFailure(e);
    }
  }

  /** The library wraps every failure, also one of its input. */
  private RuntimeException convertFailure(TextParsingException failure) {
    for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
      if (cause instanceof MalformedDataException
          || cause instanceof UncheckedIOException
          || cause instanceof WillowException) {
        return (RuntimeException) cause;
      }
    }
    String reason =
        failure.getColumnIndex() >= MAX_COLUMNS
            ? "it has more than " + MAX_COLUMNS + " fields"
            : String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return new MalformedDataException(
        "invalid CSV in line %d: %s".formatted(getLineNumber(), reason), failure);
  }

  long getLineNumber() {
    return lines == null ? parser.getContext().currentLine() : lines.getLineNumber();
  }

  String getRecordText() {
    return lines == null
        ? String.valueOf(parser.getContext().currentParsedContent()).replaceFirst("\r?\n$", "")
        : line;
  }
}
