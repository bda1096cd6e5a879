package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createString;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Lists;
import java.util.List;

/** Applies string functions to binary values, by mapping each byte to one character. */
final class BinaryStrings {
  private static final Expression CHARSET = createString("ISO-8859-1");

  private BinaryStrings() {}

  /** Values after the first may also be NULL. */
  static boolean areAllBinary(List<Expression> values) {
    return !values.isEmpty()
        && values.getFirst().type().equals(DataType.BINARY)
        && values.stream()
            .allMatch(
                value ->
                    value.type().equals(DataType.BINARY)
                        || (value instanceof Literal literal && literal.value() == null));
  }

  static Expression toCharacters(Expression binary) {
    return createCall(ScalarFunction.DECODE, binary, CHARSET);
  }

  static Expression toBinary(Expression characters) {
    return createCall(ScalarFunction.ENCODE, characters, CHARSET);
  }

  /** Binds LPAD, RPAD or OVERLAY, which count bytes if all their strings are binary. */
  static Expression createEdit(ScalarFunction function, List<Expression> arguments) {
    if (!areAllBinary(Lists.filter(arguments, argument -> !argument.type().isInteger()))) {
      return createCall(function, arguments);
    }
    List<Expression> operands =
        Lists.map(
            arguments,
            argument ->
                argument.type().equals(DataType.BINARY) ? toCharacters(argument) : argument);
    boolean lacksPadding = function != ScalarFunction.OVERLAY && operands.size() == 2;
    return toBinary(
        createCall(
            function,
            lacksPadding ? Lists.concat(operands, List.of(createString("\0"))) : operands));
  }
}
