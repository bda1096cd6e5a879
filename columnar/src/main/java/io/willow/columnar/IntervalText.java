package io.willow.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of intervals, such as {@code INTERVAL '1 02:30' DAY TO MINUTE}. */
public final class IntervalText {
  private static final Pattern LITERAL =
      Pattern.compile("(?is)INTERVAL\\s+([+-]?)'(.*)'\\s+(\\w+)(?:\\s+TO\\s+(\\w+))?");

  private IntervalText() {}

  /** Formats the months or microseconds {@code value} as a cast to a string does. */
  public static String formatInterval(DataType type, long value) {
    StringBuilder text = new StringBuilder(value < 0 ? "INTERVAL '-" : "INTERVAL '");
    long rest = value;
    for (IntervalField field : EnumSet.range(type.startField(), type.endField())) {
      long amount = Math.abs(rest / field.getLength());
      rest %= field.getLength();
      text.append(field == type.startField() ? "" : getSeparator(field))
          .append(amount < 10 && field.compareTo(IntervalField.DAY) > 0 ? "0" : "")
          .append(amount);
    }
    if (type.endField() == IntervalField.SECOND && rest != 0) {
      text.append(
          BigDecimal.valueOf(Math.abs(rest), 6).stripTrailingZeros().toPlainString().substring(1));
    }
    return text.append('\'').append(type.toString().substring("INTERVAL".length())).toString();
  }

  /**
   * Parses a whole literal with the fields of {@code type}, or its quoted part.
   *
   * @return the months or microseconds
   * @throws IllegalArgumentException if {@code text} is malformed
   * @throws ArithmeticException if the value is out of range
   */
  public static long parseInterval(DataType type, String text) {
    Matcher literal = LITERAL.matcher(text.strip());
    if (!literal.matches()) {
      return parseAmounts(type, text.strip());
    }
    String fields = literal.group(3) + (literal.group(4) == null ? "" : " TO " + literal.group(4));
    if (!type.toString().equalsIgnoreCase("INTERVAL " + fields)) {
      throw newMismatch(type, text);
    }
    long value = parseAmounts(type, literal.group(2));
    return literal.group(1).equals("-") ? Math.negateExact(value) : value;
  }

  private static long parseAmounts(DataType type, String text) {
    boolean isNegative = text.startsWith("-");
    int offset = isNegative || text.startsWith("+") ? 1 : 0;
    BigDecimal total = BigDecimal.ZERO;
    for (IntervalField field : EnumSet.range(type.startField(), type.endField())) {
      int end =
          field == type.endField()
              ? text.length()
              : text.indexOf(getSeparator(getNext(field)), offset);
      String digits = end < 0 ? "" : text.substring(offset, end);
      if (!digits.matches(
          field == IntervalField.SECOND ? "\\d{1,13}(\\.\\d{1,9})?" : "\\d{1,12}")) {
        throw newMismatch(type, text);
      }
      BigDecimal amount = new BigDecimal(digits);
      int limit = field == IntervalField.MONTH ? 12 : field == IntervalField.HOUR ? 24 : 60;
      if (field != type.startField() && amount.longValue() >= limit) {
        throw newMismatch(type, text);
      }
      total = total.add(amount.multiply(BigDecimal.valueOf(field.getLength())));
      offset = end + 1;
    }
    BigInteger value = (isNegative ? total.negate() : total).toBigInteger();
    return type.startField().countsMonths() ? value.intValueExact() : value.longValueExact();
  }

  @SuppressWarnings("EnumOrdinal")
  private static IntervalField getNext(IntervalField field) {
    return IntervalField.values()[field.ordinal() + 1];
  }

  private static String getSeparator(IntervalField following) {
    return following == IntervalField.MONTH ? "-" : following == IntervalField.HOUR ? " " : ":";
  }

  private static IllegalArgumentException newMismatch(DataType type, String text) {
    return new IllegalArgumentException("'" + text + "' is not a value of type " + type);
  }
}
