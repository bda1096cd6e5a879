package io.willow.format.orc.read;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.buffer.Buffer;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The readers that assemble structs, lists and maps in {@link NestedEncoding}, level by level. */
final class NestedValues {
  private NestedValues() {}

  /**
   * The values of one step. They are in the pool, so that scratch holds only one level at a time.
   */
  static final class Output {
    private final Buffer buffer;
    private long length;

    Output(Buffer buffer) {
      this.buffer = buffer;
    }

    /** Returns the length of the step with the bytes that {@code writer} has not yet appended. */
    int getOffset(ByteWriter writer) {
      return (int) (length + writer.length());
    }

    void append(ByteWriter writer) {
      NativeMemory.copy(
          writer.address(),
          buffer.ensureCapacity(length + writer.length(), length) + length,
          writer.length());
      length += writer.length();
    }

    /** Ends the step. {@code ends} has the offset after each value, as an int. */
    Vector finishStep(DataType type, long ends, int count, Scratch scratch) {
      Vector vector = Vector.allocate(type, count, scratch);
      long address = buffer.ensureCapacity(length, length);
      for (int index = 0, start = 0; index < count; start = Selection.get(ends, index++)) {
        StringView.setFromPool(
            vector.valueAddress(index), address + start, Selection.get(ends, index) - start);
      }
      length = 0;
      return vector;
    }
  }

  /** The entries of the only field that is read of a struct. They may be NULL. */
  record OneField(NodeReader field) implements ValueReader {
    @Override
    public int prepare(int maxCount) {
      return field.prepare(maxCount);
    }

    @Override
    public Vector read(int count, Scratch scratch) {
      return field.read(count, scratch);
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      field.seek(rowGroup);
    }
  }

  /** A field that the file lacks has no reader. */
  record Structs(DataType type, List<@Nullable NodeReader> fields, Output output)
      implements ValueReader {
    @Override
    public int prepare(int maxCount) {
      int count = maxCount;
      for (NodeReader field : fields) {
        count = field == null ? count : field.prepare(count);
      }
      return count;
    }

    @Override
    public Vector read(int count, Scratch scratch) {
      long ends = scratch.allocate(4L * count);
      long mark = scratch.mark();
      Vector[] vectors = new Vector[fields.size()];
      for (int index = 0; index < vectors.length; index++) {
        vectors[index] =
            fields.get(index) instanceof NodeReader field
                ? field.read(count, scratch)
                : Vector.constantNull(type.childType(index), scratch);
      }
      ByteWriter writer = new ByteWriter(scratch);
      for (int row = 0; row < count; row++) {
        for (Vector vector : vectors) {
          NestedEncoding.writeElement(vector, row, writer);
        }
        Selection.set(ends, row, writer.length());
      }
      output.append(writer);
      scratch.release(mark);
      return output.finishStep(type, ends, count, scratch);
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      for (NodeReader field : fields) {
        if (field != null) {
          field.seek(rowGroup);
        }
      }
    }
  }

  /** Lists, with one child, and maps, with two. One long value takes several steps of them. */
  record Repeated(
      DataType type,
      IntegerDecoder lengths,
      List<NodeReader> children,
      Output output,
      TaskContext task)
      implements ValueReader {
    @Override
    public int prepare(int maxCount) {
      long address = lengths.peek(maxCount);
      long elementCount = 0;
      for (int index = 0; index < maxCount && elementCount < Batch.MAX_ROWS; index++) {
        elementCount += StringValues.checkLength(LongArrays.get(address, index));
      }
      long remainingCount = elementCount == 0 ? 0 : prepareChildren(elementCount);
      int count = 0;
      while (count < maxCount
          && (remainingCount -= StringValues.checkLength(LongArrays.get(address, count))) >= 0) {
        count++;
      }
      return Math.max(1, count);
    }

    private int prepareChildren(long elementCount) {
      int count = (int) Math.min(elementCount, Batch.MAX_ROWS);
      for (NodeReader child : children) {
        count = child.prepare(count);
      }
      return count;
    }

    @Override
    public Vector read(int count, Scratch scratch) {
      long address = lengths.take(count);
      long ends = scratch.allocate(4L * count);
      long elementCount = 0;
      for (int index = 0; index < count; index++) {
        elementCount += LongArrays.get(address, index);
      }
      int index = 0;
      long valueEnd = LongArrays.get(address, 0);
      long element = 0;
      do {
        long mark = scratch.mark();
        int stepCount = elementCount == 0 ? 0 : prepareChildren(elementCount - element);
        Vector[] vectors = new Vector[stepCount == 0 ? 0 : children.size()];
        Arrays.setAll(vectors, child -> children.get(child).read(stepCount, scratch));
        ByteWriter writer = new ByteWriter(scratch);
        for (int row = 0; row <= stepCount; row++) {
          while (index < count && element + row == valueEnd) {
            Selection.set(ends, index++, output.getOffset(writer));
            valueEnd += index < count ? LongArrays.get(address, index) : 0;
          }
          if (row < stepCount) {
            writeEntry(vectors, row, writer);
          }
        }
        element += stepCount;
        output.append(writer);
        scratch.release(mark);
        ScanContext.offerSafePoint(task);
      } while (element < elementCount);
      return output.finishStep(type, ends, count, scratch);
    }

    private static void writeEntry(Vector[] vectors, int row, ByteWriter writer) {
      if (vectors.length == 2 && vectors[0].isNull(row)) {
        throw new MalformedDataException("a map has a NULL key");
      }
      for (Vector vector : vectors) {
        NestedEncoding.writeElement(vector, row, writer);
      }
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      lengths.seek(positions);
      children.forEach(child -> child.seek(rowGroup));
    }
  }
}
