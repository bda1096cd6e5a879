package io.willow.memory.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import org.junit.jupiter.api.Test;

/** Each operator bug that the harness claims to expose is exposed. */
class TaskHarnessTest {
  private final TaskHarness harness = TaskHarness.withBudget(Page.MIN_BYTES, 1 << 20).stress();

  @Test
  void leakedPageFails() {
    assertThatThrownBy(
            () -> harness.run(task -> task.newReservation("leak", Page.MIN_BYTES).allocate(1)))
        .hasMessageContaining("leaked");
  }

  @Test
  void allocationWithoutAGrantFails() {
    assertThatThrownBy(() -> harness.run(task -> task.newReservation("empty", 0).allocate(1)))
        .hasMessageContaining("Cannot pin 4096 more bytes in reservation empty");
  }

  @Test
  void staleAddressReadsPoison() {
    harness.run(
        task -> {
          Reservation memory = task.newReservation("stale", Page.MIN_BYTES);
          Page page = memory.allocate(1);
          long staleAddress = page.address();
          NativeMemory.putLong(staleAddress, 42);
          memory.unpin(page);
          memory.pin(page);
          assertThat(NativeMemory.getLong(page.address())).isEqualTo(42);
          assertThat(NativeMemory.getLong(staleAddress)).isNotEqualTo(42);
          memory.free(page);
        });
  }

  @Test
  void writeUnderAReadOnlyPinFails() {
    assertThatThrownBy(
            () ->
                harness.run(
                    task -> {
                      Reservation memory = task.newReservation("reader", Page.MIN_BYTES);
                      Page page = memory.allocate(1);
                      memory.unpin(page);
                      memory.pinReadOnly(page);
                      NativeMemory.putLong(page.address(), 42);
                      memory.unpin(page);
                    }))
        .hasMessageContaining("pinned read-only");
  }
}
