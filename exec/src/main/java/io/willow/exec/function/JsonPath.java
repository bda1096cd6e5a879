package io.willow.exec.function;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.willow.columnar.ByteWriter;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A path of {@code get_json_object}: {@code $}, then {@code .name}, {@code ['name']}, {@code [0]}
 * or {@code [*]} steps.
 */
final class JsonPath {
  private static final Pattern STEP =
      Pattern.compile("\\.([^.\\[]+)|\\['([^']+)']|\\[(\\d{1,9})]|\\[\\*]");
  private static final int ALL_ELEMENTS = -1;

  /** Selects the field {@code name} of an object or, if that is null, elements of an array. */
  private record Step(@Nullable String name, int index) {}

  private final List<Step> steps = new ArrayList<>();
  private final boolean isWellFormed;
  private final boolean hasWildcard;
  private final @Nullable JsonScanner scanner;

  JsonPath(String path) {
    Matcher matcher = STEP.matcher(path);
    int offset = 1;
    while (offset < path.length() && matcher.region(offset, path.length()).lookingAt()) {
      String name = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
      steps.add(
          new Step(
              name, matcher.group(3) == null ? ALL_ELEMENTS : Integer.parseInt(matcher.group(3))));
      offset = matcher.end();
    }
    isWellFormed = path.startsWith("$") && offset == path.length();
    hasWildcard = steps.contains(new Step(null, ALL_ELEMENTS));
    List<String> names = steps.stream().flatMap(step -> Stream.ofNullable(step.name())).toList();
    scanner = isWellFormed && names.size() == steps.size() ? new JsonScanner(names) : null;
  }

  /** Sets the result without a parser if that is possible. */
  boolean tryExtractInPlace(Invocation call) {
    return scanner != null && scanner.tryExtract(call);
  }

  /** Sets the result to the only match, to a JSON array of several matches, or to NULL. */
  void extract(JsonParser parser, Invocation call) throws IOException {
    ByteWriter writer = call.getWriter();
    int matchCount = isWellFormed ? writeMatches(parser, 0, writer) : 0;
    if (matchCount == 0) {
      call.setNull();
      return;
    }
    if (matchCount == 1) {
      NativeMemory.copy(writer.address() + 1, writer.address(), writer.length() - 1);
      writer.truncate(writer.length() - 1);
    } else {
      NativeMemory.putByte(writer.address(), (byte) '[');
      writer.writeByte(']');
    }
    call.setWritten();
  }

  /** Consumes the current value, appends each match after a comma and returns their count. */
  private int writeMatches(JsonParser parser, int stepIndex, ByteWriter writer) throws IOException {
    if (stepIndex == steps.size()) {
      writer.writeByte(',');
      writeValue(parser, writer);
      return 1;
    }
    Step step = steps.get(stepIndex);
    int matchCount = 0;
    if (step.name() != null && parser.isExpectedStartObjectToken()) {
      while (parser.nextToken() != JsonToken.END_OBJECT) {
        boolean selected = matchCount == 0 && step.name().equals(parser.currentName());
        if (parser.nextToken() != JsonToken.VALUE_NULL && selected) {
          matchCount = writeMatches(parser, stepIndex + 1, writer);
        }
        parser.skipChildren();
      }
    } else if (step.name() == null && parser.isExpectedStartArrayToken()) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        if (step.index() == ALL_ELEMENTS || step.index() == index) {
          matchCount += writeMatches(parser, stepIndex + 1, writer);
        }
        parser.skipChildren();
      }
    }
    parser.skipChildren();
    return matchCount;
  }

  private void writeValue(JsonParser parser, ByteWriter writer) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING) && !hasWildcard) {
      JsonStrings.readText(parser, writer::writeUtf8);
    } else {
      copyValue(parser, writer);
    }
  }

  /** Appends the current value as JSON without whitespace. */
  static void copyValue(JsonParser parser, ByteWriter writer) throws IOException {
    try (JsonGenerator generator =
        JsonFunctions.FACTORY.createGenerator(new OffHeapOutput(writer))) {
      int depth = 0;
      do {
        if (JsonStrings.isChunked(parser)) {
          generator.writeRawValue("\"");
          generator.flush();
          JsonStrings.readText(
              parser,
              text ->
                  writer.writeUtf8(
                      new String(JsonStringEncoder.getInstance().quoteAsString(text))));
          writer.writeByte('"');
        } else {
          generator.copyCurrentEvent(parser);
        }
        depth +=
            parser.currentToken().isStructStart()
                ? 1
                : parser.currentToken().isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
  }
}
