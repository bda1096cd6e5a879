package io.willow.format.text;

import io.willow.columnar.Schema;
import io.willow.filesystem.InputFile;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import java.io.IOException;
import java.util.List;

/** Infers the schema of a table from samples of its text files. */
public interface TextSchemaBuilder {
  /** What the sample of one file showed. */
  record Sample(FileFormat.Text format, long estimatedRowCount) {}

  /** Reads records from about the first {@code maxChars} of {@code file}. */
  Sample sampleFile(DataFile file, InputFile input, long maxChars) throws IOException;

  /** Returns the schema of all sampled files. */
  Schema buildSchema();

  /** After {@link #buildSchema}, describes each column that may be meant as another type. */
  List<String> listWarnings();

  /** After {@link #buildSchema}, adds what only all samples together show to a sample's format. */
  FileFormat completeFormat(FileFormat.Text format);
}
