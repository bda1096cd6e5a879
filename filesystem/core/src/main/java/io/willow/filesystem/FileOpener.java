package io.willow.filesystem;

import io.willow.plan.file.DataFile;
import java.io.IOException;

/** Opens the files that splits name. Thread-safe; may block. */
@FunctionalInterface
public interface FileOpener {
  InputFile open(DataFile file) throws IOException;

  /** Returns false if {@link #open} does no I/O for {@code file}. */
  default boolean mayBlockOnOpen(DataFile file) {
    return true;
  }
}
