package io.willow.exec.window;

import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** The functions that depend only on a row's position in its partition and peer group. */
final class RankingEvaluators {
  private RankingEvaluators() {}

  static Vector computeRowNumbers(WindowBatch batch, Scratch scratch) {
    int count = batch.getRowCount();
    long values = LongArrays.allocate(count, scratch);
    long partitionStarts = batch.partitionStarts();
    long firstNumber = batch.firstRowIndex() + 1;
    for (int row = 0; row < count; row++) {
      LongArrays.set(values, row, firstNumber + row - LongArrays.get(partitionStarts, row));
    }
    return Vector.flat(DataType.BIGINT, values, 0);
  }

  static Vector computeRanks(WindowBatch batch, Scratch scratch) {
    long values = LongArrays.allocate(batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      LongArrays.set(values, row, getPartitionOffset(batch, batch.peerStarts(), row) + 1);
    }
    return Vector.flat(DataType.BIGINT, values, 0);
  }

  static Vector computePercentRanks(WindowBatch batch, Scratch scratch) {
    Vector result = Vector.allocate(DataType.DOUBLE, batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long otherRowCount = Math.max(1, getPartitionOffset(batch, batch.partitionEnds(), row) - 1);
      NativeMemory.putDouble(
          result.valueAddress(row),
          getPartitionOffset(batch, batch.peerStarts(), row) / (double) otherRowCount);
    }
    return result;
  }

  static Vector computeCumulativeDistributions(WindowBatch batch, Scratch scratch) {
    Vector result = Vector.allocate(DataType.DOUBLE, batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long partitionSize = getPartitionOffset(batch, batch.partitionEnds(), row);
      NativeMemory.putDouble(
          result.valueAddress(row),
          getPartitionOffset(batch, batch.peerEnds(), row) / (double) partitionSize);
    }
    return result;
  }

  /** Divides each partition into tiles whose sizes differ by at most one, larger tiles first. */
  static Vector computeTiles(WindowBatch batch, long tileCount, Scratch scratch) {
    Vector result = computeRowNumbers(batch, scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long offset = LongArrays.get(result.values(), row) - 1;
      long partitionSize = getPartitionOffset(batch, batch.partitionEnds(), row);
      long smallTileSize = partitionSize / tileCount;
      long largeTileCount = partitionSize % tileCount;
      long tile =
          offset < largeTileCount * (smallTileSize + 1)
              ? offset / (smallTileSize + 1)
              : (offset - largeTileCount) / smallTileSize;
      LongArrays.set(result.values(), row, tile + 1);
    }
    return result;
  }

  private static long getPartitionOffset(WindowBatch batch, long rowIndexes, int row) {
    return LongArrays.get(rowIndexes, row) - LongArrays.get(batch.partitionStarts(), row);
  }

  static final class DenseRank implements WindowEvaluator {
    private final Scratch scratch;
    private long rank;

    DenseRank(Scratch scratch) {
      this.scratch = scratch;
    }

    @Override
    public Vector evaluate(WindowBatch batch) {
      long values = LongArrays.allocate(batch.getRowCount(), scratch);
      for (int row = 0; row < batch.getRowCount(); row++) {
        long rowIndex = batch.firstRowIndex() + row;
        if (rowIndex == LongArrays.get(batch.peerStarts(), row)) {
          rank = rowIndex == LongArrays.get(batch.partitionStarts(), row) ? 1 : rank + 1;
        }
        LongArrays.set(values, row, rank);
      }
      return Vector.flat(DataType.BIGINT, values, 0);
    }
  }
}
