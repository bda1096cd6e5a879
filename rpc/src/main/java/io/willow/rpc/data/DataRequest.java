package io.willow.rpc.data;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;

/**
 * A request to a worker's data port. A connection carries one request at a time, and each response
 * is a {@link ChunkStream}.
 */
public sealed interface DataRequest {
  /** Reads {@code length} bytes of a block from {@code offset}, verified against its checksums. */
  record ReadBlock(BlockId blockId, long offset, long length) implements DataRequest {}

  /**
   * Stores a replica. The sender follows the request with a chunk stream of the block's stored
   * bytes, and the empty response means that they are verified and synced.
   */
  record WriteBlock(BlockId blockId) implements DataRequest {}

  /** Reads a task's query result: one JSON array per row, each followed by a line feed. */
  record ReadResult(TaskAttemptId attemptId) implements DataRequest {}

  /**
   * Reads the partitions {@code [firstPartition, endPartition)} of all listed map outputs.
   *
   * @param attempts the attempt of each task in {@code taskIndexes}
   */
  record FetchShuffle(
      long jobId,
      int stageId,
      int firstPartition,
      int endPartition,
      int[] taskIndexes,
      long[] attempts)
      implements DataRequest {}
}
