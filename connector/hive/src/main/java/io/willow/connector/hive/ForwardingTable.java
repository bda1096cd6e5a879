package io.willow.connector.hive;

import io.willow.columnar.Field;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.CompactionRequest;
import io.willow.spi.ScanRequest;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableSnapshot;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads like {@code delegate}. A subclass commits its changes elsewhere. */
abstract class ForwardingTable implements TableSnapshot {
  private final TableSnapshot delegate;

  ForwardingTable(TableSnapshot delegate) {
    this.delegate = delegate;
  }

  @Override
  public Metadata getMetadata() {
    return delegate.getMetadata();
  }

  @Override
  public List<String> listDirectories() {
    return delegate.listDirectories();
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    return delegate.openSplits(request);
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    return delegate.getColumnProfile(column);
  }

  @Override
  public List<TableSnapshot> listEqualityDeletes() {
    return delegate.listEqualityDeletes();
  }

  @Override
  public TableSnapshot getSnapshot(SnapshotSelector selector) {
    return delegate.getSnapshot(selector);
  }

  @Override
  public MetadataRows readMetadataTable(String name) {
    return delegate.readMetadataTable(name);
  }

  @Override
  public Set<String> selectFilesToCompact(CompactionRequest request) {
    return delegate.selectFilesToCompact(request);
  }
}
