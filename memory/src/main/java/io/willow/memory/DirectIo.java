package io.willow.memory;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Support for O_DIRECT files, which bypass the page cache. */
public final class DirectIo {
  /** {@code com.sun.nio.file.ExtendedOpenOption.DIRECT}. */
  public static final OpenOption OPEN_OPTION = findOpenOption();

  /** Left for logs, and for the Raft log of a coordinator on the same file system. */
  private static final long MIN_USABLE_BYTES = 32 << 20;

  /** Finding a file's store parses the mount table, which takes half a millisecond. */
  private static final Map<Path, Boolean> SUPPORT_BY_DIRECTORY = new ConcurrentHashMap<>();

  private DirectIo() {}

  /**
   * Opens a file for transfers that are aligned to 4 KB. The JDK demands the alignment of the file
   * system's blocks for O_DIRECT, so larger blocks, as in ZFS or NFS, go through its cache instead.
   */
  public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    if (isSupported(file)) {
      allOptions.add(OPEN_OPTION);
    }
    return FileChannel.open(file, allOptions);
  }

  public static boolean isSupported(Path file) throws IOException {
    Path directory = findExistingAncestor(file.toAbsolutePath().resolveSibling(""));
    Boolean isSupported = SUPPORT_BY_DIRECTORY.get(directory);
    if (isSupported == null) {
      isSupported = Files.getFileStore(directory).getBlockSize() <= Page.MIN_BYTES;
      SUPPORT_BY_DIRECTORY.put(directory, isSupported);
    }
    return isSupported;
  }

  /** Returns {@code path} if it exists. */
  public static Path findExistingAncestor(Path path) {
    Path ancestor = path.toAbsolutePath();
    while (!Files.exists(ancestor) && ancestor.getParent() != null) {
      ancestor = ancestor.getParent();
    }
    return ancestor;
  }

  /** Also answers for a file that was deleted while open, which can still be written. */
  public static long getUsableBytes(Path file) {
    long usableBytes = file.toFile().getUsableSpace();
    return usableBytes > 0 ? usableBytes : findExistingAncestor(file).toFile().getUsableSpace();
  }

  /** The JDK reports ENOSPC only as text. */
  public static boolean isDiskFull(IOException failure) {
    return String.valueOf(failure.getMessage()).contains("No space left on device");
  }

  /** Fails like a full disk unless {@code file} can grow by {@code bytes} and leave a margin. */
  public static void checkUsableSpace(Path file, long bytes) throws IOException {
    long usableBytes = getUsableBytes(file);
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
