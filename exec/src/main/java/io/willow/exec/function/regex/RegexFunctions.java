package io.willow.exec.function.regex;

import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.exec.function.collection.MapFunctions;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.Utf8;
import io.willow.exec.function.runtime.ValueText;
import io.willow.memory.NativeMemory;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Regular expressions. SafeRE matches in linear time on UTF-8, and the JDK matches what it cannot.
 */
public final class RegexFunctions {
  private RegexFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case REGEXP_LIKE -> {
        // Without positions to report, the linear-time matcher runs as a DFA.
        ParsedArgument<Regex> regex = RegexCompiler.createArgument(1, "");
        yield call -> call.setBoolean(regex.get(call).occursIn(call, call.getBytes(0)));
      }
      case REGEXP_EXTRACT -> withMatcher(RegexFunctions::extractFirst);
      case REGEXP_EXTRACT_ALL -> withMatcher(RegexFunctions::extractAll);
      case REGEXP_SUBSTR -> withMatcher(RegexFunctions::extractMatch);
      case REGEXP_INSTR ->
          withMatcher(
              (call, matcher) ->
                  call.setInteger(
                      matcher.find()
                          ? 1L + Utf8.countUtf16Units(call.getData(0), matcher.start())
                          : 0));
      case REGEXP_COUNT -> withMatcher(RegexFunctions::countMatches);
      case REGEXP_REPLACE ->
          bound.argumentTypes().size() == 3
              ? withMatcher((call, matcher) -> replaceAll(call, matcher, 0))
              : createReplaceFromPosition();
      case SPLIT -> createSplit();
      case STR_TO_MAP -> {
        ParsedArgument<Regex> entryDelimiter = RegexCompiler.createArgument(1, ",");
        ParsedArgument<Regex> keyDelimiter = RegexCompiler.createArgument(2, ":");
        yield call -> splitToMap(call, entryDelimiter.get(call), keyDelimiter.get(call));
      }
      default -> null;
    };
  }

  private static RowFunction withMatcher(BiConsumer<Invocation, RegexMatcher> body) {
    ParsedArgument<Regex> regex = RegexCompiler.createArgument(1, "");
    ParsedArgument<Optional<ShortTextRegex>> shortText =
        new ParsedArgument<>(1, ShortTextRegex::tryCompile);
    return call -> {
      Regex general = regex.get(call);
      Supplier<RegexMatcher> factory = () -> general.createMatcher(call, call.getBytes(0));
      ShortTextRegex fast = shortText.get(call).orElse(null);
      body.accept(
          call,
          fast == null
              ? factory.get()
              : fast.createMatcher(call.getData(0), call.getLength(0), factory));
    };
  }

  private static int checkGroup(int group, RegexMatcher matcher) {
    if (group < 0 || group > matcher.groupCount()) {
      throw new IllegalArgumentException("The pattern has no group " + group);
    }
    return group;
  }

  private static void extractFirst(Invocation call, RegexMatcher matcher) {
    if (matcher.find()) {
      int group = checkGroup(call.getInt(2, 1), matcher);
      call.setSlice(0, matcher.start(group), matcher.end(group));
    } else {
      call.setSlice(0, 0, 0);
    }
  }

  private static void extractAll(Invocation call, RegexMatcher matcher) {
    while (matcher.find()) {
      int group = checkGroup(call.getInt(2, 1), matcher);
      writeElement(call, matcher.start(group), matcher.end(group));
    }
    call.setWritten();
  }

  private static void extractMatch(Invocation call, RegexMatcher matcher) {
    if (matcher.find() && matcher.end() > matcher.start()) {
      call.setSlice(0, matcher.start(), matcher.end());
    } else {
      call.setNull();
    }
  }

  private static void countMatches(Invocation call, RegexMatcher matcher) {
    int count = 0;
    while (matcher.find()) {
      count++;
    }
    call.setInteger(count);
  }

  /** As in Spark, the position counts UTF-16 units. */
  private static RowFunction createReplaceFromPosition() {
    ParsedArgument<Regex> regex = RegexCompiler.createArgument(1, "");
    return call -> {
      if (call.getInt(3) < 1) {
        throw new IllegalArgumentException("The position must be at least 1");
      }
      int length = call.getLength(0);
      int start = 0;
      int position = 1;
      while (position < call.getInt(3) && start < length) {
        int next = Utf8.findNextCharacter(call.getData(0), length, start);
        position += Utf8.countUtf16Units(call.getData(0) + start, next - start);
        start = next;
      }
      if (start == length && call.getInt(3) > 1) {
        call.setToArgument(0);
      } else {
        replaceAll(
            call, regex.get(call).createMatcher(call, call.getBytes(0), start, length), start);
      }
    };
  }

  /** The offsets of {@code matcher} count from byte {@code base}. */
  private static void replaceAll(Invocation call, RegexMatcher matcher, int base) {
    int offset = 0;
    while (matcher.find()) {
      writeSlice(call, offset, base + matcher.start());
      writeReplacement(call, matcher, base);
      offset = base + matcher.end();
    }
    writeSlice(call, offset, call.getLength(0));
    call.setWritten();
  }

  /**
   * In the replacement, {@code $n} or <code>${name}</code> is a group and a backslash quotes the
   * next character.
   */
  private static void writeReplacement(Invocation call, RegexMatcher matcher, int base) {
    long position = call.getData(2);
    long end = position + call.getLength(2);
    while (position < end) {
      int character = NativeMemory.getByte(position++);
      if (character == '$' && readDigit(position, end) >= 0) {
        int group = checkGroup(readDigit(position++, end), matcher);
        while (readDigit(position, end) >= 0
            && 10 * group + readDigit(position, end) <= matcher.groupCount()) {
          group = 10 * group + readDigit(position++, end);
        }
        writeSlice(call, base + matcher.start(group), base + matcher.end(group));
      } else if (character == '$' && position < end && NativeMemory.getByte(position) == '{') {
        int nameLength =
            Utf8.indexOf(position + 1, (int) (end - position - 1), 0, new byte[] {'}'});
        String name = ValueText.decode(position + 1, Math.max(nameLength, 0));
        Integer group = matcher.namedGroups().get(name);
        if (group == null) {
          throw new IllegalArgumentException("The pattern has no group named '" + name + "'");
        }
        writeSlice(call, base + matcher.start(group), base + matcher.end(group));
        position += nameLength + 2;
      } else if (character == '$' || (character == '\\' && position == end)) {
        throw new IllegalArgumentException("Unescaped " + (char) character + " in the replacement");
      } else {
        call.getWriter()
            .writeByte(character == '\\' ? NativeMemory.getByte(position++) : character);
      }
    }
  }

  private static int readDigit(long position, long end) {
    return position < end ? Character.digit(NativeMemory.getByte(position) & 0xFF, 10) : -1;
  }

  /** Most delimiters are plain text, which a byte search finds several times as fast. */
  private static RowFunction createSplit() {
    RowFunction splitByPattern = withMatcher(RegexFunctions::split);
    ParsedArgument<byte[]> literal = new ParsedArgument<>(1, RegexFunctions::toLiteral);
    return call -> {
      byte[] delimiter = literal.get(call);
      if (delimiter.length == 0) {
        splitByPattern.compute(call);
      } else {
        splitByLiteral(call, delimiter);
      }
    };
  }

  /** Returns the only text that {@code pattern} matches, or nothing if that is not obvious. */
  private static byte[] toLiteral(String pattern) {
    return (pattern.matches("[\\w \t,;:/=&#@~-]++")
            ? pattern
            : pattern.matches("\\\\\\p{Punct}") ? pattern.substring(1) : "")
        .getBytes(StandardCharsets.UTF_8);
  }

  private static void splitByLiteral(Invocation call, byte[] delimiter) {
    int offset = 0;
    for (int partCount = 1; partCount != call.getInt(2, -1); partCount++) {
      int end = Utf8.indexOf(call.getData(0), call.getLength(0), offset, delimiter);
      if (end < 0) {
        break;
      }
      writeElement(call, offset, end);
      offset = end + delimiter.length;
    }
    writeElement(call, offset, call.getLength(0));
    call.setWritten();
  }

  private static void split(Invocation call, RegexMatcher matcher) {
    int limit = call.getInt(2, -1);
    int offset = 0;
    int partCount = 1;
    while (partCount != limit && matcher.find()) {
      // The empty pattern splits into characters, without an empty part at either end.
      boolean isEmptyEnd = call.getLength(1) == 0 && matcher.start() == call.getLength(0);
      if (matcher.end() > 0 && !isEmptyEnd) {
        writeElement(call, offset, matcher.start());
        offset = matcher.end();
        partCount++;
      }
    }
    writeElement(call, offset, call.getLength(0));
    call.setWritten();
  }

  private static void splitToMap(Invocation call, Regex entryRegex, Regex keyDelimiter) {
    byte[] text = call.getBytes(0);
    RegexMatcher entryDelimiter = entryRegex.createMatcher(call, text);
    int offset = 0;
    while (entryDelimiter.find()) {
      writeEntry(call, text, offset, entryDelimiter.start(), keyDelimiter);
      offset = entryDelimiter.end();
    }
    writeEntry(call, text, offset, call.getLength(0), keyDelimiter);
    MapFunctions.setWrittenMap(call);
  }

  private static void writeEntry(
      Invocation call, byte[] text, int start, int end, Regex keyDelimiter) {
    RegexMatcher matcher = keyDelimiter.createMatcher(call, text, start, end);
    if (matcher.find()) {
      writeElement(call, start, start + matcher.start());
      writeElement(call, start + matcher.end(), end);
    } else {
      writeElement(call, start, end);
      call.getWriter().writeByte(NestedEncoding.NULL);
    }
  }

  /** A group that took no part in the match has the empty range from -1 to -1. */
  private static void writeSlice(Invocation call, int start, int end) {
    call.getWriter().writeBytes(call.getData(0) + start, end - start);
  }

  private static void writeElement(Invocation call, int start, int end) {
    long view = call.getBuffer().getSlot();
    StringView.set(view, call.getData(0) + start, end - start);
    NestedEncoding.writeElement(DataType.VARCHAR, view, call.getWriter());
  }
}
