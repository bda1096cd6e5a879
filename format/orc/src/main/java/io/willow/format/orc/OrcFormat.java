package io.willow.format.orc;

import io.willow.columnar.Schema;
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
import io.willow.format.orc.metadata.PostScript;
import io.willow.format.orc.metadata.Timestamps;
import io.willow.format.orc.read.ColumnSources;
import io.willow.format.orc.read.OrcMetadata;
import io.willow.format.orc.read.OrcScanner;
import io.willow.format.orc.write.OrcWriter;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Apache ORC. */
public final class OrcFormat implements SelfDescribingFormat {
  private static final String NAME = "orc";

  /** The statistics of the stripes or row groups that are about to be scanned. */
  private static final int SCAN_HEAP_BYTES = 512 << 10;

  @Override
  public List<String> getNames() {
    return List.of(NAME);
  }

  @Override
  public @Nullable String detectName(String location) {
    return location.toLowerCase(Locale.ROOT).endsWith(".orc") ? NAME : null;
  }

  @Override
  public Map<String, String> getOptionPatterns() {
    return Map.of(
        ColumnSources.POSITIONAL_OPTION, "(?i)true|false",
        Timestamps.ZONE_OPTION, ".+",
        OrcWriter.CODEC_OPTION, ".+");
  }

  @Override
  public boolean isColumnar() {
    return true;
  }

  @Override
  public boolean lacksNames(Schema fileSchema) {
    return ColumnSources.lacksNames(fileSchema.names());
  }

  @Override
  public void checkTable(FileOptions options, Schema dataColumns) {
    var _ = Timestamps.getZone(options);
  }

  @Override
  public FileMetadata readMetadata(DataFile file, FileOpener opener) throws IOException {
    return OrcMetadata.read(file, opener);
  }

  /** The coordinator decides the zone, so that every task has the same one. */
  @Override
  public FileFormat createScanFormat(FileOptions options, Schema dataColumns, Schema scanned) {
    return new FileFormat.Described(
        NAME,
        Map.of(
            Timestamps.ZONE_OPTION, Timestamps.getZone(options).getId(),
            ColumnSources.POSITIONAL_OPTION,
                options.get(ColumnSources.POSITIONAL_OPTION).orElse("false"),
            ColumnSources.MIXED_NAMES_OPTION,
                Boolean.toString(
                    dataColumns.indexOf("_col0") == 0
                        && !lacksNames(dataColumns)
                        && !options.has(FileOptions.DECLARED_COLUMNS))),
        scanned.names().stream()
            .map(path -> dataColumns.indexOf(path.split(FieldMapping.PATH_SEPARATOR, -1)[0]))
            .toList(),
        /* hasMeasuredSplits= */ true,
        SCAN_HEAP_BYTES);
  }

  @Override
  public int findFooterBytes(byte[] tail) {
    return PostScript.findMetadataBytes(tail);
  }

  @Override
  public void planFirstReads(ScanSplit split, PlannedFile file) {
    RemoteReads.planTail(split, file);
  }

  @Override
  public void planIndexedReads(ScanContext context, ScanSplit split, PlannedFile file)
      throws IOException {
    PostScript postScript = PostScript.read(file, split.file().length());
    RemoteReads.planFooter(split, file, postScript.stripeStatistics().start());
    new OrcScanner(context, split, file, postScript).planReads(file);
  }

  @Override
  public void scanSplit(ScanContext context, FileOpener opener, ScanSplit split, InputFile file)
      throws IOException {
    new OrcScanner(context, split, file, PostScript.read(file, split.file().length())).scanSplit();
  }

  @Override
  public TableTarget.Encoding createEncoding(FileOptions options, Schema dataColumns) {
    return OrcWriter.createEncoding(options, dataColumns);
  }

  @Override
  public String getSuffix(FileOptions options) {
    return OrcWriter.getSuffix(options);
  }

  @Override
  public byte[] encodeEmptyFile(FileOptions options, Schema columns) {
    return OrcWriter.encodeEmptyFile(columns);
  }

  @Override
  public RowWriter createWriter(WriteContext context) {
    return new OrcWriter(context);
  }
}
