package io.willow.filesystem;

import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A namespace of users' files. Thread-safe; every method blocks. Methods that create a file also
 * create its parent directories.
 */
public interface FileStore extends FileOpener {
  String PENDING_SUFFIX = ".willow-upload";

  /**
   * Returns {@code location} as it is spelled at the start of its files' locations. Throws {@code
   * INVALID_ARGUMENT} if it is ambiguous.
   */
  String normalizeLocation(String location);

  /**
   * Returns the same text for all spellings of a location, also through symbolic links. Does not
   * throw: the job that uses an invalid location reports the error.
   */
  default String resolveLocation(String location) {
    return normalizeLocation(location);
  }

  /** Throws {@code PERMISSION_DENIED} unless {@code location} is under an allowed path. */
  void checkAllowed(String location) throws IOException;

  /** Returns the file or directory at {@code location}, or null if there is none. */
  @Nullable FileEntry findEntry(String location) throws IOException;

  /**
   * Returns the direct children of {@code directory}, none if it does not exist. The files are in
   * name order. The stream is lazy, holds no resource, and throws {@link
   * java.io.UncheckedIOException}.
   */
  Stream<FileEntry> listDirectory(String directory) throws IOException;

  /** Starts a file at a location that nobody else uses. It is durable once it is finished. */
  OutputFile createFile(String location) throws IOException;

  /**
   * Starts a file that {@link #moveFile} may later move to {@code target}. An object store would
   * have to copy it, and a stalled copy could restore the target after its deletion. So it keeps
   * the file as an incomplete upload to {@code target}, for which a small file at {@code location +
   * PENDING_SUFFIX} stands in: moving that completes the upload, and deleting it aborts the upload.
   */
  default OutputFile createStagedFile(String location, String target) throws IOException {
    return createFile(location);
  }

  /**
   * Gives an existing file the guarantee of {@link #createStagedFile}, and returns the source for
   * its {@link #moveFile}.
   */
  default String restageFile(String location, String target) throws IOException {
    return location;
  }

  /** Returns the content of a small file whose length is unknown, or null if it does not exist. */
  default byte @Nullable [] findContent(String location) throws IOException {
    return findEntry(location) instanceof FileEntry entry ? readFile(entry.toDataFile()) : null;
  }

  /**
   * Atomically and durably creates a small file, unless one exists. After false or an exception,
   * the existing file may be this call's own, because a reply can be lost.
   */
  boolean writeIfAbsent(String location, byte[] content) throws IOException;

  /**
   * Makes {@code source} appear atomically at {@code target}, and removes it. Returns false if
   * {@code source} does not exist.
   */
  boolean moveFile(String source, String target) throws IOException;

  /** Deletes the file at {@code location} if it exists. */
  void deleteFile(String location) throws IOException;

  /** Deletes {@code file} unless its location now has another version. */
  void deleteVersion(DataFile file) throws IOException;

  /**
   * Like {@link #deleteVersion(DataFile)}. A store that checks and deletes in two steps moves the
   * file into {@code trashDirectory}, so deleting that directory fences a caller that is frozen
   * between them. Returns false if the file stays because the directory does not exist.
   */
  default boolean discardVersion(DataFile file, String trashDirectory) throws IOException {
    deleteVersion(file);
    return true;
  }

  /**
   * Waits until no earlier {@link #discardVersion} in {@code directory} can take effect any more,
   * also one of another process or one that a proxy repeats. Takes seconds in an object store,
   * which has no trash directory as a fence.
   */
  default void awaitDelayedDeletions(String directory) throws IOException {}

  /**
   * Throws if this process may write to {@code directory}, but not remove its files at {@code
   * locations}, as in a directory with the sticky bit.
   */
  default void checkRemovable(String directory, Set<String> locations) throws IOException {}

  /** Has no effect in an object store. */
  default void createDirectory(String directory) throws IOException {}

  /** Deletes {@code directory} if it exists and has no entries. */
  default void deleteEmptyDirectory(String directory) throws IOException {}

  /** Makes the creation, movement and deletion of the entries of {@code directory} durable. */
  default void syncDirectory(String directory) throws IOException {}

  /** Deletes everything beneath {@code directory}, and the directory. */
  default void deleteDirectory(String directory) throws IOException {
    ConcurrentIo.forEach(
        listDirectory(directory),
        entry -> {
          if (entry.isDirectory()) {
            deleteDirectory(entry.location());
          } else {
            deleteFile(entry.location());
          }
        });
    deleteEmptyDirectory(directory);
  }

  /**
   * Returns the blocks of {@code file}, if the store {@link StoreCapabilities#hasBlockHosts}. They
   * are only hints, so a failed request is not repeated.
   */
  default List<BlockHosts> locateBlocks(DataFile file) throws IOException {
    return List.of();
  }

  /** Creates a file with all of {@code content}, and returns its length. */
  default long writeFile(String location, InputStream content) throws IOException {
    try (OutputFile file = createFile(location)) {
      return writeContent(file, content);
    }
  }

  /** Writes a {@link #createStagedFile}, and returns the source for its {@link #moveFile}. */
  default String writeStagedFile(String location, String target, byte[] content)
      throws IOException {
    try (OutputFile file = createStagedFile(location, target)) {
      writeContent(file, new ByteArrayInputStream(content));
      return file.isPending() ? location + PENDING_SUFFIX : location;
    }
  }

  private static long writeContent(OutputFile file, InputStream content) throws IOException {
    byte[] buffer = new byte[256 << 10];
    long length = 0;
    for (int count; (count = content.readNBytes(buffer, 0, buffer.length)) > 0; ) {
      file.write(
          ByteBuffer.wrap(buffer, 0, count + (-count & (OutputFile.BLOCK_BYTES - 1))), count);
      length += count;
    }
    file.finish(0);
    return length;
  }

  /** Returns the content of a small file. */
  default byte[] readFile(DataFile file) throws IOException {
    try (InputFile input = open(file)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.length()));
      input.read(0, content);
      return content.array();
    }
  }

  /**
   * Returns the file system in which the site's other engines look for a path without a scheme, as
   * a prefix of such a path. Returns null if that is the local one.
   */
  default @Nullable String findDefaultFileSystem() {
    return null;
  }
}
