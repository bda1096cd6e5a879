package io.willow.format.parquet.read;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Schema;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.column.ColumnReader;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.read.LeafReader.Entries;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles an array, struct or map column from the levels of its leaves. */
final class NestedReader implements ColumnReader {
  /** Assembly stops at the first row that takes a batch past this size. */
  private static final int MAX_BATCH_BYTES = 48 << 10;

  /** Appends the next value of a node as a {@link NestedEncoding} element. */
  @FunctionalInterface
  private interface Assembler {
    void writeElement(ByteWriter writer);
  }

  private final ReadContext context;
  private final DataType type;
  private final List<LeafCursor> cursors = new ArrayList<>();
  private final Assembler root;

  /** Assembled rows, each an int length and an element. */
  private final Buffer rows;

  private long nextRow;
  private int assembledCount;
  private long pendingSkipCount;

  NestedReader(ReadContext context, Group column, DataType type) {
    this.context = context;
    this.type = type;
    rows = context.allocator().newBuffer();
    root = newAssembler(column, type);
  }

  private Assembler newAssembler(ColumnNode node, DataType tableType) {
    if (node instanceof Leaf leaf) {
      cursors.add(new LeafCursor(context, leaf, tableType));
      return cursors.getLast();
    }
    Group group = (Group) node;
    int firstCursor = cursors.size();
    Schema fileFields = new Schema(group.type().children());
    Assembler[] children = new Assembler[tableType.children().size()];
    for (int index = 0; index < children.length; index++) {
      int fileIndex = fileFields.indexOf(tableType.children().get(index).name());
      children[index] =
          fileIndex < 0
              ? writer -> writer.writeByte(NestedEncoding.NULL)
              : newAssembler(group.children().get(fileIndex), tableType.childType(index));
    }
    if (cursors.size() == firstCursor) {
      // Every field is new. One of the file's fields, whose values are dropped, has the levels.
      ColumnNode dropped = group.children().getFirst();
      Assembler levels = newAssembler(dropped, dropped.type());
      children[0] =
          writer -> {
            int length = writer.length();
            levels.writeElement(writer);
            writer.truncate(length);
            writer.writeByte(NestedEncoding.NULL);
          };
    }
    return new GroupAssembler(
        group, children, cursors.subList(firstCursor, cursors.size()).toArray(LeafCursor[]::new));
  }

  @Override
  public void skip(long rowCount) {
    pendingSkipCount += rowCount;
  }

  @Override
  public int prepare(int maxRows, Scratch scratch) {
    while (true) {
      if (assembledCount == 0) {
        assembleRows(pendingSkipCount > 0 ? pendingSkipCount : maxRows, scratch);
      }
      if (pendingSkipCount == 0) {
        return Math.min(maxRows, assembledCount);
      }
      takeRow();
      pendingSkipCount--;
    }
  }

  private void assembleRows(long maxRows, Scratch scratch) {
    long mark = scratch.mark();
    ByteWriter writer = new ByteWriter(scratch);
    while (assembledCount < maxRows && writer.length() < MAX_BATCH_BYTES) {
      int start = writer.length();
      writer.reserve(Integer.BYTES);
      root.writeElement(writer);
      NativeMemory.putInt(writer.address() + start, writer.length() - start - Integer.BYTES);
      assembledCount++;
    }
    nextRow = rows.ensureCapacity(writer.length());
    NativeMemory.copy(writer.address(), nextRow, writer.length());
    scratch.release(mark);
  }

  /** Returns the address of the next row's element, which ends at the new {@code nextRow}. */
  private long takeRow() {
    long element = nextRow + Integer.BYTES;
    nextRow = element + NativeMemory.getInt(nextRow);
    assembledCount--;
    return element;
  }

