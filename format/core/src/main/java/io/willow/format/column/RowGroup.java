package io.willow.format.column;

import io.willow.columnar.DataType;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.PagedBytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive rows whose columns are stored apart: a Parquet row group or an ORC stripe. */
public interface RowGroup {
  /** Opens readers at the first row. They may share buffers. */
  @FunctionalInterface
  interface ColumnOpener {
    /** {@code type} is that of the scanned column, or one of {@link #splitColumnTypes}. */
    ColumnReader openColumn(int column, DataType type);
  }

  long getRowCount();

  /** Estimates the size of the scanned columns as vectors. */
  long estimateDecodedBytes();

  /** Returns whether a smaller {@code maxWholePageBytes} than {@code bytes} may save memory. */
  boolean mayHavePagesAbove(int bytes);

  /** Returns the parts of each scanned column; see {@link StructPartsReader#splitTypes}. */
  List<List<DataType>> splitColumnTypes();

  /**
   * @param maxWholePageBytes larger pages are decompressed incrementally
   * @param dictionaryStorage takes the dictionaries for which {@code allocator} has no memory
   */
  ColumnOpener createOpener(
      BufferAllocator allocator,
      int openColumnCount,
      int maxWholePageBytes,
      @Nullable PagedBytes dictionaryStorage);
}
