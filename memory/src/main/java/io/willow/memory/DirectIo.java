package io.willow.memory;

import java.io.IOException;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Support for O_DIRECT files, which bypass the page cache. */
public final class DirectIo {
  /** {@code com.sun.nio.file.ExtendedOpenOption.DIRECT}. */
  public static final OpenOption OPEN_OPTION = findOpenOption();

  /** Left for logs, and for the Raft log of a coordinator on the same file system. */
  private static final long MIN_USABLE_BYTES = 32 << 20;

  private DirectIo() {}

  /** Fails like a full disk unless {@code file} can grow by {@code bytes} and leave a margin. */
  public static void checkUsableSpace(Path file, long bytes) throws IOException {
    long usableBytes = file.toFile().getUsableSpace();
    if (usableBytes - bytes < MIN_USABLE_BYTES) {
      throw new IOException(
          "No space left on device for %s: usableBytes=%d".formatted(file, usableBytes));
    }
  }

  /** The class is exported, but naming it causes a javac warning that cannot be suppressed. */
  private static OpenOption findOpenOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This JDK does not support O_DIRECT", e);
    }
  }
}
