package io.willow.plan;

import java.util.List;

/** How the bytes of a {@link DataFile} are decoded. */
public sealed interface FileFormat {
  FileFormat PARQUET = new Parquet();

  /** Apache Parquet. */
  record Parquet() implements FileFormat {}

  /**
   * Parquet in a table whose columns may have changed and whose rows may have been deleted.
   *
   * @param columns one for each column of the scan
   */
  record MappedParquet(List<FieldMapping> columns, List<PositionDeletes> deletes)
      implements FileFormat {}

  /** Positions of deleted rows, as Iceberg stores them. */
  sealed interface PositionDeletes {
    DataFile file();
  }

  /** A Parquet file of {@code file_path} and {@code pos}. Rows with {@code dataPath} apply. */
  record PositionDeleteFile(DataFile file, String dataPath) implements PositionDeletes {}

  /** A Roaring bitmap in a Puffin file. */
  record DeletionVector(DataFile file, long offset, long length) implements PositionDeletes {}

  /** A format whose records are text. */
  sealed interface Text extends FileFormat {
    TextEncoding encoding();
  }

  /**
   * Delimited text.
   *
   * @param skippedLines the lines that precede the header, or the data if there is no header
   * @param nullText a value that is NULL in every column, besides the empty string
   */
  record Csv(
      TextEncoding encoding,
      char delimiter,
      Quoting quoting,
      int skippedLines,
      boolean hasHeader,
      String nullText,
      Notation notation)
      implements Text {
    public Csv with(TextEncoding newEncoding, Quoting newQuoting, Notation newNotation) {
      return new Csv(
          newEncoding, delimiter, newQuoting, skippedLines, hasHeader, nullText, newNotation);
    }
  }

  /**
   * A sequence of JSON objects.
   *
   * @param columnHashes the sorted hash codes of the lower-case column names. With them a scan
   *     reports a key that schema inference missed, instead of dropping its values. Empty if
   *     unknown keys are ignored
   */
  record JsonLines(TextEncoding encoding, List<Integer> columnHashes) implements Text {}

  /**
   * How a file's bytes become characters.
   *
   * @param isSplittable whether each byte 10 ends a record, so that tasks can share the file
   */
  record TextEncoding(boolean isGzipped, String charset, boolean isSplittable) {
    public TextEncoding withoutSplitting() {
      return new TextEncoding(isGzipped, charset, false);
    }
  }

  /** How a CSV field holds a double quote. */
  enum Quoting {
    /** Twice, inside quotes, as in RFC 4180. */
    DOUBLED,
    /** Like DOUBLED, but neither declared nor proven, so NONE may be meant. */
    ASSUMED_DOUBLED,
    /** After a backslash, inside quotes, as Spark writes it. */
    BACKSLASH,
    /** As an ordinary character, as in the tab-separated output of databases. */
    NONE
  }

  /** The regional spelling of numbers ({@code 1.234,5}) and dates ({@code 31/01/2026}). */
  record Notation(boolean hasDecimalComma, boolean isDayFirst) {
    public static final Notation DEFAULT = new Notation(false, false);
  }
}
