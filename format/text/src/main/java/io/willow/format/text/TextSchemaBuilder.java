package io.willow.format.text;

import io.willow.columnar.Schema;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Infers the schema of a table from samples of its text files. */
interface TextSchemaBuilder {
  /**
   * What the sample of one file showed.
   *
   * @param isComplete whether the rest of the file cannot change the schema
   */
  record Sample(long estimatedRowCount, boolean isComplete) {}

  /** Reads records from about the first {@code maxChars} of {@code content}. */
  Sample sampleFile(DataFile file, TextFile content, long maxChars) throws IOException;

  /** Returns the schema of all sampled files. */
  Schema buildSchema();

  /** After {@link #buildSchema}, describes each column that may be meant as another type. */
  default List<String> listWarnings() {
    return List.of();
  }

  /** After {@link #buildSchema}, returns as options what only all samples together show. */
  default Map<String, String> getDetectedOptions() {
    return Map.of();
  }
}
