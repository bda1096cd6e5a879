package io.willow.format.text;

import io.willow.columnar.Field;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Parses the records of a text file into objects of {@link io.willow.columnar.Values}. */
interface RecordReader {
  /** Stores the next record in {@code row}, which is all null. Returns false at the end. */
  boolean readRecord(@Nullable Object[] row) throws IOException;

  static String abbreviate(String text) {
    return "'" + (text.length() > 60 ? text.substring(0, 60) + "..." : text) + "'";
  }

  static MalformedDataException newValueError(long line, Field column, String text) {
    return new MalformedDataException(
        ("line %d has %s in column %s, whose other values are %s; correct the line, or attach the"
                + " file with option types=%s:string, null=TEXT or sample=all")
            .formatted(line, abbreviate(text), column.name(), column.type(), column.name()));
  }
}
