package io.willow.rpc.control;

import static java.util.Objects.requireNonNull;

import io.willow.plan.file.WrittenFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.codec.RecordCodec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file that a task wrote.
 *
 * @param partitionValues as in {@link io.willow.plan.file.ScanSplit}
 * @param workerIds the workers that have verified and synced a copy
 * @param externalFile null for a file in the replicated store. Otherwise an encoded {@link
 *     WrittenFile}, whose metrics would take several times the heap as objects
 */
public record WrittenBlock(
    BlockId blockId,
    long sizeBytes,
    long rowCount,
    Map<String, String> partitionValues,
    List<String> workerIds,
    byte @Nullable [] externalFile) {
  private static final RecordCodec<WrittenFile> FILE_CODEC = RecordCodec.of(WrittenFile.class);

  public WrittenBlock(
      BlockId blockId,
      long sizeBytes,
      long rowCount,
      Map<String, String> partitionValues,
      List<String> workerIds) {
    this(blockId, sizeBytes, rowCount, partitionValues, workerIds, null);
  }

  public static WrittenBlock ofExternalFile(BlockId blockId, WrittenFile file) {
    return new WrittenBlock(
        blockId, file.sizeBytes(), file.rowCount(), Map.of(), List.of(), FILE_CODEC.encode(file));
  }

  public WrittenFile decodeExternalFile() {
    return FILE_CODEC.decode(requireNonNull(externalFile));
  }

  /** Returns this block of the replicated store with copies on {@code newWorkerIds} instead. */
  public WrittenBlock withWorkerIds(List<String> newWorkerIds) {
    return newWorkerIds.equals(workerIds)
        ? this
        : new WrittenBlock(blockId, sizeBytes, rowCount, partitionValues, newWorkerIds);
  }
}
