package io.willow.connector.directory;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives all scans of a job the same entries of one directory, while other programs add files. It
 * keeps a hash of each entry instead of the entry, which bounds the heap to 8 bytes per file.
 */
final class PinnedListing {
  /** A larger directory is listed once to pin it, and again for its first scan. */
  private static final int MAX_BUFFERED_ENTRY_COUNT = 1000;

  private long @Nullable [] sortedHashes;
  private volatile boolean isOutdated;

  /** Without {@code sortedHashes}, the first listing pins the entries. */
  PinnedListing(long @Nullable [] sortedHashes) {
    this.sortedHashes = sortedHashes;
  }

  synchronized boolean isPinned() {
    return sortedHashes != null;
  }

  synchronized LongStream streamHashes() {
    return LongStream.of(requireNonNull(sortedHashes));
  }

  boolean isOutdated() {
    return isOutdated;
  }

  /**
   * The stream fails, upon which the job is planned again, if a pinned entry has changed or gone.
   */
  synchronized Stream<FileEntry> listEntries(
      String directory, ConcurrentIo.Call<Stream<FileEntry>> lister) throws IOException {
    if (sortedHashes == null) {
      List<FileEntry> buffered = new ArrayList<>();
      LongStream.Builder hashes = LongStream.builder();
      lister
          .call()
          .forEachOrdered(
              entry -> {
                hashes.add(hashEntry(entry));
                if (buffered.size() < MAX_BUFFERED_ENTRY_COUNT) {
                  buffered.add(entry);
                }
              });
      sortedHashes = hashes.build().sorted().toArray();
      if (sortedHashes.length == buffered.size()) {
        return buffered.stream();
      }
    }
    long[] pinned = sortedHashes;
    Iterator<FileEntry> entries =
        lister
            .call()
            .filter(entry -> Arrays.binarySearch(pinned, hashEntry(entry)) >= 0)
            .iterator();
    return IntStream.range(0, pinned.length)
        .mapToObj(
            _ -> {
              if (!entries.hasNext()) {
                isOutdated = true;
                throw new UncheckedIOException(
                    new IOException(
                        "A file of " + directory + " has changed since the job first listed it"));
              }
              return entries.next();
            });
  }

  static long hashEntry(FileEntry entry) {
    return ForeignLogs.hashName(entry.location() + "/" + entry.length() + "/" + entry.version());
  }
}
