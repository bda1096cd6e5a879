package io.willow.columnar.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.testing.TestBatches;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.testing.TaskHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SpillableRowBufferTest {
  private static final int PAGE_BYTES = 4096;
  private static final RowLayout LAYOUT =
      new RowLayout(List.of(DataType.VARCHAR, DataType.BIGINT, DataType.VARCHAR), 5);

  @Test
  void readsRowsInAnyOrderAfterEviction() {
    Random random = new Random(1);
    List<List<@Nullable Object>> rows = generateRows(2000, random);
    TaskHarness.withBudget(PAGE_BYTES, PAGE_BYTES)
        .stress()
        .run(
            task -> {
              try (Reservation reservation = task.newReservation("buffer", PAGE_BYTES);
                  SpillableRowBuffer buffer =
                      SpillableRowBuffer.createUnpinned(LAYOUT, reservation, PAGE_BYTES);
                  RowBufferReader reader = buffer.openReader()) {
                Scratch scratch = task.scratch();
                for (int start = 0; start < rows.size(); start += 10) {
                  buffer.append(
                      TestBatches.fromRows(
                          LAYOUT.getTypes(), rows.subList(start, start + 10), scratch, random),
                      scratch);
                  buffer.unpinAll();
                  scratch.release(0);
                }
                assertThat(buffer.getAllocatedBytes())
                    .as("partly filled pages are continued")
                    .isLessThan(100L * rows.size());
                for (int start : random.ints(100, 0, rows.size()).toArray()) {
                  long addresses = LongArrays.allocate(50, scratch);
                  reader.setPosition(start);
                  int count = reader.read(addresses, 50);
                  assertThat(
                          TestBatches.toRows(
                              RowGather.gatherBatch(LAYOUT, addresses, count, scratch)))
                      .isNotEmpty()
                      .isEqualTo(rows.subList(start, start + count));
                  scratch.release(0);
                }
              }
            });
  }

  @Test
  void pinnedBufferStopsAtItsBudgetAndContinuesUnpinned() {
    List<List<@Nullable Object>> rows = generateRows(1000, new Random(2));
    TaskHarness.withBudget(PAGE_BYTES, PAGE_BYTES)
        .run(
            task -> {
              try (Reservation reservation = task.newReservation("buffer", PAGE_BYTES);
                  SpillableRowBuffer buffer =
                      SpillableRowBuffer.createPinned(LAYOUT, reservation, PAGE_BYTES)) {
                Scratch scratch = task.scratch();
                Batch batch = TestBatches.fromRows(LAYOUT.getTypes(), rows, scratch);

                int count =
                    buffer.tryAppend(batch, LongArrays.allocate(rows.size(), scratch), scratch);
                buffer.unpinAll();
                buffer.append(batch.slice(count, rows.size() - count), scratch);

                assertThat(count).isStrictlyBetween(0, rows.size());
                assertThat(buffer.getRowCount()).isEqualTo(rows.size());
                assertThat(buffer.tryPinAll()).isFalse();
                scratch.release(0);
              }
            });
  }

  private static List<List<@Nullable Object>> generateRows(int rowCount, Random random) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(
          Arrays.<@Nullable Object>asList(
              random.nextBoolean() ? null : "a".repeat(random.nextInt(100)),
              random.nextBoolean() ? null : random.nextLong(),
              "row " + row));
    }
    return rows;
  }
}
