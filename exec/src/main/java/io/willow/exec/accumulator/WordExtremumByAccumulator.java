package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;

/**
 * {@link ExtremumByAccumulator} for a value and a key of at most 64 bits each. The state, which is
 * also the BINARY intermediate, is the key, the value and a tag, complemented for MIN_BY so that
 * the greatest state wins.
 */
final class WordExtremumByAccumulator implements Accumulator {
  private static final int VALUE_OFFSET = 8;
  private static final int TAG_OFFSET = 16;
  private static final int STATE_BYTES = 17;

  /**
   * The tag is 0 in an empty state. NULL is the least value, so its tag is the greater one for
   * MIN_BY.
   */
  private final byte nullTag;

  private final byte valueTag;

  private final DataType valueType;
  private final long complement;
  private final Scratch scratch;

  WordExtremumByAccumulator(DataType valueType, boolean isMax, Scratch scratch) {
    this.valueType = valueType;
    this.complement = isMax ? 0 : -1;
    this.nullTag = (byte) (isMax ? 1 : 2);
    this.valueTag = (byte) (isMax ? 2 : 1);
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return STATE_BYTES;
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch = Vectors.selectNonNull(arguments.column(1), arguments, scratch);
    long keys = Arguments.toOrderedLongs(batch, 1, true, scratch);
    long values = Arguments.toOrderedLongs(batch, 0, false, scratch);
    Vector nullable = batch.column(0);
    for (int i = 0; i < batch.rowCount(); i++) {
      int row = batch.rowAt(i);
      boolean isNull = nullable.isNull(row);
      offer(
          states.getAddress(row),
          getLong(keys + 8L * i) ^ complement,
          isNull ? nullTag : valueTag,
          isNull ? 0 : getLong(values + 8L * i) ^ complement);
    }
  }

  private static void offer(long state, long key, byte tag, long value) {
    long oldKey = getLong(state);
    byte oldTag = getByte(state + TAG_OFFSET);
    if (oldTag == 0
        || key > oldKey
        || (key == oldKey
            && (tag > oldTag || (tag == oldTag && value > getLong(state + VALUE_OFFSET))))) {
      putLong(state, key);
      putLong(state + VALUE_OFFSET, value);
      putByte(state + TAG_OFFSET, tag);
    }
  }

  @Override
  public void combine(long target, long source) {
    byte tag = getByte(source + TAG_OFFSET);
    if (tag != 0) {
      offer(target, getLong(source), tag, getLong(source + VALUE_OFFSET));
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    for (int i = 0; i < intermediates.rowCount(); i++) {
      int row = intermediates.rowAt(i);
      long view = intermediates.column(0).valueAddress(row);
      if (StringView.length(view) > 0) {
        combine(states.getAddress(row), StringView.dataAddress(view));
      }
    }
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return new Vector[] {
      states.toBinary(count, STATE_BYTES, state -> getByte(state + TAG_OFFSET) == 0, scratch)
    };
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector result = Vector.allocateNullable(valueType, count, scratch);
    for (int row = 0; row < count; row++) {
      long state = states.getAddress(row);
      if (getByte(state + TAG_OFFSET) == valueTag) {
        Arguments.storeOrderedLong(result, row, getLong(state + VALUE_OFFSET) ^ complement);
      } else {
        Validity.setNull(result.validity(), row);
      }
    }
    return result;
  }
}
