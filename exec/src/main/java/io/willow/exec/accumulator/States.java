package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import java.util.function.LongPredicate;

/**
 * Locates one accumulator's state for each row.
 *
 * @param bases the address of an array of 64-bit addresses
 * @param offset the distance from each of those addresses to the state
 */
public record States(long bases, int offset) {
  /** Allocates {@code count} empty states of {@code stateBytes} each. */
  public static States allocate(int count, int stateBytes, Scratch scratch) {
    long bases = scratch.allocate(8L * count);
    long first = scratch.allocateZeroed((long) stateBytes * count);
    for (int row = 0; row < count; row++) {
      putLong(bases + 8L * row, first + (long) stateBytes * row);
    }
    return new States(bases, 0);
  }

  /** Gives each of {@code count} rows the state at {@code address}. */
  public static States repeat(long address, int count, Scratch scratch) {
    long bases = scratch.allocate(8L * count);
    for (int row = 0; row < count; row++) {
      putLong(bases + 8L * row, address);
    }
    return new States(bases, 0);
  }

  public long getAddress(int row) {
    return getLong(bases + 8L * row) + offset;
  }

  /** Returns the states that start {@code bytes} after these. */
  public States skip(int bytes) {
    return new States(bases, offset + bytes);
  }

  /** Returns a BINARY vector of views of the first {@code count} states; empty for empty ones. */
  Vector toBinary(int count, int stateBytes, LongPredicate isEmpty, Scratch scratch) {
    Vector result = Vector.allocate(DataType.BINARY, count, scratch);
    long views = result.values();
    for (int row = 0; row < count; row++) {
      long state = getAddress(row);
      StringView.set(
          views + (long) StringView.BYTES * row, state, isEmpty.test(state) ? 0 : stateBytes);
    }
    return result;
  }
}
