package io.willow.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import io.willow.memory.Reservation;
import io.willow.memory.testing.TaskHarness;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnappyStreamTest {
  private static final int LITERAL_BYTES = 1 << 20;
  private static final int COPY_BYTES = 64;

  @Test
  void followsAReferenceBeyondTheUsualHistory() {
    byte[] expected = new byte[LITERAL_BYTES + COPY_BYTES];
    new Random(1).nextBytes(expected);
    System.arraycopy(expected, 0, expected, LITERAL_BYTES, COPY_BYTES);
    ByteBuffer block = ByteBuffer.allocate(LITERAL_BYTES + 13).order(ByteOrder.LITTLE_ENDIAN);
    block.put(new byte[] {(byte) 0xC0, (byte) 0x80, 0x40}); // expected.length as a varint
    block.put((byte) (63 << 2)).putInt(LITERAL_BYTES - 1).put(expected, 0, LITERAL_BYTES);
    block.put((byte) (((COPY_BYTES - 1) << 2) | 3)).putInt(LITERAL_BYTES);

    assertThat(decompress(block.array(), expected.length)).isEqualTo(expected);
  }

  private static byte[] decompress(byte[] block, int length) {
    return TaskHarness.ample()
        .call(
            task -> {
              try (Reservation reservation = task.newReservation("test", 0);
                  BufferAllocator allocator = new BufferAllocator(reservation, null)) {
                reservation.setRevocable(_ -> {});
                long source = allocator.newBuffer().ensureCapacity(block.length);
                long target = allocator.newBuffer().ensureCapacity(length);
                NativeMemory.copyFromArray(block, 0, source, block.length);
                ByteSource stream =
                    new SnappyStream(
                        () -> new ByteWindow(source, block.length), length, allocator.newBuffer());
                stream.readFully(target, length);
                return NativeMemory.toByteArray(target, length);
              }
            });
  }
}
