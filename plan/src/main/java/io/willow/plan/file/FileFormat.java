package io.willow.plan.file;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/** How the bytes of a {@link DataFile} are decoded. */
public sealed interface FileFormat extends FormatTraits {
  FileFormat PARQUET = new Parquet();

  /** Apache Parquet. */
  record Parquet() implements FileFormat {
    @Override
    public String getName() {
      return "parquet";
    }
  }

  /**
   * Parquet in a table whose columns may have changed and whose rows may have been deleted.
   *
   * @param columns one for each column of the scan
   */
  record MappedParquet(List<FieldMapping> columns, List<PositionDeletes> deletes)
      implements FileFormat {
    @Override
    public String getName() {
      return "parquet";
    }

    @Override
    public boolean hasDeletes() {
      return !deletes.isEmpty();
    }
  }

  /** Positions of deleted rows, as Iceberg stores them. */
  sealed interface PositionDeletes {
    DataFile file();
  }

  /** A Parquet file of {@code file_path} and {@code pos}. Rows with {@code dataPath} apply. */
  record PositionDeleteFile(DataFile file, String dataPath) implements PositionDeletes {}

  /** A Roaring bitmap in a Puffin file. */
  record DeletionVector(DataFile file, long offset, long length) implements PositionDeletes {}

  /**
   * A format whose files state their columns, and that needs no more than options.
   *
   * @param options those that decoding needs
   * @param fieldIndexes for each scanned column its position among the table's data columns, or -1;
   *     empty if the format matches only by name
   */
  record Described(
      String name,
      Map<String, String> options,
      List<Integer> fieldIndexes,
      boolean hasMeasuredSplits,
      int heapBytes)
      implements FileFormat {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getHeapBytes() {
      return heapBytes;
    }
  }

  /** No bytes at all: the rows of a {@link RangeTable}. */
  record Range() implements FileFormat {
    @Override
    public String getName() {
      return "range";
    }
  }

  /**
   * CSV, JSON or other text.
   *
   * @param options the table's options, with its format. The scan detects what they leave open
   * @param fieldIndexes for each scanned column its position among the table's data columns, or -1
   * @param readsAllFields whether the scan reads every data column
   * @param decoderHeapBytes the heap that the file's decompression takes
   */
  record Text(
      Map<String, String> options,
      List<Integer> fieldIndexes,
      boolean readsAllFields,
      int decoderHeapBytes)
      implements FileFormat {
    /** The buffers for one record of the largest size. */
    private static final int RECORD_BYTES = 2560 << 10;

    @Override
    public String getName() {
      return requireNonNull(options.get("format"));
    }

    @Override
    public long getHeapBytes() {
      return (long) RECORD_BYTES + decoderHeapBytes;
    }

    @Override
    public boolean hasMeasuredSplits() {
      return false;
    }
  }
}
