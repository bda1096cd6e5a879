package io.willow.sql.parser;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Literal;
import io.willow.plan.IntervalUnit;
import io.willow.sql.logical.Expressions;
import io.willow.sql.parser.Token.Kind;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses literals and named parameters with Spark SQL's types. */
record ConstantParser(TokenStream tokens, Map<String, String> parameters) {
  private static final List<String> RANGE_UNITS =
      List.of("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND");
  private static final Pattern NUMBER =
      Pattern.compile("(?i)(-?[\\d.]+(e[+-]?\\d{1,3})?)(|[lsydf]|bd)");

  /** The numbers that fit their integer type only with a minus. */
  private static final Pattern MINIMUM_MAGNITUDE =
      Pattern.compile("(?i)128Y|32768S|2147483648|9223372036854775808L?");

  /** Reads the next constant, or nothing if the next token does not start one. */
  @Nullable Expression readConstant() {
    Token token = tokens.peekToken(0);
    Token next = tokens.peekToken(1);
    try {
      if (token.kind() == Kind.STRING) {
        StringBuilder text = new StringBuilder();
        while (tokens.peekToken(0).kind() == Kind.STRING) {
          text.append(tokens.readToken().text());
        }
        return new Literal(text.toString(), DataType.VARCHAR);
      }
      if (token.kind() == Kind.NUMBER) {
        return parseNumber(tokens.readToken().text());
      }
      if (token.isAnyOf("-")
          && next.kind() == Kind.NUMBER
          && MINIMUM_MAGNITUDE.matcher(next.text()).matches()
          && tokens
              .peekToken(-1)
              .isAnyOf("(", ",", "=", "<", ">", "<=", ">=", "<>", "!=", "SELECT", "THEN", "ELSE")) {
        tokens.skipTokens(2);
        return parseNumber("-" + next.text());
      }
      if (tokens.acceptKeywords(":")) {
        return readParameter();
      }
      if (token.isAnyOf("INTERVAL") && (isLiteralText(next) || isIntervalPartAt(1))) {
        return readInterval();
      }
      if (next.kind() == Kind.STRING && tokens.acceptKeywords("X")) {
        return new Literal(HexFormat.of().parseHex(tokens.readToken().text()), DataType.BINARY);
      }
      if (isLiteralText(next)
          && token.isAnyOf("DATE", "TIMESTAMP", "TIMESTAMP_NTZ", "TIMESTAMP_LTZ")) {
        DataType type = TypeParser.readType(tokens);
        return Expressions.createCast(
            new Literal(tokens.readToken().text(), DataType.VARCHAR), type);
      }
      return null;
    } catch (IllegalArgumentException | ArithmeticException failure) {
      throw tokens.createError(
          ErrorCode.SYNTAX_ERROR, token, "Invalid literal: " + failure.getMessage());
    }
  }

  /** {@code DATE "2026-03-01"} is a literal, but {@code date "day"} is a column with an alias. */
  private static boolean isLiteralText(Token token) {
    return token.kind() == Kind.STRING
        || (token.kind() == Kind.DOUBLE_QUOTED && token.text().matches("-?\\d+[- ].*"));
  }

  private Literal readParameter() {
    String name = tokens.readName();
    String value = parameters.get(name);
    if (value == null) {
      throw tokens.createError(
          ErrorCode.INVALID_QUERY,
          tokens.peekToken(-2),
          "The parameter "
              + name
              + " has no value; pass --param "
              + name
              + "=VALUE. In a view, write ${"
              + name
              + "}");
    }
    return tokens.peekToken(-3).isAnyOf("LIMIT", "OFFSET")
        ? parseNumber(value)
        : new Literal(value, DataType.VARCHAR);
  }

  private static Literal parseNumber(String text) {
    Matcher matcher = NUMBER.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(text);
    }
    BigDecimal value = new BigDecimal(matcher.group(1));
    String suffix = matcher.group(3).toUpperCase(Locale.ROOT);
    if (suffix.isEmpty()) {
      int bitCount = value.toBigInteger().bitLength();
      suffix =
          matcher.group(2) != null
              ? "D"
              : text.contains(".") || bitCount >= Long.SIZE
                  ? "BD"
                  : bitCount >= Integer.SIZE ? "L" : "";
    }
    return switch (suffix) {
      case "" -> new Literal(value.intValueExact(), DataType.INTEGER);
      case "Y" -> new Literal((int) value.byteValueExact(), DataType.TINYINT);
      case "S" -> new Literal((int) value.shortValueExact(), DataType.SMALLINT);
      case "L" -> new Literal(value.longValueExact(), DataType.BIGINT);
      case "F" -> new Literal(value.floatValue(), DataType.FLOAT);
      case "D" -> new Literal(value.doubleValue(), DataType.DOUBLE);
      default -> {
        BigDecimal decimal = value.setScale(Math.max(0, value.scale()));
        yield new Literal(
            decimal,
            DataType.decimal(Math.max(decimal.precision(), decimal.scale()), decimal.scale()));
      }
    };
  }

  private boolean isIntervalPartAt(int distance) {
    int amountDistance = tokens.peekToken(distance).isAnyOf("-", "+") ? distance + 1 : distance;
    Kind kind = tokens.peekToken(amountDistance).kind();
    return (kind == Kind.NUMBER || kind == Kind.STRING || kind == Kind.DOUBLE_QUOTED)
        && IntervalUnit.findByName(tokens.peekToken(amountDistance + 1).getKeyword()).isPresent();
  }

  /** Rewrites, for example, {@code '1 2:30' DAY TO MINUTE} as {@code 1 DAY 2 HOUR 30 MINUTE}. */
  private String readIntervalRange() {
    String text = tokens.readToken().text().strip();
    int firstUnit = RANGE_UNITS.indexOf(tokens.readToken().getKeyword());
    tokens.expectKeyword("TO");
    int lastUnit = RANGE_UNITS.indexOf(tokens.readToken().getKeyword());
    String[] amounts = text.replaceFirst("^[+-]", "").split("[- :]");
    if (firstUnit < 0 || amounts.length != lastUnit - firstUnit + 1) {
      throw new IllegalArgumentException("'" + text + "' does not match the interval's units");
    }
    return IntStream.range(0, amounts.length)
        .mapToObj(
            index ->
                (text.startsWith("-") ? "-" : "")
                    + amounts[index]
                    + " "
                    + RANGE_UNITS.get(firstUnit + index))
        .collect(joining(" "));
  }

  private Expression readInterval() {
    tokens.expectKeyword("INTERVAL");
    if (tokens.peekToken(2).isAnyOf("TO")) {
      return IntervalLiteral.parseInterval(readIntervalRange());
    }
    StringBuilder text = new StringBuilder(isIntervalPartAt(0) ? "" : tokens.readToken().text());
    while (isIntervalPartAt(0)) {
      text.append(!tokens.acceptKeywords("+") && tokens.acceptKeywords("-") ? " -" : " ")
          .append(tokens.readToken().text())
          .append(' ')
          .append(tokens.readToken().text());
    }
    return IntervalLiteral.parseInterval(text.toString());
  }
}
