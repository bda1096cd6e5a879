package io.willow.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.http.BodyBudget.Reservation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BodyBudgetTest {
  private static final int CAPACITY_BYTES = 40;
  private static final int MAX_BODY_BYTES = 30;

  private final BodyBudget budget = new BodyBudget(CAPACITY_BYTES, MAX_BODY_BYTES, 0);
  private final Reservation first = new Reservation(Duration.ZERO);
  private final Reservation second = new Reservation(Duration.ZERO);

  @Test
  void growingBodyUsesOnlyTheFreeBytes() throws InterruptedException {
    assertThat(budget.tryReserveBytes(first, 28, /* isFinal= */ true)).isTrue();
    assertThat(budget.tryReserveBytes(second, 12, /* isFinal= */ false)).isTrue();
    assertThat(budget.tryReserveBytes(second, 13, /* isFinal= */ false)).isFalse();

    budget.releaseBytes(first);

    assertThat(budget.tryReserveBytes(second, 13, /* isFinal= */ false)).isTrue();
  }

  @Test
  void largestGrowingBodyCanReachTheLimit() throws InterruptedException {
    assertThat(budget.tryReserveBytes(first, 15, /* isFinal= */ false)).isTrue();
    assertThat(budget.tryReserveBytes(second, 10, /* isFinal= */ false)).isTrue();

    assertThat(budget.tryReserveBytes(second, 11, /* isFinal= */ false)).isFalse();
    assertThat(budget.tryReserveBytes(first, MAX_BODY_BYTES, /* isFinal= */ false)).isTrue();
  }

  @Test
  void largeGrowingBodyLeavesTheHeadroomToSmallOnes() throws InterruptedException {
    BodyBudget limited = new BodyBudget(CAPACITY_BYTES, MAX_BODY_BYTES, 4);
    Reservation small = new Reservation(Duration.ZERO);
    assertThat(limited.tryReserveBytes(first, 28, /* isFinal= */ true)).isTrue();
    assertThat(limited.tryReserveBytes(second, 8, /* isFinal= */ false)).isTrue();

    assertThat(limited.tryReserveBytes(second, 9, /* isFinal= */ false)).isFalse();
    assertThat(limited.tryReserveBytes(small, 2, /* isFinal= */ false)).isTrue();

    limited.releaseBytes(first);
    assertThat(limited.tryReserveBytes(second, MAX_BODY_BYTES, /* isFinal= */ false)).isTrue();
  }

  @Test
  void twoLargeGrowingBodiesLeaveRoomForASmallOne() throws InterruptedException {
    BodyBudget limited = new BodyBudget(CAPACITY_BYTES, MAX_BODY_BYTES, 4);
    Reservation small = new Reservation(Duration.ZERO);
    assertThat(limited.tryReserveBytes(first, 20, /* isFinal= */ false)).isTrue();
    assertThat(limited.tryReserveBytes(second, 4, /* isFinal= */ false)).isTrue();

    assertThat(limited.tryReserveBytes(second, 5, /* isFinal= */ false)).isFalse();
    assertThat(limited.tryReserveBytes(small, 2, /* isFinal= */ false)).isTrue();
    assertThat(limited.tryReserveBytes(first, MAX_BODY_BYTES, /* isFinal= */ false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Waiting bodies of unknown length keep the room that was left for a small one",
      withExceptions = AssertionError.class)
  void threeLargeGrowingBodiesLeaveRoomForASmallOne() throws InterruptedException {
    BodyBudget limited = new BodyBudget(CAPACITY_BYTES, MAX_BODY_BYTES, 4);
    assertThat(limited.tryReserveBytes(first, 20, /* isFinal= */ false)).isTrue();
    for (Reservation large : List.of(second, new Reservation(Duration.ZERO))) {
      int byteCount = 1;
      while (byteCount <= MAX_BODY_BYTES
          && limited.tryReserveBytes(large, byteCount, /* isFinal= */ false)) {
        byteCount++;
      }
    }

    assertThat(limited.tryReserveBytes(new Reservation(Duration.ZERO), 2, /* isFinal= */ false))
        .as("the reservation of the small body")
        .isTrue();
  }

  @Test
  void concurrentGrowingBodiesAllComplete() throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(Collections.<Callable<Boolean>>nCopies(64, this::tryReadBody)))
          .allSatisfy(result -> assertThat(result.resultNow()).isTrue());
    }
  }

  private boolean tryReadBody() throws InterruptedException {
    Reservation reservation = new Reservation(Duration.ofMinutes(2));
    try {
      for (int byteCount = 1; byteCount <= MAX_BODY_BYTES; byteCount++) {
        if (!budget.tryReserveBytes(reservation, byteCount, byteCount == MAX_BODY_BYTES)) {
          return false;
        }
        Thread.sleep(1);
      }
      return true;
    } finally {
      budget.releaseBytes(reservation);
    }
  }
}
