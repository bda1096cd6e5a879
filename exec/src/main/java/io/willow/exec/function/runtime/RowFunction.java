package io.willow.exec.function.runtime;

import io.willow.columnar.Batch;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import io.willow.plan.expression.EvaluationMode;
import java.time.DateTimeException;

/**
 * A kernel that computes one row at a time. It reports errors by throwing {@link
 * ArithmeticException}, {@link DateTimeException} or {@link IllegalArgumentException}, which become
 * user errors that show the arguments.
 */
public interface RowFunction extends Kernel {
  /** Reads the arguments of the current row from {@code call} and stores the result there. */
  void compute(Invocation call);

  @Override
  default void apply(Batch arguments, Vector result, Scratch scratch) {
    Invocation call = new Invocation(arguments, result, scratch);
    try (call) {
      for (int index = 0; index < arguments.rowCount(); index++) {
        call.moveTo(arguments.rowAt(index));
        compute(call);
      }
    } catch (ArithmeticException e) {
      throw RowException.overflow(call.getRow(), result.type());
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new RowException(
          ErrorCode.INVALID_ARGUMENT, call.getRow(), String.valueOf(e.getMessage()));
    } catch (StackOverflowError _) {
      // Libraries parse date patterns and XPath expressions recursively.
      throw new RowException(
          ErrorCode.LIMIT_EXCEEDED, call.getRow(), "An argument is nested too deeply");
    }
  }

  @Override
  default boolean isExpensive() {
    return true;
  }

  /** Returns this function, which outside ANSI mode gives NULL instead of its errors. */
  default RowFunction applyErrorMode(BoundCall bound) {
    if (bound.errorMode() == EvaluationMode.ErrorMode.ANSI) {
      return this;
    }
    return call -> {
      try {
        compute(call);
      } catch (ArithmeticException | DateTimeException | IllegalArgumentException e) {
        call.setNull();
      } catch (RowException e) {
        if (e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
          throw e;
        }
        call.setNull();
      }
    };
  }

  /** Returns {@code function}; this gives a lambda the type {@link NullAware}. */
  static RowFunction nullAware(NullAware function) {
    return function;
  }

  /** A row function that is also called for rows with NULL arguments. */
  interface NullAware extends RowFunction {
    @Override
    default boolean acceptsNulls() {
      return true;
    }
  }
}
