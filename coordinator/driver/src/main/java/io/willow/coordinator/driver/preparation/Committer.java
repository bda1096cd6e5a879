package io.willow.coordinator.driver.preparation;

import io.willow.rpc.control.WrittenBlock;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits a job whose files are outside the cluster. It works off the event loop. */
public interface Committer {
  /**
   * See {@link io.willow.spi.ExternalTransaction#commit}. It may be called again after a failure.
   */
  CompletableFuture<?> commitFiles(List<WrittenBlock> files, DriverLog log);

  /** Starts to delete the files of a job that has ended without a commit. */
  void deleteWrittenFiles();
}
