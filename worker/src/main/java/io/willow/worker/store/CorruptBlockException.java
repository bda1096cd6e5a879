package io.willow.worker.store;

import java.io.IOException;
import java.nio.file.Path;

/** A block's bytes do not match their checksums. */
final class CorruptBlockException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptBlockException(Path file, String reason) {
    super("Block file " + file + " is corrupt: " + reason);
  }
}
