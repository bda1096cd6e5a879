package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of common subexpressions that were computed for all rows of the current batch. */
final class SharedResults {
  private final List<@Nullable Vector> results = new ArrayList<>();
  private int batchRowCount;

  void startBatch(Batch batch) {
    Collections.fill(results, null);
    batchRowCount = batch.rowCount();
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
        }
      }
      return result;
    };
  }
}
