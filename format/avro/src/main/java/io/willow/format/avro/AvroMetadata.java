package io.willow.format.avro;

import io.willow.columnar.DataType;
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
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A coordinator's view of a file: its schema, and the size of a record in its first blocks. */
record AvroMetadata(
    DataType rowType,
    Map<String, String> memberNames,
    long firstBlockOffset,
    long estimatedRowCount,
    boolean isCompressed)
    implements FileMetadata {
  private static final int SAMPLE_BYTES = 256 << 10;
  private static final long SPLIT_BYTES = 4 << 20;

  /**
   * Weights stored bytes against decoded Parquet. A scan parses all columns, whichever it reads.
   */
  private static final long COST_FACTOR = 2;

  private static final long COMPRESSION_RATIO = 3;

  static FileMetadata read(DataFile file, FileOpener opener) throws IOException {
    try (InputFile input = BufferedInputFile.readRange(opener, file, 0, 2 * SAMPLE_BYTES);
        BufferAllocator allocator = BufferAllocator.createUnpooled()) {
      FileHeader header = FileHeader.read(input, file.length());
      long dataBytes = file.length() - header.length();
      BlockCursor blocks = new BlockCursor(input, file.length(), header, allocator.newBuffer());
      long rowCount = 0;
      long sampledBytes = 0;
      while (sampledBytes < SAMPLE_BYTES / 2 && blocks.advance(file.length())) {
        rowCount += blocks.getRowCount();
        sampledBytes = blocks.getEndOffset() - header.length();
      }
      DataType rowType = AvroSchemas.convertSchema(header.getSchema());
      Map<String, String> memberNames = new HashMap<>();
      AvroSchemas.collectMemberNames(
          header.getSchema(), "", Collections.newSetFromMap(new IdentityHashMap<>()), memberNames);
      return new AvroMetadata(
          rowType,
          Map.copyOf(memberNames),
          header.length(),
          dataBytes == 0
              ? 0
              : Math.max(1, Math.round((double) rowCount * dataBytes / sampledBytes)),
          header.getCodec() != AvroCodec.NULL);
    }
  }

  @Override
  public InferredSchema inferSchema(FileOptions options) {
    return new InferredSchema(
        new Schema(rowType.children()), options, estimatedRowCount, List.of());
  }

  @Override
  public List<ScanSplit> splitFile(
      TableFile file, Schema columns, Predicate<List<ColumnStatistics>> mayMatch) {
    long dataBytes = file.file().length() - firstBlockOffset;
    long splitCount = Math.ceilDiv(dataBytes, SPLIT_BYTES);
    List<ScanSplit> splits = new ArrayList<>();
    for (long index = 0; index < splitCount; index++) {
      long start = index * SPLIT_BYTES;
      long bytes = Math.min(SPLIT_BYTES, dataBytes - start);
      splits.add(
          new ScanSplit(
              file.file(),
              file.format(),
              firstBlockOffset + start,
              bytes,
              file.partitionValues(),
              Math.max(1, Math.round((double) estimatedRowCount * bytes / dataBytes)),
              bytes * COST_FACTOR * (isCompressed ? COMPRESSION_RATIO : 1),
              ScanSplit.MAX_WORKSPACE_BYTES));
    }
    return splits;
  }

  @Override
  public boolean hasColumn(TableFile file, Schema scanned, String name) {
    Schema stored = new Schema(rowType.children());
    FileOptions options = FileOptions.of(((FileFormat.Described) file.format()).options());
    return Stream.concat(Stream.of(name), TableSchemas.streamAliases(options, name))
        .anyMatch(candidate -> stored.indexOf(candidate) >= 0);
  }

  @Override
  public void profileColumn(TableFile file, Field column, ColumnProfiler profiler) {}

  @Override
  public int estimateHeapBytes() {
    return (int) InferredSchema.estimateHeapBytes(rowType.children());
  }

  @Override
  public Map<String, String> getUnionMembers() {
    return memberNames;
  }
}
