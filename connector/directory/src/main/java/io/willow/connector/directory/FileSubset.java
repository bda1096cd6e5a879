package io.willow.connector.directory;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Hashing;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.FileEntry;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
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

  /** Each read lists all entries, without pruning partitions, and keeps their hashes. */
  private static final int MAX_FILE_COUNT = 100_000;

  /** Of more files, the text has the latest modification time, the count and a sketch. */
  private static final int MAX_ENUMERATED_FILE_COUNT = 4_096;

  private static final String SUMMARY_SEPARATOR = "*";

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
    if (files.size() > MAX_FILE_COUNT || directories.size() > MAX_DIRECTORY_COUNT) {
      return null;
    }
    List<FileEntry> entries = files.stream().map(Node::entry).toList();
    return directories.stream().sorted().collect(Collectors.joining())
        + (entries.size() <= MAX_ENUMERATED_FILE_COUNT
            ? entries.stream().map(FileSubset::hashEntry).sorted().collect(Collectors.joining())
            : SUMMARY_SEPARATOR
                + entries.stream().mapToLong(FileEntry::modifiedMillis).max().orElseThrow()
                + SUMMARY_SEPARATOR
                + entries.size()
                + SUMMARY_SEPARATOR
                + FileSketch.encodeHashes(hashFiles(entries)));
  }

  private static Set<Long> hashFiles(List<FileEntry> files) {
    return files.stream().map(FileSubset::hashFile).collect(Collectors.toSet());
  }

  private static long hashFile(FileEntry file) {
    return Hashing.hashLong(ForeignLogs.hashName(file.location()));
  }

  /**
   * Returns the entries of {@link #encodeEntries}. If {@code current} lacks one of them, the path
   * has been overwritten, and the result is {@link #ALL}.
   *
   * @throws WillowException if too many files have arrived that are no newer than the listed ones
   */
  static FileSubset decodeEntries(String text, TableDirectory current) {
    String[] parts = text.split(Pattern.quote(SUMMARY_SEPARATOR), -1);
    Set<String> hashes = new HashSet<>();
    for (int end = HASH_LENGTH; end <= parts[0].length(); end += HASH_LENGTH) {
      hashes.add(parts[0].substring(end - HASH_LENGTH, end));
    }
    if (parts.length == 4) {
      return selectFiles(current, hashes, parts[1], parts[2], parts[3]);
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

  private static FileSubset selectFiles(
      TableDirectory current,
      Set<String> directories,
      String latestTime,
      String fileCount,
      String sketch) {
    long latestMillis = latestTime.matches("-?\\d{1,18}") ? Long.parseLong(latestTime) : 0;
    List<FileEntry> files =
        current
            .getWalker()
            .listFiles(
                current.getRoots().stream(),
                node ->
                    node.isDirectory()
                        ? directories.contains(hashEntry(node.entry()))
                        : node.entry().modifiedMillis() <= latestMillis)
            .limit(2 * MAX_FILE_COUNT)
            .map(Node::entry)
            .toList();
    if (!(FileSketch.recoverHashes(sketch, hashFiles(files)) instanceof Set<Long> listed)) {
      // The sketch would have identified so few additions, so a listed file is missing.
      if (files.size() <= Integer.parseInt(fileCount) + FileSketch.RECOVERABLE_HASH_COUNT) {
        return ALL;
      }
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The DataFrame's path had %s files at its first use, and now has %d that are no newer, so it is unknown which to read. Read the path again for the current files, or call localCheckpoint() before files arrive"
              .formatted(fileCount, files.size()));
    }
    Set<String> hashes = new HashSet<>(directories);
    files.stream()
        .filter(file -> listed.contains(hashFile(file)))
        .forEach(file -> hashes.add(hashEntry(file)));
    return new FileSubset(hashes);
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
