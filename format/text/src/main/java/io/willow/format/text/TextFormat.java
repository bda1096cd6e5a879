package io.willow.format.text;

import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.format.FileOptions;
import io.willow.format.RemoteReads;
import io.willow.format.RowWriter;
import io.willow.format.SampledFormat;
import io.willow.format.ScanContext;
import io.willow.format.WriteContext;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** CSV, JSON Lines, plain lines, and Hive's two kinds of delimited text. */
public final class TextFormat implements SampledFormat {
  /** A continuation has to parse the rows that it skips. */
  private static final long SKIP_NANOS_PER_ROW = 150;

  /** Allows one more extension, that of a codec. */
  private static final Pattern EXTENSION =
      Pattern.compile("(?i)\\.(?:([ctp]sv|tab|tbl|txt)|jsonl?|ndjson)(?:\\.(?!parq)\\w+)?$");

  @Override
  public List<String> getNames() {
    return List.of("csv", "json", "text", "textfile", "opencsv");
  }

  @Override
  public List<String> getAttachableNames() {
    return List.of("csv", "json");
  }

  @Override
  public @Nullable String detectName(String location) {
    Matcher matcher = EXTENSION.matcher(location);
    return !matcher.find() ? null : matcher.group(1) == null ? "json" : "csv";
  }

  @Override
  public void checkTable(FileOptions options, Schema dataColumns) {
    TextSplitter.checkTable(options, dataColumns);
  }

  @Override
  public Sampler createSampler(FileOpener opener) {
    return new CachingSampler(opener);
  }

  @Override
  public Splitter createSplitter(
      FileOptions options, Schema recordFields, Schema scanned, double rowsPerByte) {
    return new TextSplitter(options, recordFields, scanned, rowsPerByte)::splitFile;
  }

  @Override
  public long getSkipNanosPerRow() {
    return SKIP_NANOS_PER_ROW;
  }

  @Override
  public void planFirstReads(ScanSplit split, PlannedFile file) {
    RemoteReads.planSequentialReads(split, file);
  }

  @Override
  public void scanSplit(ScanContext context, FileOpener opener, ScanSplit split, InputFile file)
      throws IOException {
    new TextScanner(context, split, (FileFormat.Text) split.format(), file).scanSplit();
  }

  @Override
  public TableTarget.Encoding createEncoding(FileOptions options, Schema dataColumns) {
    return TextWriter.createEncoding(options);
  }

  @Override
  public String getSuffix(FileOptions options) {
    return TextWriter.getSuffix(options);
  }

  @Override
  public byte[] encodeEmptyFile(FileOptions options, Schema columns) throws IOException {
    return TextWriter.encodeEmptyFile(options, columns.names());
  }

  @Override
  public RowWriter createWriter(WriteContext context) {
    return new TextWriter(
        context.task(), context.columns().names(), context.options(), context.files());
  }
}
