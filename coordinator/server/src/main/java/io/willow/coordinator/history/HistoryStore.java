package io.willow.coordinator.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.gson.JsonParseException;
import io.willow.api.Json;
import java.io.BufferedWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.h2.mvstore.Cursor;
import org.h2.mvstore.DataUtils;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.MVStoreException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ordered tables of compressed JSON on disk, bounded by age and size. No result depends on them, so
 * a damaged file is discarded and an I/O error loses records instead of failing. Thread-safe.
 */
public final class HistoryStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryStore.class);
  private static final int CACHE_MEGABYTES = 4;
  private static final int TARGET_FILL_PERCENT = 70;
  private static final int COMPACTION_BYTES_PER_COMMIT = 1 << 20;

  /**
   * Freed space is reused after this time, by when the commit that freed it must be durable. The
   * default of 45 s relies on the kernel's write-back, and lets a burst triple the file.
   */
  private static final int RETENTION_MILLIS = 2_000;

  /** The keys and page headers of an entry in both maps of its table. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** Left for the replicated log, which shares the disk. */
  private static final long RESERVED_DISK_BYTES = 256L << 20;

  /** Sequence numbers are times with this resolution, so they give both order and age. */
  private static final long SEQUENCES_PER_MILLISECOND = 1_000;

  /** Each table has a budget of its own, so that queries' stages never displace a run. */
  enum Table {
    RUNS(25),
    JOBS(50),
    TIMELINES(25);

    private final int budgetPercent;

    Table(int budgetPercent) {
      this.budgetPercent = budgetPercent;
    }
  }

  public record Limits(Duration maxAge, long maxBytes) {}

  /** The values of {@code entries} start with their sequence number. */
  private record TableMaps(
      Table table,
      MVMap<String, byte[]> entries,
      MVMap<Long, String> keysBySequence,
      MVMap<String, Long> tableBytes) {
    TableMaps(MVStore store, Table table) {
      this(
          table,
          store.openMap(table.name()),
          store.openMap(table.name() + "_ORDER"),
          store.openMap("TABLE_BYTES"));
    }

    long getBytes() {
      return tableBytes.getOrDefault(table.name(), 0L);
    }

    void putEntry(String key, byte[] value, long timeMillis) {
      removeEntry(key);
      long sequence =
          Math.max(
              timeMillis * SEQUENCES_PER_MILLISECOND,
              requireNonNullElse(keysBySequence.lastKey(), 0L) + 1);
      byte[] stored =
          ByteBuffer.allocate(Long.BYTES + value.length).putLong(sequence).put(value).array();
      entries.put(key, stored);
      keysBySequence.put(sequence, key);
      tableBytes.put(table.name(), getBytes() + computeBytes(key, stored));
    }

    void removeEntry(String key) {
      byte[] stored = entries.remove(key);
      if (stored != null) {
        keysBySequence.remove(ByteBuffer.wrap(stored).getLong());
        tableBytes.put(table.name(), getBytes() - computeBytes(key, stored));
      }
    }

    private static long computeBytes(String key, byte[] stored) {
      return 2L * key.length() + stored.length + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final Path file;
  private final Limits limits;
  private final LongSupplier wallClock;

  @GuardedBy("this")
  private @Nullable MVStore store;

  /** Used only by the thread that commits. */
  private long syncedAtMillis;

  public HistoryStore(Path file, Limits limits, LongSupplier wallClock) {
    this.file = file;
    this.limits = limits;
    this.wallClock = wallClock;
  }

  static byte[] encodeValue(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Writer output =
        new BufferedWriter(new OutputStreamWriter(new DeflaterOutputStream(bytes), UTF_8))) {
      Json.GSON.toJson(value, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static <T> T decodeValue(byte[] value, Class<T> type) {
    try (Reader input =
        new InputStreamReader(new InflaterInputStream(new ByteArrayInputStream(value)), UTF_8)) {
      return Json.GSON.fromJson(input, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void putValue(Table table, String key, byte[] value) {
    if (requireNonNull(file.getParent()).toFile().getUsableSpace() > RESERVED_DISK_BYTES) {
      accessStore(open -> new TableMaps(open, table).putEntry(key, value, wallClock.getAsLong()));
    }
  }

  void removeValue(Table table, String key) {
    accessStore(open -> new TableMaps(open, table).removeEntry(key));
  }

  Optional<byte[]> findBytes(Table table, String key) {
    return listBytes(table, key, key, 1).stream().findFirst();
  }

  /** Returns at most {@code limit} values, from the key {@code last} down to {@code first}. */
  List<byte[]> listBytes(Table table, String first, String last, int limit) {
    List<byte[]> values = new ArrayList<>();
    accessStore(
        open -> {
          Cursor<String, byte[]> cursor =
              new TableMaps(open, table).entries.cursor(last, first, /* reverse= */ true);
          while (values.size() < limit && cursor.hasNext()) {
            cursor.next();
            values.add(Arrays.copyOfRange(cursor.getValue(), Long.BYTES, cursor.getValue().length));
          }
        });
    return values;
  }

  /** A value whose checksum fails is omitted. */
  <T> List<T> listValues(Table table, String first, String last, int limit, Class<T> type) {
    List<T> values = new ArrayList<>();
    for (byte[] value : listBytes(table, first, last, limit)) {
      try {
        values.add(decodeValue(value, type));
      } catch (JsonParseException | UncheckedIOException e) {
        LOG.warn("A record of {} in {} is corrupt: {}", table, file, e.toString());
      }
    }
    return values;
  }

  <T> Optional<T> findValue(Table table, String key, Class<T> type) {
    return listValues(table, key, key, 1, type).stream().findFirst();
  }

  /** Applies the limits, and writes the changes to the file. A power loss may undo the latest. */
  void commitChanges() {
    long oldestSequence =
        (wallClock.getAsLong() - limits.maxAge.toMillis()) * SEQUENCES_PER_MILLISECOND;
    accessStore(
        open -> {
          for (Table table : Table.values()) {
            TableMaps maps = new TableMaps(open, table);
            long maxBytes = limits.maxBytes / 100 * table.budgetPercent * TARGET_FILL_PERCENT / 100;
            for (Long first;
                (first = maps.keysBySequence.firstKey()) != null
                    && (first < oldestSequence || maps.getBytes() > maxBytes); ) {
              maps.removeEntry(requireNonNull(maps.keysBySequence.remove(first)));
            }
          }
          if (open.hasUnsavedChanges()) {
            if (wallClock.getAsLong() - syncedAtMillis > RETENTION_MILLIS / 2) {
              open.sync();
              syncedAtMillis = wallClock.getAsLong();
            }
            open.compact(TARGET_FILL_PERCENT, COMPACTION_BYTES_PER_COMMIT);
            open.commit();
          }
        });
  }

  private synchronized void accessStore(Consumer<MVStore> action) {
    try {
      if (store == null) {
        store =
            new MVStore.Builder()
                .fileName(file.toString())
                .cacheSize(CACHE_MEGABYTES)
                .cacheConcurrency(1)
                .autoCommitDisabled()
                .autoCommitBufferSize(0)
                .open();
        store.setRetentionTime(RETENTION_MILLIS);
      }
      action.accept(store);
    } catch (RuntimeException e) {
      boolean isIntact =
          e instanceof MVStoreException failure
              && failure.getErrorCode() == DataUtils.ERROR_WRITING_FAILED;
      LOG.warn(
          "Cannot use the history in {}; {}",
          file,
          isIntact ? "recent records are lost" : "it is discarded",
          e);
      close();
      if (!isIntact) {
        file.toFile().delete();
      }
    }
  }

  /** Discards uncommitted changes. */
  @Override
  public synchronized void close() {
    if (store != null) {
      store.closeImmediately();
      store = null;
    }
  }
}
