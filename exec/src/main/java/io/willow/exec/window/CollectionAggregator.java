package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import java.util.List;

/**
 * COLLECT_LIST, COLLECT_SET or STRING_AGG in arrival order. The values of a set must be distinct.
 */
final class CollectionAggregator implements GroupAggregator {
  /** A row is a chunk of the open group's result. */
  private static final RowLayout CHUNK_LAYOUT = new RowLayout(List.of(DataType.BINARY));

  private final WindowStorage storage;
  private final Scratch scratch;
  private final AggregateInput input;
  private final DataType type;
  private final SpillableRowBuffer chunks;
  private final RowBufferReader chunkReader;
  private long openBytes;
  private boolean isOpenGroupEmpty = true;

  CollectionAggregator(WindowStorage storage, AggregateCall call) {
    this.storage = storage;
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(call, scratch);
    this.type = call.type();
    this.chunks = storage.createBuffer(CHUNK_LAYOUT);
    this.chunkReader = storage.openReader(chunks);
  }

  @Override
  public Vector aggregateGroups(Batch rows, long starts, int groupCount) {
    int start = Selection.get(starts, 0);
    Batch values = selectValues(rows.slice(start, Selection.get(starts, groupCount) - start));
    Vector results = Vector.allocateNullable(type, groupCount, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int group = 0, index = 0; group < groupCount; group++) {
      int firstIndex = index;
      for (int end = Selection.get(starts, group + 1);
          index < values.rowCount() && values.rowAt(index) < end;
          index++) {
        writeValue(values, values.rowAt(index), index == firstIndex, writer);
      }
      writer.finish(results.valueAddress(group));
      if (index == firstIndex && !type.isNested()) {
        Validity.setNull(results.validity(), group);
      }
    }
    return results;
  }

  @Override
  public void addToOpenGroup(Batch rows) {
    Batch values = selectValues(rows);
    ByteWriter writer = new ByteWriter(scratch);
    for (int index = 0; index < values.rowCount(); index++) {
      writeValue(values, values.rowAt(index), isOpenGroupEmpty, writer);
      isOpenGroupEmpty = false;
    }
    int maxChunkBytes = storage.getTask().pageBytes() / 8;
    Vector chunk = Vector.allocate(DataType.BINARY, 1, scratch);
    for (int offset = 0; offset < writer.length(); offset += maxChunkBytes) {
      StringView.set(
          chunk.values(),
          writer.address() + offset,
          Math.min(maxChunkBytes, writer.length() - offset));
      chunks.append(new Batch(new Vector[] {chunk}, 1), scratch);
    }
    chunks.unpinAll();
    openBytes += writer.length();
  }

  @Override
  public Vector finishOpenGroup() {
    Vector result = Vector.allocateNullable(type, 1, scratch);
    long data = scratch.allocate(openBytes);
    long target = data;
    for (long index = 0; index < chunks.getRowCount(); index++) {
      long chunk = chunkReader.getRow(index);
      int length = CHUNK_LAYOUT.getViewLength(chunk, 0);
      NativeMemory.copy(CHUNK_LAYOUT.getViewAddress(chunk, 0), target, length);
      target += length;
      storage.getTask().safePoint();
    }
    StringView.set(result.values(), data, (int) openBytes);
    if (isOpenGroupEmpty && !type.isNested()) {
      Validity.setNull(result.validity(), 0);
    }
    chunkReader.close();
    chunks.close();
    openBytes = 0;
    isOpenGroupEmpty = true;
    return result;
  }

  @Override
  public long getScratchBytesPerGroup() {
    return 2L * StringView.BYTES;
  }

  private Batch selectValues(Batch rows) {
    Batch arguments = input.applyFilter(input.project(rows));
    return Vectors.selectNonNull(arguments.column(0), arguments, scratch);
  }

  private void writeValue(Batch arguments, int row, boolean isFirst, ByteWriter writer) {
    if (type.isNested()) {
      NestedEncoding.writeElement(arguments.column(0), row, writer);
    } else {
      writeString(arguments, row, isFirst, writer);
    }
  }

  /** Each value of STRING_AGG but the first is preceded by its row's separator. */
  static void writeString(Batch arguments, int row, boolean isFirst, ByteWriter writer) {
    if (!isFirst && arguments.columnCount() > 1 && !arguments.column(1).isNull(row)) {
      writer.writeView(arguments.column(1).valueAddress(row));
    }
    writer.writeView(arguments.column(0).valueAddress(row));
  }
}
