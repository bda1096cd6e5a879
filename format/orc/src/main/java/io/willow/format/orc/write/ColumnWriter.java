package io.willow.format.orc.write;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.orc.OrcProto;
import org.jspecify.annotations.Nullable;

/** The streams, row index and statistics of one node of the type tree, and the nodes beneath it. */
final class ColumnWriter implements AutoCloseable {
  /** Bounds the scratch of each level of a nested value. */
  private static final int MAX_STEP_ELEMENTS = 512;

  /** Takes a finished stream, and returns the stored offset of each block, and then its length. */
  @FunctionalInterface
  interface StreamSink {
    long[] addStream(int columnId, OrcProto.Stream.Kind kind, PagedBytes bytes);
  }

  private final int id;
  private final DataType type;
  private final OrcProto.Type message;
  private final ValueEncoder encoder;
  private final List<ColumnWriter> children = new ArrayList<>();

  /** The first is PRESENT. */
  private final List<StreamWriter> streams = new ArrayList<>();

  /** The stripe's index entries, with offsets before compression. */
  private final PagedBytes entries;

  // For a column of text: what a dictionary is built from, and the indices that result.
  private final PagedBytes stringLengths;
  private final List<Long> groupEnds = new ArrayList<>();
  private final StreamWriter indices;

  /** Of the last stripe; 0 if it has no dictionary. */
  private int dictionarySize;

  private List<Long> groupPositions = List.of();
  private Statistics groupStatistics = new Statistics();
  private Statistics stripeStatistics = new Statistics();
  private Statistics fileStatistics = new Statistics();

  /** Adds this node and those beneath it to {@code nodes}. */
  ColumnWriter(
      DataType type,
      List<OrcProto.Type> messages,
      ValueEncoder encoder,
      Supplier<PagedBytes> storage,
      List<ColumnWriter> nodes) {
    this.type = type;
    this.encoder = encoder;
    id = nodes.size();
    message = messages.get(id);
    entries = storage.get();
    stringLengths = storage.get();
    indices = new StreamWriter(OrcProto.Stream.Kind.DATA, StreamWriter.Layout.RUNS, storage.get());
    nodes.add(this);
    BiConsumer<OrcProto.Stream.Kind, StreamWriter.Layout> adder =
        (kind, layout) -> streams.add(new StreamWriter(kind, layout, storage.get()));
    adder.accept(OrcProto.Stream.Kind.PRESENT, StreamWriter.Layout.BITS);
    switch (type.kind()) {
      case STRUCT, ARRAY, MAP -> {}
      case BOOLEAN -> adder.accept(OrcProto.Stream.Kind.DATA, StreamWriter.Layout.BITS);
      case FLOAT, DOUBLE, DECIMAL, VARCHAR, BINARY ->
          adder.accept(OrcProto.Stream.Kind.DATA, StreamWriter.Layout.PLAIN);
      default -> adder.accept(OrcProto.Stream.Kind.DATA, StreamWriter.Layout.RUNS);
    }
    switch (type.kind()) {
      case ARRAY, MAP, VARCHAR, BINARY ->
          adder.accept(OrcProto.Stream.Kind.LENGTH, StreamWriter.Layout.RUNS);
      case DECIMAL, TIMESTAMP ->
          adder.accept(OrcProto.Stream.Kind.SECONDARY, StreamWriter.Layout.RUNS);
      default -> {}
    }
    for (Field child : type.children()) {
      children.add(new ColumnWriter(child.type(), messages, encoder, storage, nodes));
    }
  }

  /** Writes the rows of the root, whose children are the columns of {@code batch}. */
  void writeBatch(Batch batch, TaskContext task) {
    groupStatistics.addCounts(batch.rowCount(), false);
    for (int column = 0; column < children.size(); column++) {
      children
          .get(column)
          .writeRows(batch.column(column), batch.selection(), batch.rowCount(), task.scratch());
      task.safePoint();
    }
  }

