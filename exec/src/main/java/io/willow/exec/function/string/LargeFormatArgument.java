package io.willow.exec.function.string;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.TextChunks;
import io.willow.memory.NativeMemory;
import java.util.Formattable;
import java.util.FormattableFlags;
import java.util.Formatter;
import java.util.function.UnaryOperator;

/** A string for {@code format_string} that exceeds every width and precision. It stays off heap. */
record LargeFormatArgument(Invocation call, int index) implements Formattable {
  @Override
  public void formatTo(Formatter formatter, int flags, int width, int precision) {
    UnaryOperator<String> conversion =
        text ->
            (flags & FormattableFlags.UPPERCASE) == 0 ? text : text.toUpperCase(formatter.locale());

    if (precision < 0) {
      formatter.flush();
      TextChunks.writeConverted(call, index, conversion);
      return;
    }
    byte[] prefix = NativeMemory.toByteArray(call.getData(index), Invocation.MAX_SMALL_VALUE_BYTES);
    String text = conversion.apply(new String(prefix, UTF_8).substring(0, precision));
    String padding = " ".repeat(Math.max(0, width - text.length()));
    formatter.format(
        "%s", (flags & FormattableFlags.LEFT_JUSTIFY) == 0 ? padding + text : text + padding);
  }
}
