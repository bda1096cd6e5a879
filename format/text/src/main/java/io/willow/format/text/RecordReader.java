package io.willow.format.text;

import io.willow.columnar.Field;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Parses the records of a text file into objects of {@link io.willow.columnar.Values}. */
interface RecordReader {
  /** The result of reading one record. */
  enum Outcome {
    ROW,
    /** The record gave no row. */
    SKIPPED,
    END
  }

  /** Stores the next record in {@code row}, which is all null and stays so without a row. */
  Outcome readRecord(@Nullable Object[] row) throws IOException;

  static Outcome toOutcome(boolean hasRow) {
    return hasRow ? Outcome.ROW : Outcome.SKIPPED;
  }

  static String abbreviate(String text) {
    return "'" + (text.length() > 60 ? text.substring(0, 60) + "..." : text) + "'";
  }

  static String describeBadValue(long line, Field column, String text) {
    return ("line %d has %s in column %s, whose type is %s. Correct the line; declare the type, as"
            + " with option types=%s:string; set option null=TEXT or sample=all")
        .formatted(line, abbreviate(text), column.name(), column.type(), column.name());
  }
}
