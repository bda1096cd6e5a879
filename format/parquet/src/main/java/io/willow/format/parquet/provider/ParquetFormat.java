package io.willow.format.parquet.provider;

import io.willow.columnar.Schema;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.format.FileMetadata;
import io.willow.format.FileOptions;
import io.willow.format.RemoteReads;
import io.willow.format.RowWriter;
import io.willow.format.ScanContext;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.WriteContext;
import io.willow.format.parquet.FooterReader;
import io.willow.format.parquet.read.ChunkPlanner;
import io.willow.format.parquet.read.DeletedRows;
import io.willow.format.parquet.read.Footer;
import io.willow.format.parquet.read.ParquetScanner;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import io.willow.plan.file.TableTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Apache Parquet, the format of managed and Iceberg tables too. */
public final class ParquetFormat implements SelfDescribingFormat {
  private static final int TRAILER_BYTES = 8;

  /** Most footers fit, so one request reads them. */
  private static final int FOOTER_READ_BYTES = 64 << 10;

  @Override
  public List<String> getNames() {
    return List.of("parquet");
  }

  @Override
  public @Nullable String detectName(String location) {
    return location.endsWith(".parquet") ? "parquet" : null;
  }

  @Override
  public Map<String, String> getOptionPatterns() {
    return Map.of(TableOptions.HIVE_PARQUET, "(?i)true|false");
  }

  @Override
  public boolean isColumnar() {
    return true;
  }

  @Override
  public FileMetadata readMetadata(DataFile file, FileOpener opener) throws IOException {
    try (InputFile input =
        BufferedInputFile.readRange(
            opener, file, Math.max(0, file.length() - FOOTER_READ_BYTES), FOOTER_READ_BYTES)) {
      Footer footer = new Footer();
      FooterReader.readFooter(input, file, footer);
      return footer;
    }
  }

  @Override
  public FileFormat createScanFormat(FileOptions options, Schema dataColumns, Schema scanned) {
    return FileFormat.PARQUET;
  }

  @Override
  public ScanSplit addWorkspace(ScanSplit split) {
    return split.format().hasDeletes()
        ? split.withWorkspaceBytes(DeletedRows.estimateWorkspaceBytes(split))
        : split;
  }

  @Override
  public int findFooterBytes(byte[] tail) {
    int end = tail.length - TRAILER_BYTES;
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    return length < 0 || length > end ? 0 : length + TRAILER_BYTES;
  }

  @Override
  public void planFirstReads(ScanSplit split, PlannedFile file) {
    RemoteReads.planTail(split, file);
  }

  @Override
  public void planIndexedReads(ScanContext context, ScanSplit split, PlannedFile file)
      throws IOException {
    long length = split.file().length();
    RemoteReads.planFooter(split, file, FooterReader.readFooterOffset(file, length));
    FooterReader.readFooter(file, split.file(), new ChunkPlanner(context, split, file::planRanges));
  }

  @Override
  public void scanSplit(ScanContext context, FileOpener opener, ScanSplit split, InputFile file)
      throws IOException {
    ParquetScanner.scanSplit(context, opener, split, file);
  }

  @Override
  public TableTarget.Encoding createEncoding(FileOptions options, Schema dataColumns) {
    return options.getFlag(TableOptions.HIVE_PARQUET, false)
        ? new TableTarget.Encoding(
            Map.of(FileOptions.FORMAT, "parquet", TableOptions.HIVE_PARQUET, "true"), 0)
        : TableTarget.Encoding.PARQUET;
  }

  @Override
  public String getSuffix(FileOptions options) {
    return ".parquet";
  }

  @Override
  public byte[] encodeEmptyFile(FileOptions options, Schema columns) {
    return ParquetWriter.encodeEmptyFile(columns);
  }

  @Override
  public RowWriter createWriter(WriteContext context) {
    return new ParquetWriter(
        context.task(),
        context.columns(),
        context.fields(),
        context.options().getFlag(TableOptions.HIVE_PARQUET, false),
        context.files(),
        context.metricsListener());
  }
}
