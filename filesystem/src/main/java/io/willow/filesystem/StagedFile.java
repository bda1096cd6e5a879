package io.willow.filesystem;

import java.io.IOException;

/** A completely written file that readers do not see yet. */
public interface StagedFile {
  /**
   * Atomically creates or replaces the file at its location.
   *
   * @throws java.nio.file.NoSuchFileException after {@link FileStore#deleteStagedFiles}
   */
  void publish() throws IOException;

  /** Deletes the file unless it has been published. */
  void discard() throws IOException;
}
