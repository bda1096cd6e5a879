package io.willow.exec.function.collection;

import io.willow.exec.accumulator.HyperLogLogEstimator;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.ElementCursor;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * {@code approx_count_distinct} with any number of registers, over the set of a group's entries.
 */
public final class HyperLogLogFunctions {
  private static final int RANK_BITS = 6;

  private HyperLogLogFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case REGISTER_ENTRY -> HyperLogLogFunctions::computeEntry;
      case ESTIMATE_CARDINALITY -> HyperLogLogFunctions::estimateCardinality;
      default -> null;
    };
  }

  private static void computeEntry(Invocation call) {
    long hash = call.getLong(0);
    int indexBits = call.getInt(1);
    call.setInteger(
        ((hash >>> (Long.SIZE - indexBits)) << RANK_BITS)
            | HyperLogLogEstimator.computeRank(hash, indexBits));
  }

  /** A set is in ascending order, so each entry of a register replaces the preceding one. */
  private static void estimateCardinality(Invocation call) {
    int emptyCount = 1 << call.getInt(1);
    double weightSum = 0;
    double lastWeight = 0;
    int lastRegister = -1;
    for (ElementCursor cursor =
            new ElementCursor(call.getType(0), call.getAddress(0), call.getBuffer().next());
        cursor.advance(); ) {
      int entry = cursor.isNull() ? 0 : NativeMemory.getInt(cursor.getValue());
      if (entry >> RANK_BITS != lastRegister) {
        lastRegister = entry >> RANK_BITS;
        weightSum += lastWeight;
        emptyCount--;
      }
      lastWeight = HyperLogLogEstimator.computeWeight(entry & ((1 << RANK_BITS) - 1));
    }
    call.setInteger(
        HyperLogLogEstimator.getInstance(call.getInt(1))
            .estimateCardinality(emptyCount, weightSum + lastWeight + emptyCount));
  }
}
