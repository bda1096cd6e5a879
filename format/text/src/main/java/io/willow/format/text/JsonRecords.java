package io.willow.format.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parser for a sequence of JSON objects, or arrays of them, that limits each object's size.
 *
 * <p>Where each line is a record, each gets a parser of its own, so the lines after a malformed one
 * can be read.
 */
final class JsonRecords extends JsonParserDelegate {
  private static final int MAX_DEPTH = 30;
  private static final int PARSER_BUFFER_CHARS = 4096;

  /** Consumes the object at whose start the parser is. */
  @FunctionalInterface
  interface ObjectConsumer {
    void consumeObject() throws IOException;
  }

  /** What {@link #readRecord} has found. */
  enum Result {
    OBJECT,
    /** A line that is not JSON or not an object. Part of it may have been consumed. */
    MALFORMED,
    END
  }

  private final JsonFactory factory;
  private final TextInput input;
  private final BadRecords badRecords;

  /** Null if a record may span lines. */
  private final @Nullable LineReader lines;

  private final boolean isSparkDialect;
  private String line = "";
  private long recordStart;

  /** The input of a parser that spans lines, from the character at {@link #retainedOffset}. */
  private final StringBuilder retainedText = new StringBuilder();

  private long retainedOffset;

  /** The characters that the parser has taken. {@link #retainedText} may have further ones. */
  private long parserCharCount;

  private boolean hasLoadedEnd;

  JsonRecords(TextInput input, FileOptions options, boolean hasRecordPerLine, BadRecords badRecords)
      throws IOException {
    super(null);
    this.input = input;
    this.badRecords = badRecords;
    isSparkDialect = options.isSparkDialect();
    factory = createFactory(options);
    lines = hasRecordPerLine ? new LineReader(input) : null;
    delegate =
        hasRecordPerLine ? factory.createParser("") : factory.createParser(createRetainingReader());
  }

  private Reader createRetainingReader() {
    return new FilterReader(input) {
      @Override
      public int read(char[] target, int offset, int length) {
        // Skipping a value reads without a call of nextToken.
        checkRecordLength(PARSER_BUFFER_CHARS);
        int start = (int) (parserCharCount - retainedOffset);
        if (start == retainedText.length() && !tryLoadText(target, offset, length)) {
          return -1;
        }
        int count = Math.min(length, retainedText.length() - start);
        retainedText.getChars(start, start + count, target, offset);
        parserCharCount += count;
        return count;
      }
    };
  }

  private boolean tryLoadText(char[] buffer, int offset, int length) {
    int count = hasLoadedEnd ? -1 : input.read(buffer, offset, length);
    hasLoadedEnd = count < 0;
    retainedText.append(buffer, offset, Math.max(0, count));
    return !hasLoadedEnd;
  }

  /** Afterwards the current record is parsed without reading input. */
  void loadRestOfRecord() {
    char[] buffer = new char[PARSER_BUFFER_CHARS];
    long end = recordStart + TextInput.MAX_RECORD_CHARS + PARSER_BUFFER_CHARS;
    boolean hasText = lines == null;
    while (hasText && retainedOffset + retainedText.length() <= end) {
      hasText = tryLoadText(buffer, 0, buffer.length);
    }
  }

  private void discardParsedText() {
    int length = (int) (currentLocation().getCharOffset() - retainedOffset);
    if (length > retainedText.length() / 2) {
      retainedText.delete(0, length);
      retainedOffset += length;
    }
  }

