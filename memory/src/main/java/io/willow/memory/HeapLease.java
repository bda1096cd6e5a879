package io.willow.memory;

import java.util.concurrent.Semaphore;

/**
 * A claim on the fifth of the heap that is set aside for libraries' large temporary objects. The
 * holder only computes: it must not wait or reach a safe point, since waiters keep their cores.
 */
public final class HeapLease implements AutoCloseable {
  /** The limit on the sum of all leases in this JVM. */
  public static final int CAPACITY_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 5, Integer.MAX_VALUE);

  private static final Semaphore FREE_BYTES = new Semaphore(CAPACITY_BYTES, true);

  private int heldBytes;

  /** Waits until this lease has {@code bytes}, or the whole capacity if that is less. */
  public void ensureBytes(long bytes) {
    int requiredBytes = (int) Math.min(bytes, CAPACITY_BYTES);
    if (requiredBytes > heldBytes) {
      close(); // Holding while waiting could deadlock.
      FREE_BYTES.acquireUninterruptibly(requiredBytes);
      heldBytes = requiredBytes;
    }
  }

  @Override
  public void close() {
    if (heldBytes > 0) {
      FREE_BYTES.release(heldBytes);
      heldBytes = 0;
    }
  }
}
