package io.willow.worker.task;

import io.willow.filesystem.FileStore;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.HivePartitions;
import io.willow.plan.ColumnMetrics;
import io.willow.plan.TableTarget;
import io.willow.plan.WrittenFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.worker.store.WrittenBlockList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Creates the files of one attempt outside the cluster, at their final locations. */
final class DirectoryOutputFactory implements OutputFileFactory {
  private final FileStore storage;
  private final TableTarget.Directory directory;
  private final Supplier<BlockId> blockIds;
  private final WrittenBlockList finishedFiles = new WrittenBlockList();
  private List<ColumnMetrics> metrics = List.of();

  DirectoryOutputFactory(
      FileStore storage, TableTarget.Directory directory, Supplier<BlockId> blockIds) {
    this.storage = storage;
    this.directory = directory;
    this.blockIds = blockIds;
  }

  /** Sets the metrics of the file that is finished next. */
  void setMetrics(List<ColumnMetrics> metrics) {
    this.metrics = finishedFiles.isLarge() ? List.of() : metrics;
  }

  List<WrittenBlock> getFinishedFiles() {
    return finishedFiles;
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    BlockId blockId = blockIds.get();
    String location = formatLocation(partitionValues, blockId);
    OutputFile file = storage.createFile(location);
    return new OutputFile() {
      private long sizeBytes;

      @Override
      public void write(ByteBuffer buffer, int length) throws IOException {
        file.write(buffer, length);
        sizeBytes += length;
      }

      @Override
      public void finish(long rowCount) throws IOException {
        file.finish(rowCount);
        finishedFiles.add(
            WrittenBlock.ofExternalFile(
                blockId, new WrittenFile(location, sizeBytes, rowCount, partitionValues, metrics)));
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  /** The padding makes name order equal row order. */
  private String formatLocation(Map<String, String> partitionValues, BlockId blockId) {
    StringBuilder location = new StringBuilder(directory.location()).append('/');
    if (directory.hasPartitionDirectories()) {
      partitionValues.forEach(
          (name, value) ->
              location.append(HivePartitions.formatDirectory(name, value)).append('/'));
    }
    TaskAttemptId attempt = blockId.writer();
    return "%s%s%06d-%d-%d-%05d%s"
        .formatted(
            location,
            directory.filePrefix(),
            attempt.taskIndex(),
            attempt.stageId(),
            attempt.attempt(),
            blockId.fileIndex(),
            directory.fileSuffix());
  }
}
