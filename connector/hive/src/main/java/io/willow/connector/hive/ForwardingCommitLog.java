package io.willow.connector.hive;

import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The log that another connector's commit sees. A subclass takes over the table's entry. */
abstract class ForwardingCommitLog implements CommitLog {
  final CommitLog delegate;

  ForwardingCommitLog(CommitLog delegate) {
    this.delegate = delegate;
  }

  @Override
  public Map<String, String> readIntent() {
    return delegate.readIntent();
  }

  @Override
  public void clearAttempt() {
    delegate.clearAttempt();
  }

  @Override
  public void awaitReaders() {
    delegate.awaitReaders();
  }

  @Override
  public void delayQueries() {
    delegate.delayQueries();
  }

  @Override
  public void excludeReaders() {
    delegate.excludeReaders();
  }

  @Override
  public boolean mayWaitForReaders(boolean removesFiles) {
    return delegate.mayWaitForReaders(removesFiles);
  }

  @Override
  public Set<String> selectSettledJobs(Set<String> jobIds) {
    return delegate.selectSettledJobs(jobIds);
  }

  @Override
  public Set<String> listExternalDirectories(String location) {
    return delegate.listExternalDirectories(location);
  }

  @Override
  public List<TableRecord> listOtherRecords() {
    return delegate.listOtherRecords();
  }

  @Override
  public Backups describeBackups() {
    return delegate.describeBackups();
  }

  @Override
  public List<TableRecord> listPinnedRecords() {
    return delegate.listPinnedRecords();
  }

  @Override
  public boolean isCancelled() {
    return delegate.isCancelled();
  }
}
