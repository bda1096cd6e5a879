package io.willow.exec.function.datetime;

import io.willow.columnar.ByteWriter;
import io.willow.exec.function.runtime.Dates;
import io.willow.memory.NativeMemory;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A datetime pattern of fixed-width numbers and separators, such as {@code yyyy-MM-dd HH:mm:ss}. It
 * formats and parses bytes directly, and leaves every unusual value to {@link DatePattern}.
 */
final class DigitPattern {
  private static final String LETTERS = "yMdHms";
  private static final Pattern SUPPORTED =
      Pattern.compile("(yyyy)?[-/]?(MM)?[-/]?(dd)?(?:[- ]|'T')?(HH)?:?(mm|00)?:?(ss|00)?");
  private static final int MAX_YEAR = 9999;

  /** For each byte of the text, a separator or the complemented index of its letter. */
  private final int[] layout;

  private final int[] fields = new int[LETTERS.length()];

  private DigitPattern(String pattern) {
    layout =
        pattern
            .replace("'", "")
            .chars()
            .map(
                character ->
                    LETTERS.indexOf(character) < 0 ? character : ~LETTERS.indexOf(character))
            .toArray();
  }

  static @Nullable DigitPattern tryCompile(String pattern) {
    return SUPPORTED.matcher(pattern).matches() ? new DigitPattern(pattern) : null;
  }

  boolean tryFormat(long epochMicros, ByteWriter writer) {
    LocalDate date = LocalDate.ofEpochDay(Dates.toEpochDay(epochMicros));
    if (date.getYear() < 0 || date.getYear() > MAX_YEAR) {
      return false;
    }
    int seconds = Dates.getSecondOfDay(epochMicros);
    fields[0] = date.getYear();
    fields[1] = date.getMonthValue();
    fields[2] = date.getDayOfMonth();
    fields[3] = seconds / 3600;
    fields[4] = seconds / 60 % 60;
    fields[5] = seconds % 60;
    long text = writer.reserve(layout.length);
    for (int offset = layout.length - 1; offset >= 0; offset--) {
      int character = layout[offset];
      if (character < 0) {
        int field = ~character;
        character = '0' + fields[field] % 10;
        fields[field] /= 10;
      }
      NativeMemory.putByte(text + offset, (byte) character);
    }
    return true;
  }

  /** Returns null unless the text matches, has a year, a month and a day, and is in range. */
  @Nullable LocalDateTime tryParse(long text, int length) {
    if (length != layout.length) {
      return null;
    }
    Arrays.fill(fields, 0);
    for (int offset = 0; offset < length; offset++) {
      int character = NativeMemory.getByte(text + offset) & 0xFF;
      if (layout[offset] < 0 && character >= '0' && character <= '9') {
        fields[~layout[offset]] = 10 * fields[~layout[offset]] + character - '0';
      } else if (character != layout[offset]) {
        return null;
      }
    }
    boolean isInRange =
        fields[0] > 0
            && fields[1] >= 1
            && fields[1] <= 12
            && fields[2] >= 1
            && fields[2] <= YearMonth.of(fields[0], fields[1]).lengthOfMonth()
            && fields[3] < 24
            && fields[4] < 60
            && fields[5] < 60;
    return isInRange
        ? LocalDateTime.of(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5])
        : null;
  }
}
