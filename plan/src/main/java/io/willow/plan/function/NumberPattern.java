package io.willow.plan.function;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pattern of {@code to_number} and {@code to_char}, such as {@code S$999,999.00}. */
public final class NumberPattern {
  private static final Pattern SYNTAX =
      Pattern.compile("(MI|S)?(\\$)?((?:[09]++,?)*+)(?<!,)(\\.)?([09]*+)(\\$)?(PR|MI|S)?");

  private final String leadingSign;
  private final String prefix;
  private final List<String> groups;
  private final boolean hasPoint;
  private final int scale;
  private final String suffix;
  private final String trailingSign;
  private final DataType type;
  private final Pattern inputSyntax;

  public NumberPattern(String text) {
    Matcher parts =
        SYNTAX.matcher(text.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    if (!parts.matches() || (parts.group(3) + parts.group(5)).isEmpty()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "'" + text + "' is not a number pattern such as 'S999,999.99'");
    }
    leadingSign = Objects.toString(parts.group(1), "");
    prefix = Objects.toString(parts.group(2), "");
    groups = List.of(parts.group(3).split(",", -1));
    hasPoint = parts.group(4) != null;
    scale = parts.group(5).length();
    suffix = Objects.toString(parts.group(6), "");
    trailingSign = Objects.toString(parts.group(7), "");
    type = DataType.decimal(String.join("", groups).length() + scale, scale);
    inputSyntax =
        Pattern.compile(
            (trailingSign.equals("PR") ? "<?" : "")
                + getSignSyntax(leadingSign)
                + Pattern.quote(prefix)
                + (parts.group(3).isEmpty() ? "()" : "([\\d,\\s]*+)")
                + (hasPoint ? "\\.?" : "")
                + (scale == 0 ? "()" : "([\\d\\s]*+)")
                + Pattern.quote(suffix)
                + getSignSyntax(trailingSign));
  }

  private static String getSignSyntax(String sign) {
    return switch (sign) {
      case "S" -> "[+-]?";
      case "MI" -> "-?";
      case "PR" -> ">?";
      default -> "";
    };
  }

  public DataType getType() {
    return type;
  }

  /** Throws {@link IllegalArgumentException} if {@code text} does not match. */
  public BigDecimal parseNumber(String text) {
    Matcher parts = inputSyntax.matcher(text);
    boolean matches = parts.matches() && text.contains("<") == text.contains(">");
    String whole = matches ? parts.group(1).replaceAll("\\s", "") : "";
    String fraction = matches ? parts.group(2).replaceAll("\\s", "") : "";
    if (!hasValidGroups(whole)
        || fraction.length() > scale
        || (whole.replace(",", "") + fraction).isEmpty()) {
      throw new IllegalArgumentException("The text does not match the number pattern");
    }
    BigDecimal value = new BigDecimal(whole.replace(",", "") + "." + fraction);
    return text.chars().filter(character -> character == '-' || character == '<').count() % 2 == 1
        ? value.negate()
        : value;
  }

  /** A group of the pattern that starts with 0 needs all its digits. */
  private boolean hasValidGroups(String digits) {
    List<String> actual = List.of(digits.split(",", -1)).reversed();
    for (int index = 0; index < groups.size(); index++) {
      String expected = groups.reversed().get(index);
      int length = index < actual.size() ? actual.get(index).length() : 0;
      if (length > expected.length() || (expected.startsWith("0") && length < expected.length())) {
        return false;
      }
    }
    return actual.size() <= groups.size();
  }

  /** A value with more digits than the pattern prints as {@code #}. */
  public String formatNumber(BigDecimal value) {
    boolean isNegative = value.signum() < 0;
    boolean fits =
        value.stripTrailingZeros().scale() <= scale
            && value.abs().compareTo(BigDecimal.TEN.pow(type.precision() - scale)) < 0;
    String digits =
        fits
            ? value.abs().setScale(scale).unscaledValue().toString()
            : "#".repeat(type.precision());
    digits =
        "0".repeat(Math.max(scale - digits.length(), 0))
            + (value.signum() == 0 && scale == 0 ? "" : digits);
    digits = " ".repeat(type.precision() - digits.length()) + digits;
    StringBuilder text = new StringBuilder(trailingSign.equals("PR") && isNegative ? "<" : "");
    text.append(formatSign(leadingSign, isNegative)).append(prefix);
    int offset = 0;
    for (String group : groups) {
      if (offset > 0) {
        appendDigit(text, Character.isDigit(text.charAt(text.length() - 1)) ? ',' : ' ');
      }
      for (int end = offset + group.length(); offset < end; offset++) {
        appendDigit(
            text,
            digits.charAt(offset) == ' ' && group.startsWith("0") ? '0' : digits.charAt(offset));
      }
    }
    if (hasPoint) {
      if (!text.isEmpty() && text.charAt(text.length() - 1) == ' ') {
        text.setCharAt(text.length() - 1, '0');
      }
      text.append(scale == 0 ? ' ' : '.').append(digits, offset, digits.length());
    }
    String number = text.append(suffix).toString();
    String sign = formatSign(trailingSign, isNegative);
    int end = number.stripTrailing().length();
    return number.substring(0, end) + sign + number.substring(end);
  }

  private static String formatSign(String sign, boolean isNegative) {
    return switch (sign) {
      case "S" -> isNegative ? "-" : "+";
      case "MI" -> isNegative ? "-" : " ";
      case "PR" -> isNegative ? ">" : "  ";
      default -> "";
    };
  }

  /** A leading sign stays next to the first digit. */
  private static void appendDigit(StringBuilder text, char digit) {
    boolean followsSign =
        digit == ' ' && !text.isEmpty() && "<+-".indexOf(text.charAt(text.length() - 1)) >= 0;
    text.insert(text.length() - (followsSign ? 1 : 0), digit);
  }
}
