package io.willow.coordinator.planning;

import io.willow.coordinator.driver.preparation.Committer;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.filesystem.ConcurrentIo;
import io.willow.plan.file.WrittenFile;
import io.willow.rpc.control.WrittenBlock;
import io.willow.spi.ExternalTransaction;
import java.io.IOException;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a connector's commit on a thread of its own. */
record TransactionCommitter(
    ExternalTransaction transaction, Function<String, Set<String>> directoryFinder)
    implements Committer {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionCommitter.class);

  /** Platform threads, since writing manifests would occupy the carrier of virtual threads. */
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("committer-", 0).daemon().factory());

  @Override
  public CompletableFuture<?> commitFiles(List<WrittenBlock> blocks, DriverLog log) {
    List<WrittenFile> files =
        new AbstractList<>() {
          @Override
          public WrittenFile get(int index) {
            return blocks.get(index).decodeExternalFile();
          }

          @Override
          public int size() {
            return blocks.size();
          }
        };
    return CompletableFuture.runAsync(
        () -> transaction.commit(files, new BlockingCommitLog(log, directoryFinder)), EXECUTOR);
  }

  @Override
  public void deleteWrittenFiles() {
    startDeletion(
        String.valueOf(transaction.getTarget().directory()), transaction::deleteWrittenFiles);
  }

  static void startDeletion(String directory, ConcurrentIo.Step deletion) {
    EXECUTOR.execute(
        () -> {
          try {
            deletion.run();
          } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot delete the uncommitted files in {}", directory, e);
          }
        });
  }
}
