package io.willow.exec.expression;

import static io.willow.exec.function.comparison.SelectKernels.ANY;
import static io.willow.exec.function.comparison.SelectKernels.EQUAL;
import static io.willow.exec.function.comparison.SelectKernels.GREATER;
import static io.willow.exec.function.comparison.SelectKernels.LESS;

import io.willow.columnar.Batch;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/**
 * Tests whether the operand's 64-bit key is {@code inside} or outside an inclusive range. Every
 * comparison with a constant has this form, and so does BETWEEN, so they share one loop per type.
 */
record RangeNode(Node operand, long low, long high, boolean inside) implements Node {
  /** Returns the test of whether comparing the operand with {@code key} has one of the outcomes. */
  static RangeNode ofComparison(Node operand, int outcomes, long key) {
    boolean inside = (outcomes & EQUAL) != 0;
    int inclusive = inside ? outcomes : outcomes ^ ANY;
    long low = (inclusive & LESS) != 0 ? Long.MIN_VALUE : key;
    long high = (inclusive & GREATER) != 0 ? Long.MAX_VALUE : key;
    return new RangeNode(operand, low, high, inside);
  }

  boolean canIntersect(RangeNode other) {
    return inside && other.inside && operand.equals(other.operand);
  }

  RangeNode intersect(RangeNode other) {
    return new RangeNode(operand, Math.max(low, other.low), Math.min(high, other.high), true);
  }

  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    Vector input = operand.evaluate(batch, scratch);
    long validity = input.mayHaveNulls() ? Validity.allocateAllValid(batch.rowLimit(), scratch) : 0;
    RowSets.copyNulls(input, batch, validity);
    return RowSets.toBooleans(
        batch,
        RowSets.selectRange(input, batch, low, high, inside, scratch),
        true,
        validity,
        scratch);
  }

  @Override
  public Batch select(Batch batch, boolean expected, Scratch scratch) {
    return RowSets.selectRange(
        operand.evaluate(batch, scratch), batch, low, high, inside == expected, scratch);
  }
}
