package io.willow.worker.task;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.HivePartitions;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.plan.node.InputRange;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.worker.store.PendingBlockList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Creates the files of one attempt outside the cluster. A finished file needs no pool memory, so
 * the task does not wait until its upload is complete.
 */
final class DirectoryOutputFactory implements OutputFileFactory {
  private final FileStore storage;
  private final TableTarget.Directory directory;
  private final InputRange range;
  private final Supplier<BlockId> blockIds;
  private final PendingBlockList files = new PendingBlockList();
  private List<ColumnMetrics> metrics = List.of();

  DirectoryOutputFactory(
      FileStore storage,
      TableTarget.Directory directory,
      InputRange range,
      Supplier<BlockId> blockIds) {
    this.storage = storage;
    this.directory = directory;
    this.range = range;
    this.blockIds = blockIds;
  }

  /** Sets the metrics of the file that is finished next. */
  void setMetrics(List<ColumnMetrics> metrics) {
    this.metrics = files.isLarge() ? List.of() : metrics;
  }

  CompletableFuture<List<WrittenBlock>> collectBlocks() {
    return files.collectBlocks();
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    files.awaitCapacity();
    BlockId blockId = blockIds.get();
    String name = formatName(blockId);
    String location = directory.location() + "/" + name + directory.fileSuffix();
    OutputFile file =
        directory.publication() instanceof TableTarget.Publication target
            ? storage.createStagedFile(
                location,
                target.location()
                    + "/"
                    + HivePartitions.formatPublishedPath(target, partitionValues, name))
            : storage.createFile(location);
    return new OutputFile() {
      private long sizeBytes;
      private boolean isFinishing;

      @Override
      public void write(ByteBuffer buffer, int length) throws IOException {
        file.write(buffer, length);
        sizeBytes += length;
      }

      @Override
      public void finish(long rowCount) throws IOException {
        List<ColumnMetrics> fileMetrics = metrics;
        isFinishing = true;
        ConcurrentIo.Call<WrittenBlock> completion =
            () -> {
              try (file) {
                file.finish(rowCount);
              }
              String source = file.isPending() ? location + FileStore.PENDING_SUFFIX : location;
              return WrittenBlock.ofExternalFile(
                  blockId,
                  new WrittenFile(source, sizeBytes, rowCount, partitionValues, fileMetrics));
            };
        // Syncing a local file would block the carrier of a virtual thread.
        files.addBlock(
            FileStores.isRemote(location)
                ? ConcurrentIo.startCall(completion)
                : CompletableFuture.completedFuture(completion.call()));
      }

      @Override
      public void close() throws IOException {
        if (!isFinishing) {
          file.close();
        }
      }
    };
  }

  /** The padding makes name order equal row order. */
  private String formatName(BlockId blockId) {
    TaskAttemptId attempt = blockId.writer();
    return "%06d-%016x-%d-%d-%05d"
        .formatted(
            attempt.taskIndex(),
            range.start(),
            attempt.stageId(),
            attempt.attempt(),
            blockId.fileIndex());
  }
}
