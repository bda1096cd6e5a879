package io.willow.spi;

import io.willow.plan.file.WrittenFile;
import java.util.List;

/** A transaction on files outside the cluster, which a coordinator thread commits. */
public interface ExternalTransaction extends Transaction {
  /**
   * Publishes {@code files}, which are in row order. The job ends as committed once this returns.
   * After an exception that follows {@link CommitLog#beginAttempt}, {@link Connector#recoverCommit}
   * decides the outcome. The list decodes an element on each access.
   */
  void commit(List<WrittenFile> files, CommitLog log);

  /** Deletes the job's files. Called only once the log shows that it has ended without a commit. */
  void deleteWrittenFiles();
}
