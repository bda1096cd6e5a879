package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies option {@code mode} to the records that do not fit a table. */
final class BadRecords {
  static final String REMEDY =
      "skip such records with option mode=DROPMALFORMED, or keep them with mode=PERMISSIVE";

  enum Mode {
    /** The values that do not fit are NULL, and the corrupt record column has the text. */
    PERMISSIVE,
    DROPMALFORMED,
    FAILFAST
  }

  private final Mode mode;
  private final int textColumn;
  private final Set<String> typedColumns;

  /** Whether inference from all records would have given any value a type that holds it. */
  private final boolean hasProvisionalTypes;

  private final boolean isSparkDialect;
  private boolean isBad;

  BadRecords(FileOptions options, Schema columns) {
    mode = getMode(options);
    typedColumns = options.getColumnTypes().keySet();
    isSparkDialect = options.isSparkDialect();
    hasProvisionalTypes =
        options.has(JsonRecordReader.REJECTS_UNKNOWN_KEYS)
            && (isSparkDialect || options.getFormat().equals("json"));
    textColumn = columns.indexOf(getTextColumnName(options));
  }

  static Mode getMode(FileOptions options) {
    return options
        .get("mode")
        .map(name -> Mode.valueOf(name.toUpperCase(Locale.ROOT)))
        .orElse(options.isSparkDialect() ? Mode.PERMISSIVE : Mode.FAILFAST);
  }

  static String getTextColumnName(FileOptions options) {
    return options.getCorruptColumnName();
  }

  /** Marks the current record as bad, or throws. */
  void reportProblem(Supplier<String> description) {
    if (mode == Mode.FAILFAST) {
      throw new MalformedDataException(description.get() + "; " + REMEDY);
    }
    isBad = true;
  }

  /** The mode applies to malformed values, and not to valid ones that contradict a sample. */
  void reportValue(long line, Field column, String text) {
    if (mode != Mode.FAILFAST
        && !(isBad && mode == Mode.DROPMALFORMED)
        && !isTyped(column)
        && (hasProvisionalTypes || (!isSparkDialect && fitsWiderType(column.type(), text)))) {
      throw new MalformedDataException(RecordReader.describeBadValue(line, column, text));
    }
    reportProblem(() -> RecordReader.describeBadValue(line, column, text));
  }

  boolean isBad() {
    return isBad;
  }

  /** Returns whether option {@code types} names {@code column}. */
  boolean isTyped(Field column) {
    return typedColumns.contains(HivePartitions.toKey(column.name()));
  }

  private static boolean fitsWiderType(DataType type, String text) {
    boolean isExactNumber = type.isInteger() || type.isDecimal();
    return (isExactNumber || type.equals(DataType.DATE))
        && TextValues.tryParse(
                isExactNumber ? DataType.DOUBLE : DataType.TIMESTAMP, text, Notation.PLAIN)
            != null;
  }

  /** Ends the current record. Returns false, and clears {@code row}, if the record is dropped. */
  boolean finishRecord(@Nullable Object[] row, Supplier<String> text) {
    if (!isBad) {
      return true;
    }
    isBad = false;
    if (mode == Mode.DROPMALFORMED) {
      Arrays.fill(row, null);
      return false;
    }
    if (textColumn >= 0) {
      row[textColumn] = text.get();
    }
    return true;
  }
}
