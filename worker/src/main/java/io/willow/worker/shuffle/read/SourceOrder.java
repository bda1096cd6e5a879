package io.willow.worker.shuffle.read;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The order in which a task reads its source workers. In a fixed order, a worker's tasks accumulate
 * at one slow link while the others are idle. See journal/shuffle-network.md.
 */
final class SourceOrder {
  /** The transfer count of the reader's own worker, which keeps its position. */
  static final int LOCAL = -1;

  private static final int CANDIDATE_COUNT = 16;

  private final int[] workerIndexes;
  private final IntUnaryOperator transferCounter;
  private int chosenCount;

  /**
   * Each {@code taskIndex} starts at another worker, which spreads the load over the sources.
   *
   * @param transferCounter returns this worker's open transfers with the worker of an index
   */
  SourceOrder(int workerCount, int taskIndex, IntUnaryOperator transferCounter) {
    this.transferCounter = transferCounter;
    workerIndexes =
        IntStream.range(0, workerCount).map(step -> (taskIndex + step) % workerCount).toArray();
  }

  /** Steps are first requested in ascending order. A repeated read gets the same workers. */
  int chooseWorkerIndex(int step) {
    if (step == chosenCount) {
      int position = findLeastBusyPosition(chosenCount++);
      int workerIndex = workerIndexes[position];
      System.arraycopy(workerIndexes, step, workerIndexes, step + 1, position - step);
      workerIndexes[step] = workerIndex;
    }
    return workerIndexes[step];
  }

  private int findLeastBusyPosition(int first) {
    int bestPosition = first;
    int minCount = transferCounter.applyAsInt(workerIndexes[first]);
    int end = Math.min(workerIndexes.length, first + CANDIDATE_COUNT);
    for (int position = first + 1; position < end && minCount > 0; position++) {
      int count = transferCounter.applyAsInt(workerIndexes[position]);
      if (count != LOCAL && count < minCount) {
        bestPosition = position;
        minCount = count;
      }
    }
    return bestPosition;
  }
}
