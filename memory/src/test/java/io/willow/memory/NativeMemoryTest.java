package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares every length across the size-dependent code paths with the JDK's array methods. */
class NativeMemoryTest {
  private static final int MAX_LENGTH = 300;

  @Test
  void overlappingCopyMatchesArrayCopy() {
    try (Arena arena = Arena.ofConfined()) {
      byte[] expected = new byte[2 * MAX_LENGTH];
      long address = arena.allocate(expected.length).address();
      Random random = new Random(1);
      for (int length = 0; length < MAX_LENGTH; length++) {
        for (int target = 0; target < 80; target++) {
          random.nextBytes(expected);
          NativeMemory.copyFromArray(expected, 0, address, expected.length);
          NativeMemory.copy(address + 40, address + target, length);
          System.arraycopy(expected, 40, expected, target, length);
          assertThat(NativeMemory.toByteArray(address, expected.length)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void shortRangeCopyWritesExactlyItsRange() {
    try (Arena arena = Arena.ofConfined()) {
      byte[] expected = new byte[2 * MAX_LENGTH];
      long address = arena.allocate(expected.length).address();
      Random random = new Random(3);
      for (int length = 0; length < MAX_LENGTH; length++) {
        random.nextBytes(expected);
        NativeMemory.copyFromArray(expected, 0, address, expected.length);
        NativeMemory.copyShortRange(address, address + MAX_LENGTH, length);
        System.arraycopy(expected, 0, expected, MAX_LENGTH, length);
        assertThat(NativeMemory.toByteArray(address, expected.length)).isEqualTo(expected);
      }
    }
  }

  @Test
  void comparisonMatchesUnsignedArrayComparison() {
    try (Arena arena = Arena.ofConfined()) {
      long leftAddress = arena.allocate(MAX_LENGTH).address();
      long rightAddress = arena.allocate(MAX_LENGTH).address();
      Random random = new Random(2);
      byte[] left = new byte[MAX_LENGTH];
      for (int changedIndex = 0; changedIndex < MAX_LENGTH - 1; changedIndex++) {
        random.nextBytes(left);
        byte[] right = left.clone();
        right[changedIndex] = (byte) random.nextInt();
        right[changedIndex + 1] = (byte) random.nextInt();
        NativeMemory.copyFromArray(left, 0, leftAddress, MAX_LENGTH);
        NativeMemory.copyFromArray(right, 0, rightAddress, MAX_LENGTH);
        for (int length = 0; length < MAX_LENGTH; length++) {
          assertThat(
                  Integer.signum(
                      NativeMemory.compare(leftAddress, length, rightAddress, length + 1L)))
              .isEqualTo(
                  Integer.signum(Arrays.compareUnsigned(left, 0, length, right, 0, length + 1)));
          assertThat(NativeMemory.equals(leftAddress, rightAddress, length))
              .isEqualTo(Arrays.equals(left, 0, length, right, 0, length));
        }
      }
    }
  }
}
