package io.willow.sql.parser;

import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;
import io.willow.sql.syntax.Span;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Builds literals and named parameters with Spark SQL's types. */
record ConstantBuilder(ParseContext context) {
  private static final Pattern NUMBER =
      Pattern.compile("(?i)(-?[\\d.]{1,1000}(e[+-]?\\d{1,3})?)(|[lsydf]|bd)");
  private static final Pattern TIME_WITH_ZONE = Pattern.compile(":[\\d.]+\\s*[A-Za-z+-]");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?s)\\\\(u\\p{XDigit}{4}|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4}|[01][0-7]{2}|.)|''|\"\"");

  static boolean isLiteralToken(Token token) {
    return token.getType() == STRING_LITERAL
        || (token.getType() >= BIGINT_LITERAL && token.getType() <= BIGDECIMAL_LITERAL);
  }

  /** Builds an expression whose only token satisfies {@link #isLiteralToken}. */
  Constant buildLiteralToken(ExpressionContext tree) {
    String text = tree.start.getText();
    return new Constant(
        ParseContext.getSpan(tree),
        tree.start.getType() == STRING_LITERAL
            ? Expressions.createString(decodeString(text))
            : parseNumber(tree, text));
  }

  ExpressionNode buildConstant(ConstantContext tree) {
    Span span = ParseContext.getSpan(tree);
    return switch (tree) {
      case NullLiteralContext _ -> new Constant(span, Expressions.UNTYPED_NULL);
      case BooleanLiteralContext _ ->
          new Constant(span, tree.start.getType() == TRUE ? Expressions.TRUE : Expressions.FALSE);
      case NumericLiteralContext _ -> new Constant(span, parseNumber(tree, tree.getText()));
      case StringLiteralContext string ->
          new Constant(span, Expressions.createString(readString(string.stringLit())));
      case IntervalLiteralContext interval -> buildInterval(interval.interval());
      case TypeConstructorContext typed -> buildTypedLiteral(typed);
      default ->
          FragmentParser.findArgument(tree, context) instanceof ExpressionNode argument
              ? argument
              : new Constant(span, Expressions.createString(readParameter(tree)));
    };
  }

  /** Returns the constants of a PARTITION clause, by column. */
  Map<String, Expression> readPartition(
      @Nullable PartitionSpecContext tree, boolean allowsDynamicColumns) {
    Map<String, Expression> constants = new LinkedHashMap<>();
    Set<String> columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (PartitionValContext item :
        tree == null ? List.<PartitionValContext>of() : tree.partitionVal()) {
      String column = context.readName(item.identifier());
      if (!columns.add(column)) {
        throw context.createInvalid(item, "The partition column " + column + " is named twice");
      } else if (item.constant() != null) {
        constants.put(column, readPartitionValue(item.constant()));
      } else if (!allowsDynamicColumns || item.DEFAULT() != null) {
        throw context.createInvalid(item, "The partition column " + column + " needs a constant");
      }
    }
    return constants;
  }

  /** A typed literal stays a cast of its text, since its value depends on the session. */
  Expression readPartitionValue(ConstantContext tree) {
    return switch (buildConstant(tree)) {
      case Constant constant -> constant.literal();
      case Cast(_, Constant text, DataType type, _) ->
          new Expression.Call(ScalarFunction.CAST, List.of(text.literal()), type);
      default -> throw context.createUnsupported(tree, "An interval as a partition value");
    };
  }

  /** Adjacent strings are one string. */
  String readString(StringLitContext tree) {
    return tree.singleStringLit().stream().map(this::readString).collect(joining());
  }

  String readString(SingleStringLitContext tree) {
    return tree.parameterMarker() != null ? readParameter(tree) : decodeString(tree.getText());
  }

  long readLong(IntegerValueContext tree) {
    String text = tree instanceof IntegerValContext ? tree.getText() : readParameter(tree);
    if (!text.matches("\\d{1,18}")) {
      throw context.createInvalid(tree, "Expected an integer of at most 18 digits, got " + text);
    }
    return Long.parseLong(text);
  }

  private String readParameter(ParserRuleContext marker) {
    if (FragmentParser.findArgument(marker, context)
            instanceof Constant(_, Literal(Object argument, _))
        && argument != null) {
      return argument.toString();
    }
    if (marker.start.getType() == QUESTION) {
      throw context.createError(
          ErrorCode.UNSUPPORTED, marker, "The parameter ? is not supported; write :name");
    }
    String name = marker.stop.getText().replace("`", "");
    String value = context.parameters.get(name);
    if (value == null) {
      throw context.createInvalid(
          marker,
          "The parameter %1$s has no value; pass --param %1$s=VALUE. In a view, write ${%1$s}"
              .formatted(name));
    }
    return value;
  }

  String decodeString(String text) {
    char quote = text.charAt(0);
    if (quote == 'r' || quote == 'R') {
      return text.substring(2, text.length() - 1);
    }
    String body = text.substring(1, text.length() - 1);
    return context.settings.hasRawStrings() || (body.indexOf('\\') < 0 && body.indexOf(quote) < 0)
        ? body
        : ESCAPE
            .matcher(body)
            .replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match, quote)));
  }

  private String decodeEscape(MatchResult match, char quote) {
    return switch (match.group(1)) {
      case null -> match.group().charAt(0) == quote ? String.valueOf(quote) : match.group();
      case "%", "_" -> match.group();
      case "0", "b", "n", "r", "t", "\\", "'", "\"" -> match.group().translateEscapes();
      case String octal when octal.length() == 3 -> match.group().translateEscapes();
      case String code when code.length() > 3 ->
          Character.toString(Integer.parseInt(code, 1, code.length(), 16));

      case String character -> character.equals("Z") ? "\032" : character;
    };
  }

  private ExpressionNode buildTypedLiteral(TypeConstructorContext tree) {
    Span span = ParseContext.getSpan(tree);
    String text = decodeString(tree.singleStringLitWithoutMarker().getText());
    return switch (tree.start.getType()) {
      case INTERVAL -> new IntervalConstant(span, text, null, null);
      case BINARY_HEX -> {
        if (!text.matches("\\p{XDigit}*")) {
          throw createInvalidLiteral(tree);
        }
        byte[] bytes = HexFormat.of().parseHex(text.length() % 2 == 0 ? text : "0" + text);
        yield new Constant(span, new Literal(bytes, DataType.BINARY));
      }
      case DATE, TIMESTAMP, TIMESTAMP_LTZ, TIMESTAMP_NTZ ->
          new Cast(
              span,
              new Constant(span, Expressions.createString(text)),
              tree.start.getType() == TIMESTAMP && TIME_WITH_ZONE.matcher(text).find()
                  ? DataType.TIMESTAMP
                  : new TypeParser(context).readSimpleType(tree.literalType()),
              /* isTry= */ false);
      default -> throw context.createUnsupported(tree, "A literal of type " + tree.start.getText());
    };
  }

  IntervalConstant buildInterval(IntervalContext tree) {
    Span span = ParseContext.getSpan(tree);
    if (tree.errorCapturingMultiUnitsInterval()
        instanceof ErrorCapturingMultiUnitsIntervalContext units) {
      if (units.unitToUnitInterval() != null) {
        throw createInvalidLiteral(tree);
      }
      String text =
          IntStream.range(0, units.body.unit.size())
              .mapToObj(
                  index ->
                      readIntervalValue(units.body.intervalValue(index))
                          + " "
                          + units.body.unit.get(index).getText())
              .collect(joining(" "));
      return new IntervalConstant(span, text, null, null);
    }
    ErrorCapturingUnitToUnitIntervalContext range = tree.errorCapturingUnitToUnitInterval();
    if (range.error1 != null || range.error2 != null) {
      throw createInvalidLiteral(tree);
    }
    return new IntervalConstant(
        span,
        readIntervalValue(range.body.value),
        range.body.from.getText().toUpperCase(Locale.ROOT),
        range.body.to.getText().toUpperCase(Locale.ROOT));
  }

  /** Merges a sign before a string with the sign in it. */
  private String readIntervalValue(IntervalValueContext tree) {
    String text =
        tree.stringLit() == null ? tree.stop.getText() : readString(tree.stringLit()).strip();
    if (tree.MINUS() == null) {
      return text;
    }
    return text.startsWith("-") ? text.substring(1) : "-" + text.replaceFirst("^\\+", "");
  }

  private Literal parseNumber(ParserRuleContext tree, String text) {
    if (isSmallInteger(text)) {
      return new Literal(Integer.valueOf(text), DataType.INTEGER);
    }
    Matcher matcher = NUMBER.matcher(text);
    if (!matcher.matches()) {
      throw createInvalidLiteral(tree);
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
    try {
      return switch (suffix) {
        case "" -> new Literal(value.intValueExact(), DataType.INTEGER);
        case "Y" -> new Literal((int) value.byteValueExact(), DataType.TINYINT);
        case "S" -> new Literal((int) value.shortValueExact(), DataType.SMALLINT);
        case "L" -> new Literal(value.longValueExact(), DataType.BIGINT);
        // BigDecimal has no negative zero.
        case "F" -> new Literal(Float.valueOf(matcher.group(1)), DataType.FLOAT);
        case "D" -> new Literal(Double.valueOf(matcher.group(1)), DataType.DOUBLE);
        default -> {
          BigDecimal decimal = value.setScale(Math.max(0, value.scale()));
          yield new Literal(
              decimal,
              DataType.decimal(Math.max(decimal.precision(), decimal.scale()), decimal.scale()));
        }
      };
    } catch (IllegalArgumentException | ArithmeticException outOfRange) {
      throw createInvalidLiteral(tree);
    }
  }

  /** Most numbers have at most nine digits and nothing else, and so need no pattern. */
  private static boolean isSmallInteger(String text) {
    boolean isSmall = !text.isEmpty() && text.length() <= 9;
    for (int offset = 0; isSmall && offset < text.length(); offset++) {
      isSmall = text.charAt(offset) >= '0' && text.charAt(offset) <= '9';
    }
    return isSmall;
  }

  private RuntimeException createInvalidLiteral(ParserRuleContext tree) {
    return context.createError(
        ErrorCode.SYNTAX_ERROR, tree, "Invalid literal: " + context.getText(tree));
  }
}
