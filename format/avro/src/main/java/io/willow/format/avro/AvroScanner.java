package io.willow.format.avro;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.Validity;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.InputCursor;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.GrantDeniedException;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ReadSettings.RebaseMode;
import io.willow.plan.file.ScanSplit;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Scans the blocks that start within a split. It takes no memory beyond its minimum. */
final class AvroScanner {
  /** A block has far fewer rows per stored byte. */
  private static final int ROW_ID_SHIFT = 20;

  private final ScanContext context;
  private final ScanSplit split;
  private final Scratch scratch;
  private final BlockCursor blocks;
  private final BlockOpener opener;
  private final AvroInput input = new AvroInput();

  /** The scanned columns that the steps decode, which are all but constants and the row id. */
  private final int[] decodedColumns;

  private final SchemaResolver.Step[] steps;
  private final Skippers.Skipper recordSkipper;
  private int unreadRowCount;
  private boolean hasEnded;

  private AvroScanner(
      ScanContext context,
      ScanSplit split,
      FileHeader header,
      BlockCursor blocks,
      BlockOpener opener,
      Constants constants) {
    this.context = context;
    this.split = split;
    this.blocks = blocks;
    this.opener = opener;
    scratch = context.task().scratch();
    Schema columns = context.columns();
    decodedColumns =
        IntStream.range(0, columns.size())
            .filter(
                column ->
                    !Set.of(MetadataColumns.ROW_ID, MetadataColumns.FILE_NAME)
                        .contains(columns.field(column)))
            .filter(
                column ->
                    !split
                        .partitionValues()
                        .containsKey(HivePartitions.toKey(columns.field(column).name())))
            .toArray();
    FileOptions options = FileOptions.of(((FileFormat.Described) split.format()).options());
    String zone =
        header
            .metadata()
            .getOrDefault(
                FileHeader.SPARK_ZONE_KEY, options.get(AvroOptions.TIME_ZONE).orElseThrow());
    Skippers skippers = new Skippers(() -> ScanContext.offerSafePoint(context.task()));
    // This applies the limits on the size of the schema.
    var _ = AvroSchemas.convertSchema(header.getSchema());
    steps =
        new SchemaResolver(
                split.file(),
                new ScalarDecoders(
                    constants, scratch, getRebaseMode(header, options, context.settings()), zone),
                skippers)
            .createSteps(
                header.getSchema(),
                TableSchemas.findGivenSchema(options).orElse(null),
                Arrays.stream(decodedColumns).mapToObj(columns::field).toList());
    recordSkipper = skippers.createSkipper(header.getSchema());
  }

  static void scanSplit(ScanContext context, ScanSplit split, InputFile file) {
    Residual filter =
        context
            .filter()
            .bindStatistics(
                HivePartitions.getStatistics(split.partitionValues(), context.columns()));
    if (filter == null) {
      return;
    }
    FileHeader header = FileHeader.read(file, split.file().length());
    try (BufferAllocator allocator = BufferAllocator.createWithoutGrants(context.reservation())) {
      BlockCursor blocks =
          new BlockCursor(file, split.file().length(), header, allocator.newBuffer());
      try (BlockOpener opener = new BlockOpener(header.getCodec(), blocks, allocator)) {
        if (blocks.findBlock(
            split.offset(), split.offset() + split.length(), context.task()::safePoint)) {
          new AvroScanner(
                  context, split, header, blocks, opener, new Constants(allocator.newBuffer()))
              .scanRows(filter);
        }
      }
    } catch (GrantDeniedException _) {
      throw new MalformedDataException(
          "decompressing a block needs a window above the limit of 2 MB; write it with a lower level or smaller blocks");
    }
  }

  private static RebaseMode getRebaseMode(
      FileHeader header, FileOptions options, ReadSettings settings) {
    Map<String, String> metadata = header.metadata();
    if (metadata.get(FileHeader.SPARK_VERSION_KEY) instanceof String version) {
      return version.compareTo("3.0.0") < 0 || metadata.containsKey(FileHeader.SPARK_LEGACY_KEY)
          ? RebaseMode.LEGACY
          : RebaseMode.CORRECTED;
    }
    if (options.getFlag(AvroOptions.HIVE_SERDE, false)) {
      return Boolean.parseBoolean(metadata.get(FileHeader.HIVE_PROLEPTIC_KEY))
          ? RebaseMode.CORRECTED
          : RebaseMode.LEGACY;
    }
    return settings.avroMode();
  }

