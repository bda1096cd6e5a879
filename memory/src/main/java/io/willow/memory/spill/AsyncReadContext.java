package io.willow.memory.spill;

import io.willow.memory.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A Linux AIO context, which submits a batch of reads with one system call and one device
 * notification, and sleeps once for all of them. See journal/spill-io.md.
 */
final class AsyncReadContext {
  /** Small, because {@code fs.aio-max-nr} limits the sum over all processes of the host. */
  static final int MAX_READ_COUNT = 32;

  // struct iocb and struct io_event of linux/aio_abi.h. The opcode of a read is 0.
  private static final int CONTROL_BLOCK_BYTES = 64;
  private static final int DESCRIPTOR_OFFSET = 20;
  private static final int BUFFER_OFFSET = 24;
  private static final int LENGTH_OFFSET = 32;
  private static final int POSITION_OFFSET = 40;
  private static final int EVENT_BYTES = 32;
  private static final int RESULT_OFFSET = 16;

  /** Contexts last as long as the process, because destroying one takes tens of milliseconds. */
  private static final Queue<AsyncReadContext> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

  private final MemorySegment controlBlocks = allocateArray(CONTROL_BLOCK_BYTES);
  private final MemorySegment pointers = allocateArray(Long.BYTES);
  private final MemorySegment events = allocateArray(EVENT_BYTES);

  /** Stays 0 if a seccomp filter or the host's limit denies the context. */
  private final long contextId;

  private AsyncReadContext() {
    SystemCall.IO_SETUP.invoke(MAX_READ_COUNT, pointers.address(), 0, 0);
    contextId = NativeMemory.getLong(pointers.address());
  }

  private static MemorySegment allocateArray(long elementBytes) {
    return Arena.ofAuto().allocate(MAX_READ_COUNT * elementBytes, Long.BYTES);
  }

  /** Performs up to {@link #MAX_READ_COUNT} reads; returns the indexes of the complete ones. */
  static BitSet readExtents(int descriptor, List<SpillFile.Transfer> transfers) {
    AsyncReadContext context =
        Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), AsyncReadContext::new);
    BitSet completeIndexes = context.submitAndWait(descriptor, transfers);
    IDLE_CONTEXTS.add(context);
    return completeIndexes;
  }

  private BitSet submitAndWait(int descriptor, List<SpillFile.Transfer> transfers) {
    int readCount = Math.min(transfers.size(), MAX_READ_COUNT);
    for (int index = 0; index < readCount; index++) {
      prepareRead(index, descriptor, transfers.get(index));
    }
    BitSet completeIndexes = new BitSet();
    long pendingCount = SystemCall.IO_SUBMIT.invoke(contextId, readCount, pointers.address(), 0);
    while (pendingCount > 0) {
      // With a valid context, this fails only when a signal interrupts it.
      long eventCount =
          SystemCall.IO_GETEVENTS.invoke(contextId, pendingCount, pendingCount, events.address());
      for (long eventIndex = 0; eventIndex < eventCount; eventIndex++, pendingCount--) {
        long event = events.address() + eventIndex * EVENT_BYTES;
        int index = (int) NativeMemory.getLong(event);
        long readBytes = NativeMemory.getLong(event + RESULT_OFFSET);
        completeIndexes.set(index, readBytes == transfers.get(index).extent().bytes());
      }
    }
    return completeIndexes;
  }

  private void prepareRead(long index, int descriptor, SpillFile.Transfer transfer) {
    long block = controlBlocks.address() + index * CONTROL_BLOCK_BYTES;
    NativeMemory.putLong(block, index); // The kernel copies it to the event.
    NativeMemory.putInt(block + DESCRIPTOR_OFFSET, descriptor);
    NativeMemory.putLong(block + BUFFER_OFFSET, transfer.address());
    NativeMemory.putLong(block + LENGTH_OFFSET, transfer.extent().bytes());
    NativeMemory.putLong(block + POSITION_OFFSET, transfer.extent().offset());
    NativeMemory.putLong(pointers.address() + index * Long.BYTES, block);
  }
}