  private void writeRows(Vector vector, long rows, int count, Scratch scratch) {
    long mark = scratch.mark();
    long validity = 0;
    long valueRows = rows;
    int valueCount = count;
    if (vector.mayHaveNulls()) {
      validity = Validity.allocateAllValid(count, scratch);
      valueRows = scratch.allocate(4L * count);
      valueCount = 0;
      for (int index = 0; index < count; index++) {
        int row = Selection.rowAt(rows, index);
        if (vector.isNull(row)) {
          Validity.setNull(validity, index);
        } else {
          Selection.set(valueRows, valueCount++, row);
        }
      }
    }
    streams.getFirst().writeBits(validity, count, scratch);
    groupStatistics.addCounts(valueCount, valueCount < count);
    if (valueCount > 0) {
      Vector values = Vectors.gather(vector, valueRows, valueCount, scratch).withType(type);
      switch (type.kind()) {
        case STRUCT -> writeStructs(values, valueCount, scratch);
        case ARRAY, MAP -> writeRepeated(values, valueCount, scratch);
        default ->
            encoder.encodeValues(
                values, valueCount, streams.subList(1, streams.size()), groupStatistics);
      }
      if (type.equals(DataType.VARCHAR)) {
        recordLengths(values, valueCount, scratch);
      }
    }
    scratch.release(mark);
  }

  private void recordLengths(Vector values, int count, Scratch scratch) {
    long lengths = scratch.allocate(8L * count);
    for (int index = 0; index < count; index++) {
      LongArrays.set(lengths, index, StringView.length(values.valueAddress(index)));
    }
    stringLengths.append(lengths, 8L * count);
  }

  private void writeStructs(Vector values, int count, Scratch scratch) {
    long elements = scratch.allocate(8L * count);
    for (int index = 0; index < count; index++) {
      LongArrays.set(elements, index, StringView.dataAddress(values.valueAddress(index)));
    }
    for (ColumnWriter child : children) {
      child.writeElements(elements, count, scratch);
    }
  }

  private void writeRepeated(Vector values, int count, Scratch scratch) {
    long lengths = scratch.allocate(8L * count);
    long elements = scratch.allocate(8L * MAX_STEP_ELEMENTS);
    int stepCount = 0;
    for (int index = 0; index < count; index++) {
      long view = values.valueAddress(index);
      long position = StringView.dataAddress(view);
      long length = 0;
      for (long end = position + StringView.length(view); position < end; length++) {
        if (stepCount == MAX_STEP_ELEMENTS) {
          writeEntries(elements, stepCount, scratch);
          stepCount = 0;
        }
        LongArrays.set(elements, stepCount++, position);
        for (ColumnWriter child : children) {
          position = NestedEncoding.skipElement(child.type, position);
        }
      }
      LongArrays.set(lengths, index, length);
    }
    writeEntries(elements, stepCount, scratch);
    streams.getLast().writeIntegers(lengths, count, /* isSigned= */ false, scratch);
  }

  private void writeEntries(long elements, int count, Scratch scratch) {
    for (ColumnWriter child : children) {
      child.writeElements(elements, count, scratch);
    }
  }

  /** Writes the elements at the addresses in {@code elements}, and advances each address. */
  private void writeElements(long elements, int count, Scratch scratch) {
    long mark = scratch.mark();
    Vector vector = Vector.allocateNullable(type, count, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int index = 0; index < count; index++) {
      LongArrays.set(
          elements,
          index,
          NestedEncoding.readElement(LongArrays.get(elements, index), vector, index, writer));
    }
    writeRows(vector, Selection.ALL, count, scratch);
    scratch.release(mark);
  }

  void startRowGroup() {
    groupPositions = streams.stream().flatMap(stream -> stream.getPositions().stream()).toList();
  }

  void finishRowGroup() {
    OrcProto.RowIndexEntry.Builder entry =
        OrcProto.RowIndexEntry.newBuilder()
            .addAllPositions(groupPositions)
            .setStatistics(groupStatistics.toMessage(message));
    // Concatenated messages parse as one with all their entries.
    entries.append(OrcProto.RowIndex.newBuilder().addEntry(entry).build().toByteArray());
    if (type.equals(DataType.VARCHAR)) {
      groupEnds.add(stringLengths.getLength() / Long.BYTES);
    }
    stripeStatistics.merge(groupStatistics);
    groupStatistics = new Statistics();
  }

  long getBufferedBytes() {
    long bytes = entries.getLength() + stringLengths.getLength();
    for (StreamWriter stream : streams) {
      bytes += stream.getBytes().getLength();
    }
    return bytes;
  }

