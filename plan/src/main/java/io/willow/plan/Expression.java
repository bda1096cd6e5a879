package io.willow.plan;

import io.willow.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression over the columns of one input. */
public sealed interface Expression {
  DataType type();

  /** The input column at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expression {}

  /** A constant, as a Java object that {@link io.willow.columnar.Values} can write. */
  record Literal(@Nullable Object value, DataType type) implements Expression {}

  /** A call of a scalar function. */
  record Call(ScalarFunction function, List<Expression> arguments, DataType type)
      implements Expression {
    public Call {
      arguments = List.copyOf(arguments);
    }
  }
}
