package io.willow.format.io;

import java.io.IOException;

/** A completely written file that readers do not see yet. */
public interface StagedFile {
  /** Atomically creates or replaces the file at its location. */
  void publish() throws IOException;

  /** Deletes the file, whether or not it has been published. */
  void discard() throws IOException;
}
