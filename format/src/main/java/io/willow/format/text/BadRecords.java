package io.willow.format.text;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import java.util.Arrays;
import java.util.Locale;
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
  private boolean isBad;

  BadRecords(FileOptions options, Schema columns) {
    mode = getMode(options);
    textColumn = columns.indexOf(getTextColumnName(options));
  }

  static Mode getMode(FileOptions options) {
    return options
        .get("mode")
        .map(name -> Mode.valueOf(name.toUpperCase(Locale.ROOT)))
        .orElse(options.isSparkDialect() ? Mode.PERMISSIVE : Mode.FAILFAST);
  }

  static String getTextColumnName(FileOptions options) {
    return options.get("columnnameofcorruptrecord").orElse("_corrupt_record");
  }

  /** Marks the current record as bad, or throws. */
  void reportProblem(Supplier<String> description) {
    if (mode == Mode.FAILFAST) {
      throw new MalformedDataException(description.get() + "; " + REMEDY);
    }
    isBad = true;
  }

  void reportValue(long line, Field column, String text) {
    reportProblem(() -> RecordReader.describeBadValue(line, column, text));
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