  @Override
  public Vector read(int rowCount, Scratch scratch) {
    Vector vector = Vector.allocateNullable(type, rowCount, scratch);
    for (int row = 0; row < rowCount; row++) {
      long element = takeRow();
      if (NestedEncoding.isNull(element)) {
        Validity.setNull(vector.validity(), row);
      } else {
        // A top-level value has neither the tag nor the terminator of an element.
        StringView.set(vector.valueAddress(row), element + 1, (int) (nextRow - element - 2));
      }
    }
    return vector;
  }

  private static final class GroupAssembler implements Assembler {
    private final Group group;
    private final Assembler[] children;
    private final LeafCursor[] cursors;

    GroupAssembler(Group group, Assembler[] children, LeafCursor[] cursors) {
      this.group = group;
      this.children = children;
      this.cursors = cursors;
    }

    @Override
    public void writeElement(ByteWriter writer) {
      int definitionLevel = cursors[0].peekDefinitionLevel();
      if (definitionLevel < group.definitionLevel()) {
        writer.writeByte(NestedEncoding.NULL);
        skipPlaceholders();
        return;
      }
      writer.writeByte(NestedEncoding.PRESENT);
      if (group.type().kind() == TypeKind.STRUCT) {
        writeChildren(writer);
      } else if (definitionLevel == group.definitionLevel()) {
        skipPlaceholders();
      } else {
        do {
          writeChildren(writer);
        } while (cursors[0].peekRepetitionLevel() == group.repetitionLevel());
      }
      writer.writeByte(NestedEncoding.END);
    }

    private void writeChildren(ByteWriter writer) {
      for (Assembler child : children) {
        child.writeElement(writer);
      }
    }

    /** A NULL or empty group has one entry in each leaf beneath it. */
    private void skipPlaceholders() {
      for (LeafCursor cursor : cursors) {
        cursor.skipEntry();
      }
    }
  }

  /** Iterates over the entries of one leaf, which it decodes in steps into its own buffer. */
  private static final class LeafCursor implements Assembler {
    private static final int MAX_STEP_ENTRIES = 128;

    /** Levels, indices and up to four intermediate forms of a value. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private static final int ALIGNMENT_OVERHEAD_BYTES = 1024;

    private final LeafReader reader;
    private final Scratch taskScratch;
    private final Buffer buffer;
    private final long entryBytes;
    private long unreadCount;
    private @Nullable Entries entries;
    private int entryCount;
    private int index;

    LeafCursor(ReadContext context, Leaf leaf, DataType tableType) {
      reader = new LeafReader(context, leaf, tableType);
      taskScratch = context.task().scratch();
      buffer = context.allocator().newBuffer();
      entryBytes = leaf.storedWidth() + (long) ENTRY_OVERHEAD_BYTES;
      unreadCount = context.rowGroup().getChunk(leaf).valueCount();
    }

    private Entries loadEntries() {
      if (index == entryCount) {
        if (unreadCount == 0) {
          throw new MalformedDataException("a nested column has fewer rows than its row group");
        }
        int maxCount = Math.clamp(MAX_BATCH_BYTES / entryBytes, 1, MAX_STEP_ENTRIES);
        long address = buffer.ensureCapacity(maxCount * entryBytes + ALIGNMENT_OVERHEAD_BYTES);
        Scratch arena = new Scratch(address, buffer.getCapacity());
        entryCount = reader.prepare((int) Math.min(maxCount, unreadCount), taskScratch);
        entries = reader.readEntries(entryCount, arena);
        unreadCount -= entryCount;
        index = 0;
      }
      return requireNonNull(entries);
    }

    int peekDefinitionLevel() {
      return Selection.get(loadEntries().definitionLevels(), index);
    }

    /** Returns 0, which starts a row, at the end of the column chunk. */
    int peekRepetitionLevel() {
      boolean isAtEnd = index == entryCount && unreadCount == 0;
      return isAtEnd ? 0 : Selection.get(loadEntries().repetitionLevels(), index);
    }

    void skipEntry() {
      loadEntries();
      index++;
    }

    @Override
    public void writeElement(ByteWriter writer) {
      NestedEncoding.writeElement(loadEntries().values(), index, writer);
      index++;
    }
  }
}