  /**
   * Passes the data streams and then the row index to {@code sink}, and returns the statistics.
   *
   * @param blockBytes the size of a block before compression; 0 without compression
   */
  OrcProto.ColumnStatistics finishStripe(
      StreamSink sink, int blockBytes, DictionaryBuilder dictionary) {
    List<OrcProto.RowIndexEntry> rawEntries = parseEntries();
    List<OrcProto.RowIndexEntry.Builder> storedEntries =
        rawEntries.stream().map(entry -> entry.toBuilder().clearPositions()).toList();
    List<List<Long>> indexPositions = tryUseDictionary(dictionary);
    int firstPosition = 0;
    for (StreamWriter stream : indexPositions == null ? streams : streams.subList(0, 1)) {
      int start = firstPosition;
      stream.flushBits();
      if (stream.getKind() != OrcProto.Stream.Kind.PRESENT || stripeStatistics.hasNull()) {
        addPositions(
            storedEntries,
            rawEntries.stream()
                .map(
                    entry ->
                        entry.getPositionsList().subList(start, start + stream.getPositionCount()))
                .toList(),
            sink.addStream(id, stream.getKind(), stream.getBytes()),
            blockBytes);
      }
      firstPosition += stream.getPositionCount();
    }
    if (indexPositions != null) {
      addPositions(
          storedEntries,
          indexPositions,
          sink.addStream(id, indices.getKind(), indices.getBytes()),
          blockBytes);
      sink.addStream(id, OrcProto.Stream.Kind.LENGTH, streams.getLast().getBytes());
      sink.addStream(id, OrcProto.Stream.Kind.DICTIONARY_DATA, streams.get(1).getBytes());
    }
    close();
    storedEntries.forEach(
        entry ->
            entries.append(OrcProto.RowIndex.newBuilder().addEntry(entry).build().toByteArray()));
    sink.addStream(id, OrcProto.Stream.Kind.ROW_INDEX, entries);
    entries.close();
    OrcProto.ColumnStatistics statistics = stripeStatistics.toMessage(message);
    fileStatistics.merge(stripeStatistics);
    stripeStatistics = new Statistics();
    return statistics;
  }

  /** If it returns the positions of the indices, the streams of the strings have the entries. */
  private @Nullable List<List<Long>> tryUseDictionary(DictionaryBuilder dictionary) {
    dictionarySize = 0;
    List<List<Long>> positions =
        type.equals(DataType.VARCHAR)
            ? dictionary.encodeIndices(streams.get(1).getBytes(), stringLengths, groupEnds, indices)
            : null;
    if (positions != null) {
      streams.get(1).getBytes().close();
      streams.getLast().getBytes().close();
      dictionarySize = dictionary.writeEntries(streams.get(1), streams.getLast());
    }
    return positions;
  }

  /** Adds one stream's positions in each row group, with the offset converted to a stored one. */
  private static void addPositions(
      List<OrcProto.RowIndexEntry.Builder> storedEntries,
      List<List<Long>> rawPositions,
      long[] blockOffsets,
      int blockBytes) {
    for (int group = 0; group < storedEntries.size(); group++) {
      List<Long> positions = rawPositions.get(group);
      long offset = positions.getFirst();
      storedEntries
          .get(group)
          .addAllPositions(
              blockBytes == 0
                  ? List.of(offset)
                  : List.of(blockOffsets[(int) (offset / blockBytes)], offset % blockBytes))
          .addAllPositions(positions.subList(1, positions.size()));
    }
  }

  private List<OrcProto.RowIndexEntry> parseEntries() {
    try {
      return OrcProto.RowIndex.parseFrom(entries.toByteArray()).getEntryList();
    } catch (IOException e) {
      throw new IllegalStateException("The buffered row index is invalid", e);
    }
  }

  OrcProto.ColumnStatistics finishFile() {
    OrcProto.ColumnStatistics statistics = fileStatistics.toMessage(message);
    fileStatistics = new Statistics();
    return statistics;
  }

  /** Only the types with streams of integers have a version 2. */
  OrcProto.ColumnEncoding getEncoding() {
    if (dictionarySize > 0) {
      return OrcProto.ColumnEncoding.newBuilder()
          .setKind(OrcProto.ColumnEncoding.Kind.DICTIONARY_V2)
          .setDictionarySize(dictionarySize)
          .build();
    }
    boolean hasIntegers =
        switch (type.kind()) {
          case BOOLEAN, TINYINT, FLOAT, DOUBLE, STRUCT -> false;
          default -> true;
        };
    return OrcProto.ColumnEncoding.newBuilder()
        .setKind(
            hasIntegers
                ? OrcProto.ColumnEncoding.Kind.DIRECT_V2
                : OrcProto.ColumnEncoding.Kind.DIRECT)
        .build();
  }

  /** Frees the pages of this node, which can then be used again. */
  @Override
  public void close() {
    streams.forEach(stream -> stream.getBytes().close());
    indices.getBytes().close();
    stringLengths.close();
    groupEnds.clear();
    entries.close();
  }
}
