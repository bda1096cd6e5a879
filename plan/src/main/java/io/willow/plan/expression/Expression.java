package io.willow.plan.expression;

import io.willow.columnar.DataType;
import io.willow.plan.CancellableThread;
import io.willow.plan.function.ScalarFunction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A scalar expression over the columns of one input. */
public sealed interface Expression {
  DataType type();

  /** Returns the expression with every column index replaced by its image under {@code mapping}. */
  default Expression mapColumns(IntUnaryOperator mapping) {
    return switch (this) {
      case Literal literal -> literal;
      case ColumnReference column ->
          new ColumnReference(mapping.applyAsInt(column.index), column.type);
      case Call call ->
          new Call(
              call.function,
              call.arguments.stream().map(argument -> argument.mapColumns(mapping)).toList(),
              call.type);
    };
  }

  /** The input column at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expression {
    /** Planning hashes columns constantly, and the type would add only cost. */
    @Override
    public int hashCode() {
      CancellableThread.checkCancellation();
      return index;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ColumnReference column
          && index == column.index
          && type.equals(column.type);
    }
  }

  /** A constant, as a Java object that {@link io.willow.columnar.Values} can write. */
  record Literal(@Nullable Object value, DataType type) implements Expression {
    /** Compares byte arrays by content. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Literal literal
          && type.equals(literal.type)
          && Objects.deepEquals(value, literal.value);
    }

    @Override
    public int hashCode() {
      return Arrays.deepHashCode(new Object[] {value, type});
    }
  }

  /** A call of a scalar function. */
  record Call(ScalarFunction function, List<Expression> arguments, DataType type)
      implements Expression {
    public Call {
      CancellableThread.checkCancellation();
      arguments = List.copyOf(arguments);
    }

    @Override
    public List<Expression> arguments() {
      CancellableThread.checkCancellation();
      return arguments;
    }
  }
}
