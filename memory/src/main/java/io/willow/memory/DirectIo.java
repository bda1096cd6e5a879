package io.willow.memory;

import java.nio.file.OpenOption;

/** Support for O_DIRECT files, which bypass the page cache. */
public final class DirectIo {
  /** {@code com.sun.nio.file.ExtendedOpenOption.DIRECT}. */
  public static final OpenOption OPEN_OPTION = findOpenOption();

  private DirectIo() {}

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
