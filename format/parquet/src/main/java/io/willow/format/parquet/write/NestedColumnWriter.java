package io.willow.format.parquet.write;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Vector;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * Shreds an array, struct or map column into the values and levels of its leaves.
 *
 * @param fileLeaves the writers of all leaves of the file, by leaf index
 */
record NestedColumnWriter(Group column, List<LeafWriter> fileLeaves) implements ColumnWriter {
  /** The entries that all leaves together collect before they pass them on. */
  private static final int STAGED_ENTRIES = 2048;

  @Override
  public void writeRows(Vector vector, Batch batch, Scratch scratch) {
    Shredder shredder = new Shredder(column, fileLeaves, scratch);
    for (int index = 0; index < batch.rowCount(); index++) {
      int row = batch.rowAt(index);
      if (vector.isNull(row)) {
        shredder.addPlaceholders(column, 0, 0);
      } else {
        long view = vector.valueAddress(row);
        long start = StringView.dataAddress(view);
        shredder.shredElements(column, start, start + StringView.length(view), 0);
      }
    }
    shredder.stages.forEach(Stage::flush);
  }

  private static final class Shredder {
    private final List<Stage> stages;
    private final int firstLeafIndex;
    private final ByteWriter unescapedStrings;

    Shredder(Group column, List<LeafWriter> fileLeaves, Scratch scratch) {
      List<Leaf> leaves = column.streamLeaves().toList();
      int capacity = Math.max(4, STAGED_ENTRIES / leaves.size());
      stages =
          leaves.stream()
              .map(leaf -> new Stage(leaf, fileLeaves.get(leaf.index()), capacity, scratch))
              .toList();
      firstLeafIndex = leaves.getFirst().index();
      unescapedStrings = new ByteWriter(scratch);
    }

    /** Shreds the content of a non-null group, and returns the address where it ends. */
    long shredElements(Group group, long start, long limit, int repetition) {
      if (isEnd(start, limit)) {
        addPlaceholders(group, group.definitionLevel(), repetition);
        return start;
      }
      long position = start;
      int level = repetition;
      do {
        for (ColumnNode child : group.children()) {
          position = shredElement(child, position, limit, level);
        }
        level = group.repetitionLevel();
      } while (group.type().kind() != TypeKind.STRUCT && !isEnd(position, limit));
      return position;
    }

    private static boolean isEnd(long position, long limit) {
      return position == limit || NativeMemory.getByte(position) == NestedEncoding.END;
    }

    /** Returns the address of the next element. */
    private long shredElement(ColumnNode node, long element, long limit, int repetition) {
      if (NestedEncoding.isNull(element)) {
        addPlaceholders(node, node.definitionLevel() - 1, repetition);
        return element + 1;
      }
      if (node instanceof Group group) {
        return shredElements(group, element + 1, limit, repetition) + 1;
      }
      Stage stage = getStage((Leaf) node);
      long target = stage.values.valueAddress(stage.valueCount++);
      long next = NestedEncoding.readElement(node.type(), element, target, unescapedStrings);
      stage.addEntry(node.definitionLevel(), repetition);
      return next;
    }

    /** Records a NULL or an empty collection in every leaf beneath {@code node}. */
    void addPlaceholders(ColumnNode node, int definition, int repetition) {
      if (node instanceof Group group) {
        for (ColumnNode child : group.children()) {
          addPlaceholders(child, definition, repetition);
        }
      } else {
        getStage((Leaf) node).addEntry(definition, repetition);
      }
    }

    private Stage getStage(Leaf leaf) {
      return stages.get(leaf.index() - firstLeafIndex);
    }
  }

  /** Collects entries of one leaf in scratch. */
  private static final class Stage {
    private final LeafWriter writer;
    private final int capacity;
    private final Vector values;
    private final long definitions;
    private final long repetitions;
    private int entryCount;
    private int valueCount;

    Stage(Leaf leaf, LeafWriter writer, int capacity, Scratch scratch) {
      this.writer = writer;
      this.capacity = capacity;
      values = Vector.allocate(leaf.type(), capacity, scratch);
      definitions = scratch.allocate(2L * capacity);
      repetitions = definitions + capacity;
    }

    void addEntry(int definition, int repetition) {
      NativeMemory.putByte(definitions + entryCount, (byte) definition);
      NativeMemory.putByte(repetitions + entryCount, (byte) repetition);
      if (++entryCount == capacity) {
        flush();
      }
    }

    void flush() {
      writer.writeEntries(
          values, Selection.IDENTITY, valueCount, definitions, repetitions, entryCount);
      entryCount = 0;
      valueCount = 0;
    }
  }
}
