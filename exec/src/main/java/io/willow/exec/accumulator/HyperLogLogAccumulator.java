package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.getShort;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putLong;
import static io.willow.memory.NativeMemory.putShort;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/**
 * APPROX_COUNT_DISTINCT with Spark's estimates, whose standard error is 4.6%. The argument is the
 * {@code xxhash64} of each value. Registers keep maxima, so the estimate does not depend on the
 * order of the rows.
 *
 * <p>The BINARY intermediate is the registers or, if that is shorter, one 16-bit entry (rank, then
 * 9 bits of register index) per nonzero register.
 */
final class HyperLogLogAccumulator implements Accumulator {
  private static final int INDEX_BITS = 9;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;

  private final Scratch scratch;

  HyperLogLogAccumulator(Scratch scratch) {
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return REGISTER_COUNT;
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch = Arguments.selectNonNull(arguments, scratch);
    long hashes = Arguments.toLongs(batch, 0, scratch);
    for (int i = 0; i < batch.rowCount(); i++) {
      long hash = getLong(hashes + 8L * i);
      int rank = HyperLogLogEstimator.computeRank(hash, INDEX_BITS);
      raiseRegister(states.getAddress(batch.rowAt(i)) + (hash >>> (Long.SIZE - INDEX_BITS)), rank);
    }
  }

  private static void raiseRegister(long register, int rank) {
    putByte(register, (byte) Math.max(getByte(register), rank));
  }

  @Override
  public void merge(Batch intermediates, States states) {
    for (int i = 0; i < intermediates.rowCount(); i++) {
      int row = intermediates.rowAt(i);
      mergeSketch(states.getAddress(row), intermediates.column(0).valueAddress(row));
    }
  }

  @Override
  public void combine(long target, long source) {
    raiseAllRegisters(target, source);
  }

  /** Takes the maximum of 8 registers at a time. Their top bits are 0. */
  private static void raiseAllRegisters(long state, long other) {
    for (int offset = 0; offset < REGISTER_COUNT; offset += Long.BYTES) {
      long own = getLong(state + offset);
      long added = getLong(other + offset);
      long keepsOwn = ((((own | 0x8080808080808080L) - added) >>> 7) & 0x0101010101010101L) * 0xFF;
      putLong(state + offset, (own & keepsOwn) | (added & ~keepsOwn));
    }
  }

  private static void mergeSketch(long state, long view) {
    long sketch = StringView.dataAddress(view);
    int length = StringView.length(view);
    if (length == REGISTER_COUNT) {
      raiseAllRegisters(state, sketch);
    } else {
      for (int offset = 0; offset < length; offset += Short.BYTES) {
        int entry = getShort(sketch + offset) & 0xFFFF;
        raiseRegister(state + (entry & (REGISTER_COUNT - 1)), entry >>> INDEX_BITS);
      }
    }
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    Vector result = states.toBinary(count, REGISTER_COUNT, _ -> false, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int row = 0; row < count; row++) {
      writeEntries(states.getAddress(row), writer);
      if (writer.length() < REGISTER_COUNT) {
        writer.finish(result.valueAddress(row));
      } else {
        writer.truncate(0);
      }
    }
    return new Vector[] {result};
  }

  private static void writeEntries(long state, ByteWriter writer) {
    for (int start = 0; start < REGISTER_COUNT; start += Long.BYTES) {
      long ranks = getLong(state + start);
      for (int index = start; ranks != 0; index++, ranks >>>= 8) {
        if ((ranks & 0xFF) != 0) {
          putShort(writer.reserve(Short.BYTES), (short) ((ranks << INDEX_BITS) | index));
        }
      }
    }
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector result = Vector.allocate(DataType.BIGINT, count, scratch);
    HyperLogLogEstimator estimator = HyperLogLogEstimator.getInstance(INDEX_BITS);
    for (int row = 0; row < count; row++) {
      long registers = states.getAddress(row);
      int emptyCount = 0;
      double weightSum = 0;
      for (int index = 0; index < REGISTER_COUNT; index++) {
        int rank = getByte(registers + index);
        emptyCount += rank == 0 ? 1 : 0;
        weightSum += HyperLogLogEstimator.computeWeight(rank);
      }
      putLong(result.valueAddress(row), estimator.estimateCardinality(emptyCount, weightSum));
    }
    return result;
  }
}
