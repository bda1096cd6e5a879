package io.willow.exec.function.comparison;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.exec.function.runtime.PredicateKernel;
import io.willow.exec.function.runtime.Utf8;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Tests its argument for membership in a set of non-null constants, by open addressing. */
public final class InList implements PredicateKernel {
  /** Values of up to 8 bytes have a bijective hash, so there are no bytes to compare. */
  private static final byte[] IDENTIFIED_BY_HASH = {};

  private final long[] slotHashes;
  private final byte[][] slotValues;
  private final int slotMask;

  /** Creates an empty set for at most {@code capacity} values. */
  public InList(int capacity) {
    int slotCount = Math.max(64, 4 * Integer.highestOneBit(capacity));
    slotHashes = new long[slotCount];
    slotValues = new byte[slotCount][];
    slotMask = slotCount - 1;
  }

  public void add(Vector constant, Scratch scratch) {
    long hashAddress = scratch.allocate(8);
    Hashing.hashVector(constant, new Batch(new Vector[0], 1), hashAddress, scratch);
    long hash = NativeMemory.getLong(hashAddress);
    int slot = findSlot(hash, constant, 0);
    slotHashes[slot] = hash;
    slotValues[slot] =
        switch (constant.physicalType()) {
          case VIEW -> StringView.toBytes(constant.values());
          case INT128 -> NativeMemory.toByteArray(constant.values(), 16);
          default -> IDENTIFIED_BY_HASH;
        };
  }

  @Override
  public int select(Batch arguments, boolean expected, long selected, Scratch scratch) {
    Vector input = arguments.column(0);
    long hashes = scratch.allocate(8L * arguments.rowCount());
    Hashing.hashVector(input, arguments, hashes, scratch);
    int selectedCount = 0;
    for (int index = 0; index < arguments.rowCount(); index++) {
      int row = arguments.rowAt(index);
      boolean found =
          slotValues[findSlot(NativeMemory.getLong(hashes + 8L * index), input, row)] != null;
      Selection.set(selected, selectedCount, row);
      selectedCount += found == expected ? 1 : 0;
    }
    return selectedCount;
  }

  /** Returns the slot that holds the value, or else the empty slot that ends its probe sequence. */
  private int findSlot(long hash, Vector vector, int row) {
    int slot = (int) hash & slotMask;
    while (slotValues[slot] != null
        && !(slotHashes[slot] == hash && hasBytes(vector, row, slotValues[slot]))) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private static boolean hasBytes(Vector vector, int row, byte[] bytes) {
    long address = vector.valueAddress(row);
    if (vector.physicalType() != PhysicalType.VIEW) {
      return Utf8.matchesAt(address, bytes);
    }
    return StringView.length(address) == bytes.length
        && Utf8.matchesAt(StringView.dataAddress(address), bytes);
  }
}
