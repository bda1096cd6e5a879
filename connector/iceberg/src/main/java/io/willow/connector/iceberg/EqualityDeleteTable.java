package io.willow.connector.iceberg;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.table.SplitPlanner;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;

/** The keys in the equality delete files that have one set of key columns. */
record EqualityDeleteTable(
    IcebergFiles files, List<DeleteFile> deletes, Schema keys, SplitPlanner splitPlanner)
    implements TableSnapshot {
  @Override
  public Metadata getMetadata() {
    return new Metadata(
        keys,
        List.of(),
        deletes.stream().mapToLong(DeleteFile::recordCount).sum(),
        deletes.stream().mapToLong(DeleteFile::fileSizeInBytes).sum(),
        true,
        Map.of());
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    FileFormat format = files.createFormat(request.columns());
    return splitPlanner.planSplits(
        deletes.stream().map(file -> files.toTableFile(file, format, request.columns())),
        request.columns(),
        request.filters(),
        request.targetSplitBytes());
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    return ColumnProfile.createUnknown((double) getMetadata().rowCount());
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    throw new IllegalStateException("Delete files are read-only");
  }

  @Override
  public Transaction beginChange(TableChange change) {
    throw new IllegalStateException("Delete files are read-only");
  }
}
