package io.willow.exec.aggregate;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import org.jspecify.annotations.Nullable;

/** Sizes batches whose scratch use is known only after they are built, such as collected arrays. */
final class BatchSizer {
  /** Builds a batch in scratch, without any other effect. */
  @FunctionalInterface
  interface SliceBuilder {
    Batch build(int offset, int count);
  }

  private final Scratch scratch;
  private int maxRowCount = Batch.MAX_ROWS;

  BatchSizer(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Pushes {@code rowCount} rows in slices that leave most of the scratch to {@code sink}. */
  void pushInSlices(int rowCount, SliceBuilder builder, BatchSink sink) {
    long mark = scratch.mark();
    long maxBytes = scratch.availableBytes() / 3;
    for (int offset = 0; offset < rowCount; scratch.release(mark)) {
      int count = Math.min(maxRowCount, rowCount - offset);
      Batch batch = count == 1 ? builder.build(offset, 1) : tryBuild(builder, offset, count);
      long usedBytes = scratch.mark() - mark;
      if (batch == null || (count > 1 && usedBytes > maxBytes)) {
        maxRowCount = count / 2;
        continue;
      }
      if (count == maxRowCount && usedBytes < maxBytes / 4) {
        maxRowCount = Math.min(2 * count, Batch.MAX_ROWS);
      }
      sink.push(batch);
      offset += count;
    }
  }

  private static @Nullable Batch tryBuild(SliceBuilder builder, int offset, int count) {
    try {
      return builder.build(offset, count);
    } catch (ScratchExhaustedException e) {
      return null;
    }
  }
}
