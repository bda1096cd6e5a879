package io.willow.connector.directory;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Schema;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.InferredSchema;
import io.willow.spi.PinnedListings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * What all directory tables of one job have read: a version of each log, and the entries of each
 * scanned directory. A later driver of the job restores the entries. Thread-safe.
 */
public final class DirectorySnapshot implements PinnedListings {
  /** Marks the summary of a large listing at feature level 7. Such a job starts over. */
  private static final String SKETCH_PREFIX = "sketch:";

  private static final long MAX_SCHEMA_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final Map<String, PinnedLog> logs = new ConcurrentHashMap<>();
  private final Map<Long, PinnedListing> listings = new ConcurrentHashMap<>();
  private final List<PinnedListing> restoredListings = new ArrayList<>();

  /** The hashes of listed files that belong to later commits. */
  private final Set<Long> omittedHashes = ConcurrentHashMap.newKeySet();

  private final AtomicLong schemaBytes = new AtomicLong();

  /** {@code text} is a result of {@link #encodeListings}. */
  public static DirectorySnapshot decodeListings(String text) {
    DirectorySnapshot snapshot = new DirectorySnapshot();
    LongBuffer values =
        ByteBuffer.wrap(Base64.getDecoder().decode(text.startsWith(SKETCH_PREFIX) ? "" : text))
            .asLongBuffer();
    while (values.hasRemaining()) {
      long key = values.get();
      long[] hashes = new long[Math.toIntExact(values.get())];
      values.get(hashes);
      snapshot.restoreListing(key, hashes);
    }
    return snapshot;
  }

  private void restoreListing(long key, long[] sortedHashes) {
    PinnedListing listing = new PinnedListing(sortedHashes);
    listings.put(key, listing);
    restoredListings.add(listing);
  }

  /** Returns the key, size and hashes of each listing. The text is stored in the log. */
  @Override
  public String encodeListings() {
    long[] values =
        streamPinnedKeys()
            .flatMap(
                key ->
                    LongStream.concat(
                        LongStream.of(key, streamHashes(key).count()), streamHashes(key)))
            .toArray();
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES);
    bytes.asLongBuffer().put(values);
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  private LongStream streamPinnedKeys() {
    return listings.entrySet().stream()
        .filter(entry -> entry.getValue().isPinned())
        .mapToLong(Map.Entry::getKey);
  }

  private LongStream streamHashes(long key) {
    return requireNonNull(listings.get(key))
        .streamHashes()
        .filter(hash -> !omittedHashes.contains(hash));
  }

  /** Returns whether an entry that an earlier driver has listed has changed or gone. */
  @Override
  public boolean isOutdated() {
    return restoredListings.stream().anyMatch(PinnedListing::isOutdated);
  }

  /** The first call for a directory completes an interrupted commit. */
  PinnedLog pinLog(FileStore store, String directory, boolean isKnownEmpty) throws IOException {
    String key = store.resolveLocation(directory);
    if (logs.get(key) instanceof PinnedLog pinned) {
      return pinned;
    }
    DirectoryLog log = new DirectoryLog(store, directory);
    long startNanos = System.nanoTime();
    FileEntry latest = isKnownEmpty ? null : log.applyLatestEntry().orElse(null);
    return logs.computeIfAbsent(key, _ -> new PinnedLog(log, latest, startNanos));
  }

  /**
   * Returns whether the job may read a commit to another directory that has followed {@code
   * change}.
   */
  boolean hasCommitAfter(PinnedLog log, PinnedLog.Change change) {
    return logs.values().stream()
        .anyMatch(other -> !other.equals(log) && other.mayFollow(log, change));
  }

  PinnedListing getListing(String... keyParts) {
    return listings.computeIfAbsent(
        ForeignLogs.hashName(String.join("\0", keyParts)), _ -> new PinnedListing(null));
  }

  void omitFile(FileEntry file) {
    omittedHashes.add(PinnedListing.hashEntry(file));
  }

  /** Accounts for an inferred schema that the job keeps while it is planned. */
  void addSchema(Schema schema) {
    if (schemaBytes.addAndGet(InferredSchema.estimateHeapBytes(schema.fields()))
        > MAX_SCHEMA_BYTES) {
      throw InferredSchema.newSizeError("the columns of the job's files", MAX_SCHEMA_BYTES);
    }
  }
}
