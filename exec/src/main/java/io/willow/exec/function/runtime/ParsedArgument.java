package io.willow.exec.function.runtime;

import io.willow.columnar.Vector;
import java.lang.ref.SoftReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A string argument, such as a pattern or a time zone, that is parsed again only if it changes. No
 * task's heap estimate covers a large result, so it is used under a lease and softly referenced.
 */
public final class ParsedArgument<T> {
  private static final int MAX_RETAINED_BYTES = 32 << 10;
  private static final int BYTES_PER_CHARACTER = 16;

  public record Parsed<T>(String text, T value, long heapBytes) {}

  private final int index;
  private final String defaultText;
  private final BiFunction<Invocation, String, Parsed<T>> parser;
  private @Nullable Vector lastConstant;
  private Supplier<@Nullable Parsed<T>> last = () -> null;

  public ParsedArgument(int index, Function<String, T> parser) {
    this(index, "", parser);
  }

  /** Describes an optional argument, for which {@code defaultText} stands if it is absent. */
  public ParsedArgument(int index, String defaultText, Function<String, T> parser) {
    this(
        index,
        defaultText,
        (call, text) -> {
          long heapBytes = (long) BYTES_PER_CHARACTER * text.length();
          call.reserveHeap(heapBytes);
          return new Parsed<>(text, parser.apply(text), heapBytes);
        });
  }

  /** {@code parser} reserves the heap that it uses. */
  public ParsedArgument(
      int index, String defaultText, BiFunction<Invocation, String, Parsed<T>> parser) {
    this.index = index;
    this.defaultText = defaultText;
    this.parser = parser;
  }

  public T get(Invocation call) {
    Vector vector = index < call.getArgumentCount() ? call.getArgument(index) : null;
    Parsed<T> parsed = last.get();
    if (parsed == null || vector != lastConstant) {
      String text = vector == null ? defaultText : call.getString(index);
      if (parsed == null || !text.equals(parsed.text())) {
        parsed = parseText(call, text);
      }
      lastConstant = vector != null && vector.isConstant() ? vector : null;
    }
    call.reserveHeap(parsed.heapBytes());
    return parsed.value();
  }

  private Parsed<T> parseText(Invocation call, String text) {
    Parsed<T> parsed = parser.apply(call, text);
    last =
        parsed.heapBytes() <= MAX_RETAINED_BYTES ? () -> parsed : new SoftReference<>(parsed)::get;
    return parsed;
  }
}