  private static JsonFactory createFactory(FileOptions options) {
    boolean isAttached = !options.isSparkDialect();
    JsonFactoryBuilder builder = new JsonFactoryBuilder();
    Map.of(
            JsonReadFeature.ALLOW_TRAILING_COMMA, isAttached,
            JsonReadFeature.ALLOW_JAVA_COMMENTS, options.getFlag("allowcomments", isAttached),
            JsonReadFeature.ALLOW_SINGLE_QUOTES, options.getFlag("allowsinglequotes", true),
            JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
                options.getFlag("allownonnumericnumbers", true),
            JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES,
                options.getFlag("allowunquotedfieldnames", false),
            JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS,
                options.getFlag("allownumericleadingzeros", false),
            JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
                options.getFlag("allowbackslashescapinganycharacter", false),
            JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS,
                options.getFlag("allowunquotedcontrolchars", false))
        .forEach(builder::configure);
    return builder
        // The table of canonical names would keep thousands of keys of any length on the heap.
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(MAX_DEPTH)
                .maxStringLength(TextInput.MAX_RECORD_CHARS)
                .build())
        .build();
  }

  /** An attached file has a record per line unless it starts with an array or a longer object. */
  static boolean hasRecordPerLine(TextFile file, FileOptions options) throws IOException {
    if (options.isSparkDialect() || !TextFile.allowsSplitting(options)) {
      return TextFile.allowsSplitting(options);
    }
    try (TextInput start = file.openText();
        JsonParser parser = createFactory(options).createParser(start)) {
      JsonToken token = parser.nextToken();
      int firstLine = parser.currentTokenLocation().getLineNr();
      if (token == JsonToken.START_ARRAY) {
        return false;
      }
      parser.skipChildren();
      return parser.currentTokenLocation().getLineNr() == firstLine;
    } catch (JacksonException _) {
      return true;
    }
  }

  /** Passes the next object to {@code consumer}. */
  Result readRecord(ObjectConsumer consumer) throws IOException {
    try {
      JsonToken token;
      do {
        recordStart = parserCharCount;
        if (lines == null) {
          discardParsedText();
        }
        token = hasIgnoredRest() ? null : nextToken();
      } while (token == JsonToken.START_ARRAY
          || token == JsonToken.END_ARRAY
          || (token == null && startLine()));
      if (token == null) {
        return Result.END;
      }
      if (token != JsonToken.START_OBJECT) {
        return rejectLine("line " + getLine() + " is not a JSON object");
      }
      consumer.consumeObject();
      return Result.OBJECT;
    } catch (StreamConstraintsException e) {
      throw new MalformedDataException(
          "line " + getLine() + " exceeds a limit: " + e.getOriginalMessage(), e);
    } catch (JacksonException e) {
      return rejectLine(
          "invalid JSON in line %d: %s%s"
              .formatted(
                  getLine(),
                  e.getOriginalMessage(),
                  lines == null ? "" : ". If records span lines, set option multiLine=true"));
    }
  }

  /** Spark ignores the text after a line's value. Unlike there, a further object is read. */
  private boolean hasIgnoredRest() {
    if (!isSparkDialect
        || lines == null
        || !delegate.hasCurrentToken()
        || !delegate.getParsingContext().inRoot()) {
      return false;
    }
    return !line.substring((int) delegate.currentLocation().getCharOffset())
        .stripLeading()
        .startsWith("{");
  }

  private boolean startLine() throws IOException {
    if (lines == null || !(lines.readLine() instanceof String next)) {
      return false;
    }
    line = next;
    delegate.close();
    delegate = factory.createParser(next);
    // A malformed array is one bad record, so none of its elements may be returned first.
    if (next.stripLeading().startsWith("[")) {
      try (JsonParser array = factory.createParser(next)) {
        array.nextToken();
        array.skipChildren();
      }
    }
    return true;
  }

  private Result rejectLine(String problem) throws IOException {
    if (lines == null) {
      throw new MalformedDataException(problem);
    }
    badRecords.reportProblem(() -> problem);
    delegate.close();
    delegate = factory.createParser("");
    return Result.MALFORMED;
  }

  @Override
  public JsonToken nextToken() throws IOException {
    checkRecordLength(0);
    return super.nextToken();
  }

  private void checkRecordLength(int toleranceChars) {
    if (parserCharCount - recordStart > TextInput.MAX_RECORD_CHARS + toleranceChars) {
      throw new MalformedDataException(
          "the record in line %d is longer than %d characters"
              .formatted(getLine(), TextInput.MAX_RECORD_CHARS));
    }
  }

  long getLine() {
    return lines == null ? currentTokenLocation().getLineNr() : lines.getLineNumber();
  }

  String getRecordText() {
    return lines == null ? "the record that ends in line " + getLine() : line;
  }

  /** Consumes the current value, and returns a scalar's text or a container's JSON. */
  String readValueText() throws IOException {
    if (currentToken().isScalarValue()) {
      return getText();
    }
    if (lines != null) {
      int start = (int) currentTokenLocation().getCharOffset();
      skipChildren();
      return line.substring(start, (int) currentLocation().getCharOffset());
    }
    if (isSparkDialect) {
      int start = (int) (currentTokenLocation().getCharOffset() - retainedOffset);
      skipChildren();
      return retainedText.substring(
          start, (int) (currentLocation().getCharOffset() - retainedOffset));
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = factory.createGenerator(text)) {
      generator.copyCurrentStructureExact(this);
    }
    return text.toString();
  }
}
