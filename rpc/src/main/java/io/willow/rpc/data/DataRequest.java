package io.willow.rpc.data;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Since;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.DiskId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to a worker's data port. A connection carries one request at a time, and each response
 * is a {@link ChunkStream}, or for a backup a sequence of {@link BackupReply} messages.
 */
public sealed interface DataRequest {
  RecordCodec<DataRequest> CODEC = RecordCodec.of(DataRequest.class);

  /** Reads {@code length} bytes of a block from {@code offset}, verified against its checksums. */
  record ReadBlock(String clientId, BlockId blockId, long offset, long length)
      implements DataRequest {
    public ReadBlock {
      requireNonNull(clientId, "clientId");
      requireNonNull(blockId, "blockId");
    }
  }

  /**
   * Stores a replica. The sender follows the request with a chunk stream of the block's bytes, in
   * multiples of 4 KB except for the last chunk, and then the block's 32-bit checksum. The empty
   * response means that the replica is verified and synced.
   *
   * @param epochCount the length of the sender's catalog history, which the receiver must have too
   * @param sourceDisk the disk of the sender's copy, or null if it is on another host
   */
  record WriteBlock(String clientId, BlockId blockId, int epochCount, @Nullable DiskId sourceDisk)
      implements DataRequest {
    public WriteBlock {
      requireNonNull(clientId, "clientId");
      requireNonNull(blockId, "blockId");
    }
  }

  /**
   * Delivers one source's part of a merge. The sender follows the request with a chunk stream for
   * each partition. The empty response means that the part is stored.
   */
  record PushShuffle(TaskAttemptId outputId, int sourceIndex) implements DataRequest {}

  /**
   * Offers {@code partitionCount} partitions of a map output to the worker that will read them. If
   * that answers with the integer {@link #ACCEPTED}, the sender follows with one chunk stream of
   * all runs. The empty response then means that they have arrived.
   *
   * @param endOffsets run after run, where each of those partitions ends after the first starts
   */
  record ForwardOutput(
      TaskAttemptId attemptId, int firstPartition, int partitionCount, int[] endOffsets)
      implements DataRequest {
    public static final int ACCEPTED = 1;

    public ForwardOutput {
      requireNonNull(attemptId, "attemptId");
      if (firstPartition < 0 || partitionCount <= 0 || endOffsets.length % partitionCount != 0) {
        throw new IllegalArgumentException(
            "Invalid piece: firstPartition=%d, partitionCount=%d, %d endOffsets"
                .formatted(firstPartition, partitionCount, endOffsets.length));
      }
    }

    public long getTotalBytes() {
      long totalBytes = 0;
      for (int index = partitionCount - 1; index < endOffsets.length; index += partitionCount) {
        totalBytes += endOffsets[index];
      }
      return totalBytes;
    }
  }

  /** Reads the strings that a stage's shuffle blocks on the worker refer to, and their checksum. */
  record FetchDictionary(long jobId, int stageId, int dictionaryId, long skipBytes)
      implements DataRequest {}

  /**
   * Reads a whole output. The response is an {@link OutputHeader}, and then for each run an {@link
   * OutputHeader.RunIndex} and a chunk stream of its data.
   */
  record CopyOutput(TaskAttemptId attemptId) implements DataRequest {}

  /** Reads a task's query result: one JSON array per row, each followed by a line feed. */
  record ReadResult(TaskAttemptId attemptId) implements DataRequest {}

  /**
   * Reads the partitions {@code [firstPartition, endPartition)} of all listed map outputs.
   *
   * @param attempts the attempt of each task in {@code taskIndexes}
   * @param hasAllMaps whether these are all of the stage's outputs on the worker, which the readers
   *     of other partitions request too
   * @param skipBytes the length of the response's prefix that an earlier request has delivered
   */
  record FetchShuffle(
      long jobId,
      int stageId,
      int firstPartition,
      int endPartition,
      int[] taskIndexes,
      long[] attempts,
      boolean hasAllMaps,
      long skipBytes)
      implements DataRequest {
    public FetchShuffle {
      if (firstPartition < 0
          || endPartition < firstPartition
          || skipBytes < 0
          || taskIndexes.length != attempts.length) {
        throw new IllegalArgumentException(
            "Invalid fetch: firstPartition=%d, endPartition=%d, skipBytes=%d, %d taskIndexes, %d attempts"
                .formatted(
                    firstPartition, endPartition, skipBytes, taskIndexes.length, attempts.length));
      }
    }

    public int getOutputCount() {
      return attempts.length;
    }

    public TaskAttemptId getAttemptId(int index) {
      return new TaskAttemptId(jobId, stageId, taskIndexes[index], attempts[index]);
    }

    public FetchShuffle withSkipBytes(long newSkipBytes) {
      return new FetchShuffle(
          jobId,
          stageId,
          firstPartition,
          endPartition,
          taskIndexes,
          attempts,
          hasAllMaps,
          newSkipBytes);
    }
  }

  /**
   * Copies a local block to {@code destination}, unless it is there.
   *
   * @param attemptDirectory gets the temporary file. The worker must find {@link #MARKER} in it
   * @param verify whether to read a file that is there, and to replace it if it is damaged
   */
  @Since(8)
  record ExportBlock(BlockId blockId, String destination, String attemptDirectory, boolean verify)
      implements DataRequest {
    /** Shows that the attempt is current, and that the worker has the leader's file system. */
    public static final String MARKER = "started";
  }

  /**
   * Stores a file of the backups at {@code source} as a block, and copies it to {@code
   * replicaCandidates} in their order until there are {@code copyCount} copies.
   *
   * @param markerLocation a file whose absence means that the worker cannot see the backup
   * @param history includes the block's job, so that the disk's mark is valid
   */
  @Since(8)
  record ImportBlock(
      BackupFile file,
      String source,
      String markerLocation,
      List<WorkerAddress> replicaCandidates,
      int copyCount,
      CatalogHistory history)
      implements DataRequest {}

  /**
   * Saves the round trip of a {@link FetchDictionary}. The response to {@code fetch} follows a
   * preamble, which its {@code skipBytes} count too: the 32-bit id of the stage's dictionary, and
   * the response to a fetch of that. The id is 0, with no entries, unless there is a small one.
   */
  @Since(9)
  record FetchShuffleWithDictionary(FetchShuffle fetch) implements DataRequest {
    public FetchShuffleWithDictionary {
      requireNonNull(fetch, "fetch");
    }
  }
}
