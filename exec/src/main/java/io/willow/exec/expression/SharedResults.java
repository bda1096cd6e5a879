package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of common subexpressions that were computed for all rows of the current batch. */
final class SharedResults {
  private final List<@Nullable Vector> results = new ArrayList<>();
  private int batchRowCount;
  private long lastResultMark;

  void startBatch(Batch batch) {
    Collections.fill(results, null);
    batchRowCount = batch.rowCount();
    lastResultMark = 0;
  }

  /**
   * Moves the selection of {@code rows} to {@code buffer}, and releases scratch down to {@code
   * mark} or to the last shared value. This keeps the scratch use of a conditional independent of
   * its number of branches.
   */
  Batch releaseAllExcept(Batch rows, long buffer, long mark, Scratch scratch) {
    if (rows.hasSelection() && rows.selection() != buffer) {
      NativeMemory.copy(rows.selection(), buffer, 4L * rows.rowCount());
    }
    scratch.release(Math.max(mark, lastResultMark));
    return rows.hasSelection() ? rows.withSelection(buffer, rows.rowCount()) : rows;
  }

  /** Returns a node that reuses the value of {@code node} within a batch. */
  Node share(Node node) {
    int index = results.size();
    results.add(null);
    return (batch, scratch) -> {
      Vector result = results.get(index);
      if (result == null) {
        result = node.evaluate(batch, scratch);
        // Nodes only narrow selections, so an equal count means all rows.
        if (batch.rowCount() == batchRowCount) {
          results.set(index, result);
          lastResultMark = scratch.mark();
        }
      }
      return result;
    };
  }
}
