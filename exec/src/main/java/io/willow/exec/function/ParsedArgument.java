package io.willow.exec.function;

import io.willow.columnar.Vector;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A string argument, such as a pattern or a time zone, that is parsed again only if it changes. */
final class ParsedArgument<T> {
  private final int index;
  private final String defaultText;
  private final Function<String, T> parser;
  private @Nullable Vector lastConstant;
  private @Nullable String lastText;
  private @Nullable T parsed;

  ParsedArgument(int index, Function<String, T> parser) {
    this(index, "", parser);
  }

  /** Describes an optional argument, for which {@code defaultText} stands if it is absent. */
  ParsedArgument(int index, String defaultText, Function<String, T> parser) {
    this.index = index;
    this.defaultText = defaultText;
    this.parser = parser;
  }

  T get(Invocation call) {
    Vector vector = index < call.getArgumentCount() ? call.getArgument(index) : null;
    if (parsed != null && vector == lastConstant) {
      return parsed;
    }
    String text = vector == null ? defaultText : call.getString(index);
    if (parsed == null || !text.equals(lastText)) {
      parsed = parser.apply(text);
      lastText = text;
    }
    lastConstant = vector != null && vector.isConstant() ? vector : null;
    return parsed;
  }
}
