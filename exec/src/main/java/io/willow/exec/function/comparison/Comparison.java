package io.willow.exec.function.comparison;

import static io.willow.exec.function.comparison.SelectKernels.ANY;
import static io.willow.exec.function.comparison.SelectKernels.EQUAL;
import static io.willow.exec.function.comparison.SelectKernels.GREATER;
import static io.willow.exec.function.comparison.SelectKernels.LESS;

import io.willow.columnar.Batch;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.function.runtime.PredicateKernel;
import io.willow.memory.Scratch;
import io.willow.plan.function.ScalarFunction;

/**
 * Compares two arguments of the same type.
 *
 * @param outcomes the {@link SelectKernels} mask of the outcomes that count as true
 */
public record Comparison(int outcomes) implements PredicateKernel {
  /** Returns the mask of a comparison operator, or 0 for any other function. */
  public static int getOutcomes(ScalarFunction function) {
    return switch (function) {
      case EQUAL -> EQUAL;
      case NOT_EQUAL -> LESS | GREATER;
      case LESS_THAN -> LESS;
      case LESS_THAN_OR_EQUAL -> LESS | EQUAL;
      case GREATER_THAN -> GREATER;
      case GREATER_THAN_OR_EQUAL -> GREATER | EQUAL;
      default -> 0;
    };
  }

  /** Compares the non-null values at two addresses in SQL order. */
  public static int compareValues(PhysicalType type, long left, long right) {
    return switch (type) {
      case INT128 -> Int128.compare(left, right);
      case VIEW -> StringView.compare(left, right);
      default ->
          Long.compare(SelectKernels.readKey(type, left), SelectKernels.readKey(type, right));
    };
  }

  @Override
  public int select(Batch arguments, boolean expected, long selected, Scratch scratch) {
    Vector left = arguments.column(0);
    Vector right = arguments.column(1);
    return SelectKernels.selectCompared(
        left.physicalType(),
        expected ? outcomes : outcomes ^ ANY,
        left.values(),
        Vectors.valueIndexes(left, arguments, scratch),
        right.values(),
        Vectors.valueIndexes(right, arguments, scratch),
        Selection.toArray(arguments.selection()),
        arguments.rowCount(),
        selected);
  }
}
