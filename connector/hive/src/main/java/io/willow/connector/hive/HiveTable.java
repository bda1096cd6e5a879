package io.willow.connector.hive;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.format.StatisticsPruner;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.TableFile;
import io.willow.format.table.TableListing;
import io.willow.plan.ColumnProfile;
import io.willow.plan.FileFormat;
import io.willow.plan.ScanSplit;
import io.willow.spi.PartitionField;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.Map;
import java.util.stream.Stream;

/** One listing of a directory. */
record HiveTable(TableListing listing, FileCatalog files) implements TableSnapshot {
  @Override
  public Metadata getMetadata() {
    return new Metadata(
        listing.schema(),
        listing.partitionColumns().stream().map(PartitionField::ofColumn).toList(),
        listing.files().stream().mapToLong(TableFile::rowCount).sum(),
        listing.files().stream().mapToLong(file -> file.file().length()).sum(),
        listing.files().stream().allMatch(file -> file.format().equals(FileFormat.PARQUET)),
        Map.of());
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    return files
        .planSplits(
            listing.files().stream()
                .filter(file -> request.partitionFilter().test(file.partitionValues()))
                .toList(),
            request.columns(),
            statistics -> StatisticsPruner.mayMatch(request.filters(), statistics),
            request.targetSplitBytes())
        .stream();
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    return files.profileColumn(listing.files(), column);
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    throw createReadOnlyError();
  }

  @Override
  public Transaction beginChange(TableChange change) {
    throw createReadOnlyError();
  }

  static WillowException createReadOnlyError() {
    return new WillowException(
        ErrorCode.UNSUPPORTED, "An attached table is read-only. Import it first");
  }
}
