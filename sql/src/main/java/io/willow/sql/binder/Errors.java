package io.willow.sql.binder;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.List;

/** Creates binding errors. {@link Environment#locateErrors} adds their positions. */
final class Errors {
  private Errors() {}

  static WillowException createInvalid(String message) {
    return new WillowException(ErrorCode.INVALID_QUERY, message);
  }

  static WillowException createUnsupported(String construct) {
    return new WillowException(ErrorCode.UNSUPPORTED, construct + " is not supported");
  }

  static void checkArgumentCount(String function, List<?> arguments, int minimum, int maximum) {
    if (arguments.size() < minimum || arguments.size() > maximum) {
      throw createArgumentCountError(function, arguments, minimum, maximum);
    }
  }

  static WillowException createArgumentCountError(
      String function, List<?> arguments, int minimum, int maximum) {
    return createInvalid(
        function
            + " takes "
            + (minimum == maximum ? minimum : minimum + " to " + maximum)
            + " arguments, got "
            + arguments.size());
  }
}