  private void scanRows(Residual filter) {
    InputCursor cursor = context.cursor();
    long nextRow = cursor.getStartRow();
    skipRows(nextRow);
    int maxRows = context.getMaxBatchRows();
    for (int stepRows;
        hasRow() && (stepRows = Math.min(maxRows, cursor.claimRows(nextRow))) > 0; ) {
      long startNanos = System.nanoTime();
      long mark = scratch.mark();
      Batch batch = readBatch(stepRows);
      Batch matches = filter.selectRows(batch);
      if (matches.rowCount() > 0) {
        context.sink().accept(matches);
      }
      scratch.release(mark);
      cursor.finishStep(batch.rowCount(), startNanos);
      nextRow += batch.rowCount();
      context.task().safePoint();
    }
  }

  private void skipRows(long rowCount) {
    long remainingCount = rowCount;
    while (remainingCount > 0 && advanceBlock()) {
      if (blocks.getRowCount() > remainingCount) {
        openBlock();
        for (; remainingCount > 0; remainingCount--, unreadRowCount--) {
          recordSkipper.skipValue(input);
          context.task().safePoint();
        }
      } else {
        remainingCount -= blocks.getRowCount();
        context.task().safePoint();
      }
    }
  }

  private boolean advanceBlock() {
    hasEnded = hasEnded || !blocks.advance(split.offset() + split.length());
    return !hasEnded;
  }

  private void openBlock() {
    opener.openBlock(input);
    unreadRowCount = blocks.getRowCount();
  }

  private boolean hasRow() {
    while (unreadRowCount == 0) {
      if (!input.isAtEnd()) {
        throw new MalformedDataException(
            "the block at byte " + blocks.getBlockOffset() + " has bytes after its last record");
      }
      if (!advanceBlock()) {
        return false;
      }
      openBlock();
    }
    return true;
  }

  /** A row remains. The vectors own their bytes, so a batch can span blocks. */
  private Batch readBatch(int maxRows) {
    Schema columns = context.columns();
    Vector[] vectors = new Vector[columns.size()];
    Vector[] decoded = new Vector[decodedColumns.length];
    for (int index = 0; index < decoded.length; index++) {
      decoded[index] =
          Vector.allocateNullable(columns.field(decodedColumns[index]).type(), maxRows, scratch);
    }
    int rowIdColumn = columns.fields().indexOf(MetadataColumns.ROW_ID);
    Vector rowIds = Vector.allocate(DataType.BIGINT, rowIdColumn < 0 ? 0 : maxRows, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    long endMark = scratch.mark() + context.getBatchBytes();
    int rowCount = 0;
    try {
      for (;
          rowCount < maxRows && scratch.mark() <= endMark && hasRow();
          rowCount++, unreadRowCount--) {
        if (rowIdColumn >= 0) {
          LongArrays.set(
              rowIds.values(),
              rowCount,
              (blocks.getBlockOffset() << ROW_ID_SHIFT) + blocks.getRowCount() - unreadRowCount);
        }
        readRow(decoded, rowCount, writer);
      }
    } catch (ScratchExhaustedException failure) {
      throw failure.withSubject("a record of " + split.file().location());
    }
    for (int index = 0; index < decoded.length; index++) {
      Vector vector = decoded[index];
      vectors[decodedColumns[index]] =
          Validity.countNulls(vector.validity(), rowCount) == 0 ? vector.withoutNulls() : vector;
    }
    for (int column = 0; column < vectors.length; column++) {
      if (vectors[column] == null) {
        vectors[column] = column == rowIdColumn ? rowIds : createConstant(columns.field(column));
      }
    }
    return new Batch(vectors, rowCount);
  }

  private void readRow(Vector[] vectors, int row, ByteWriter writer) {
    for (SchemaResolver.Step step : steps) {
      if (step.skipper() instanceof Skippers.Skipper skipper) {
        skipper.skipValue(input);
      } else if (!step.decoder()
          .readValue(input, vectors[step.column()].valueAddress(row), writer)) {
        Validity.setNull(vectors[step.column()].validity(), row);
      }
    }
  }

  private Vector createConstant(Field column) {
    return Values.constant(
        column.type(),
        split.partitionValues().get(HivePartitions.toKey(column.name())) instanceof String value
            ? HivePartitions.parseValue(column, value)
            : split.file().location(),
        scratch);
  }
}
