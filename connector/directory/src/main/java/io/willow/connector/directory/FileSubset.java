package io.willow.connector.directory;

import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.FileEntry;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files and directories that a path had at an earlier time. A later read with this subset skips
 * the entries that have arrived since.
 *
 * @param hashes one for each entry's location; null for all entries
 */
record FileSubset(@Nullable Set<String> hashes) {
  static final FileSubset ALL = new FileSubset(null);

  /** Each read lists all entries, without pruning partitions, and its plan has their hashes. */
  private static final int MAX_FILE_COUNT = 4_096;

  private static final int MAX_DIRECTORY_COUNT = 512;

  /** 48 bits. */
  private static final int HASH_LENGTH = 8;

  /** Returns null if {@code directory} has too many entries. */
  static @Nullable String encodeEntries(TableDirectory directory) {
    Set<String> directories = ConcurrentHashMap.newKeySet();
    List<Node> files =
        directory
            .omitLaterFiles(
                directory
                    .getWalker()
                    .listFiles(
                        directory.getRoots().stream(),
                        node ->
                            !node.isDirectory()
                                || (directories.add(hashEntry(node.entry()))
                                    && directories.size() <= MAX_DIRECTORY_COUNT))
                    .limit(2 * MAX_FILE_COUNT),
                _ -> true)
            .toList();
    return files.size() > MAX_FILE_COUNT || directories.size() > MAX_DIRECTORY_COUNT
        ? null
        : String.join("", directories)
            + files.stream().map(file -> hashEntry(file.entry())).collect(Collectors.joining());
  }

  /**
   * Returns the entries of {@link #encodeEntries}. If {@code current} lacks one of them, the path
   * has been overwritten, and the result is {@link #ALL}.
   */
  static FileSubset decodeEntries(String text, TableDirectory current) {
    Set<String> hashes = new HashSet<>();
    for (int end = HASH_LENGTH; end <= text.length(); end += HASH_LENGTH) {
      hashes.add(text.substring(end - HASH_LENGTH, end));
    }
    Set<String> found = ConcurrentHashMap.newKeySet();
    current
        .getWalker()
        .listFiles(
            current.getRoots().stream(),
            node -> {
              String hash = hashEntry(node.entry());
              return hashes.contains(hash) && found.add(hash);
            })
        .forEach(_ -> {});
    return found.size() == hashes.size() ? new FileSubset(hashes) : ALL;
  }

  /** Hidden entries are logs and markers, which stay visible. */
  boolean containsEntry(FileEntry entry) {
    return hashes == null
        || hashes.contains(hashEntry(entry))
        || DirectoryWalker.isHidden(entry.getName());
  }

  /** Tells the listings of one job apart that have different subsets of a location. */
  String formatKey(String location) {
    return hashes == null ? location : location + "\0" + hashes.hashCode();
  }

  private static String hashEntry(FileEntry entry) {
    byte[] hash =
        ByteBuffer.allocate(Long.BYTES).putLong(ForeignLogs.hashName(entry.location())).array();
    return Base64.getUrlEncoder().encodeToString(hash).substring(0, HASH_LENGTH);
  }
}
