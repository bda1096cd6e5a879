package io.willow.format.orc.read;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.format.ColumnProfiler;
import io.willow.format.ColumnStatistics;
import io.willow.format.FileMetadata;
import io.willow.format.FileOptions;
import io.willow.format.InferredSchema;
import io.willow.format.TableFile;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.orc.metadata.FileFooter;
import io.willow.format.orc.metadata.OrcType;
import io.willow.format.orc.metadata.PostScript;
import io.willow.format.orc.metadata.Stripe;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.NestedChars;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.orc.OrcProto;

/** A coordinator's view of a file: its stripes, and the statistics of the whole file. */
public final class OrcMetadata implements FileMetadata {
  /** Most footers fit, so one request reads them. */
  private static final int FOOTER_READ_BYTES = 64 << 10;

  private static final int TYPE_HEAP_BYTES = 512;
  private static final int STRIPE_HEAP_BYTES = 96;

  /** The decompressor's state, and the slack of the shared buffers. */
  private static final int FIXED_WORKSPACE_BYTES = 320 << 10;

  /** A stream's slack and decoded runs. */
  private static final int STREAM_OVERHEAD_BYTES = 64 << 10;

  private static final int MAX_STREAMS_PER_COLUMN = 4;

  private final FileFooter footer;

  private OrcMetadata(FileFooter footer) {
    this.footer = footer;
  }

  public static FileMetadata read(DataFile file, FileOpener opener) throws IOException {
    try (InputFile input =
            BufferedInputFile.readRange(
                opener, file, Math.max(0, file.length() - FOOTER_READ_BYTES), FOOTER_READ_BYTES);
        BufferAllocator allocator = BufferAllocator.createUnpooled()) {
      PostScript postScript = PostScript.read(input, file.length());
      return new OrcMetadata(
          new FileFooter(
              postScript, postScript.openChunks(input, allocator), /* readsStatistics= */ true));
    }
  }

  @Override
  public InferredSchema inferSchema(FileOptions options) {
    OrcType root = footer.getRoot();
    List<Field> fields = root.type().children();
    FileOptions inferred = options;
    Map<String, String> stringTypes = new HashMap<>();
    for (int index = 0; index < fields.size(); index++) {
      if (root.children().get(index).stringType() instanceof String type) {
        stringTypes.put(fields.get(index).name(), type);
      }
      inferred =
          inferred.withNestedChars(
              fields.get(index).name(),
              NestedChars.collectLengths(
                  fields.get(index).type(),
                  root.children().get(index),
                  (node, child) -> node.children().get(child),
                  OrcMetadata::getCharLength));
    }
    return new InferredSchema(
        new Schema(fields), inferred.withStringTypes(stringTypes), footer.getRowCount(), List.of());
  }

  private static int getCharLength(OrcType node) {
    return node.kind() == OrcProto.Type.Kind.CHAR && node.stringType() instanceof String type
        ? Integer.parseInt(type, "char(".length(), type.length() - 1, 10)
        : 0;
  }

  private ColumnSources mapColumns(TableFile file, Schema columns) {
    return new ColumnSources(
        footer, columns, file.file(), (FileFormat.Described) file.format(), file.partitionValues());
  }

  @Override
  public List<ScanSplit> splitFile(
      TableFile file, Schema columns, Predicate<List<ColumnStatistics>> mayMatch) {
    ColumnSources sources = mapColumns(file, columns);
    if (footer.getRowCount() == 0
        || !mayMatch.test(sources.getStatistics(footer::getStatistics, footer.getRowCount()))) {
      return List.of();
    }
    double bytesPerRow = 1;
    long nodeCount = 0;
    for (ColumnSources.Source source : sources.getSources()) {
      if (source.findNode() instanceof OrcType node) {
        bytesPerRow += estimateDecodedBytes(node) / footer.getRowCount();
        nodeCount = Math.max(nodeCount, node.streamNodes().count() + source.path().size() - 2);
      }
    }
    long blockBytes = footer.getPostScript().blockBytes();
    long workspaceBytes =
        FIXED_WORKSPACE_BYTES
            + 3 * blockBytes
            + nodeCount * MAX_STREAMS_PER_COLUMN * (blockBytes + STREAM_OVERHEAD_BYTES);
    List<Stripe> stripes = footer.getStripes();
    List<ScanSplit> splits = new ArrayList<>();
    for (Stripe stripe : stripes) {
      long end =
          stripe.index() + 1 < stripes.size()
              ? stripes.get(stripe.index() + 1).offset()
              : file.file().length();
      splits.add(
          new ScanSplit(
              file.file(),
              file.format(),
              stripe.offset(),
              end - stripe.offset(),
              file.partitionValues(),
              stripe.rowCount(),
              (long) (bytesPerRow * stripe.rowCount()),
              Math.min(workspaceBytes, ScanSplit.MAX_WORKSPACE_BYTES)));
    }
    return splits;
  }

  @Override
  public boolean hasColumn(TableFile file, Schema scanned, String name) {
    return mapColumns(file, scanned).hasColumn(name);
  }

  private double estimateDecodedBytes(OrcType column) {
    return column
        .streamNodes()
        .filter(node -> node.children().isEmpty())
        .mapToDouble(
            leaf -> {
              OrcProto.ColumnStatistics message = footer.getStatistics(leaf);
              double valueCount =
                  message.hasNumberOfValues() ? message.getNumberOfValues() : footer.getRowCount();
              return Math.max(
                  (double) getStringBytes(message),
                  valueCount * leaf.type().physicalType().byteWidth());
            })
        .sum();
  }

  private static long getStringBytes(OrcProto.ColumnStatistics message) {
    return Math.max(
        0,
        Math.max(message.getStringStatistics().getSum(), message.getBinaryStatistics().getSum()));
  }

  /** The footer has no distinct counts, so the range of a number has to bound them. */
  @Override
  public void profileColumn(TableFile file, Field column, ColumnProfiler profiler) {
    ColumnSources sources = mapColumns(file, Schema.of(column));
    long rowCount = footer.getRowCount();
    ColumnStatistics statistics = sources.getStatistics(0, footer::getStatistics, rowCount);
    if (rowCount == 0 || !profiler.addRowGroup(rowCount, statistics)) {
      return;
    }
    ColumnSources.Source source = sources.getSources().getFirst();
    if (!(source.findNode() instanceof OrcType node)) {
      profiler.addConstant(requireNonNull(source.constant()));
    } else if (node.type().isNested()) {
      profiler.addNestedValues((long) estimateDecodedBytes(node));
    } else {
      OrcProto.ColumnStatistics message = footer.getStatistics(node);
      long valueCount =
          message.hasNumberOfValues()
              ? Math.clamp(message.getNumberOfValues(), 1, rowCount)
              : rowCount;
      profiler.addChunk(
          new ColumnProfiler.Chunk(
              statistics, valueCount, rowCount - valueCount, valueCount, getStringBytes(message)));
    }
  }

  @Override
  public int estimateHeapBytes() {
    return (int) footer.getRoot().streamNodes().count() * TYPE_HEAP_BYTES
        + footer.getStripes().size() * STRIPE_HEAP_BYTES;
  }
}
