package io.willow.coordinator;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.raft.AttachmentStore;
import io.willow.coordinator.state.DiskStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB database in a disposable directory. It has no log of its own, and is never opened
 * again: the files of its checkpoints are hard links among the attachments of the Raft snapshots.
 */
public final class RocksStore implements DiskStore {
  /** A snapshot adds, and a follower receives, whole files. */
  private static final long TARGET_FILE_BYTES = 8 << 20;

  private final Path directory;
  private final AttachmentStore attachments;
  private final Consumer<Throwable> failureHandler;
  private final BloomFilter filter;
  private final org.rocksdb.Options options;
  private final RocksDB database;

  /** Closing takes the write lock, because a use of the closed database would crash the JVM. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile boolean isClosed;

  /** The files of the latest checkpoint. */
  private volatile List<File> files;

  /**
   * Returns an opener of stores beneath {@code root}, which it empties first.
   *
   * @param failureHandler receives a failed read, after which the replica must not continue
   */
  public static Opener createOpener(
      Path root, AttachmentStore attachments, Consumer<Throwable> failureHandler)
      throws IOException {
    FileUtils.deleteFully(root);
    return files -> new RocksStore(root, files, attachments, failureHandler);
  }

  private RocksStore(
      Path root, List<File> files, AttachmentStore attachments, Consumer<Throwable> failureHandler)
      throws IOException {
    this.files = files;
    this.attachments = attachments;
    this.failureHandler = failureHandler;
    loadLibrary(Files.createDirectories(root));
    directory = Files.createTempDirectory(root, "store-");
    filter = new BloomFilter();
    options =
        new org.rocksdb.Options()
            .setCreateIfMissing(files.isEmpty())
            .setCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setTargetFileSizeBase(TARGET_FILE_BYTES)
            .setMaxBytesForLevelBase(4 * TARGET_FILE_BYTES)
            .setWriteBufferSize(2 * TARGET_FILE_BYTES)
            .setMaxManifestFileSize(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setAllowFAllocate(false)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
    try {
      for (File file : files) {
        Path target = directory.resolve(file.name());
        if (isImmutable(file.name())) {
          Files.createLink(target, attachments.getPath(file.id()));
        } else {
          Files.copy(attachments.getPath(file.id()), target);
        }
      }
      database = RocksDB.open(options, directory.toString());
    } catch (IOException | RocksDBException e) {
      options.close();
      filter.close();
      FileUtils.deleteFully(directory);
      throw new IOException("Cannot open " + directory + ": " + e, e);
    }
  }

  /** In the default directory, each killed process would leave a copy of the library. */
  private static void loadLibrary(Path directory) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          "Cannot load RocksDB from %s, which must not be mounted with noexec: %s"
              .formatted(directory, e.getMessage()),
          e);
    }
  }

  /** A database never changes such a file, nor gives its name to another. */
  private static boolean isImmutable(String fileName) {
    return fileName.endsWith(".sst");
  }

  private static byte[] encodeKey(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("A snapshot has replaced the catalog");
    }
  }

  @Override
  public byte @Nullable [] findValue(long key) throws IOException {
    lock.readLock().lock();
    try {
      checkOpen();
      return database.get(encodeKey(key));
    } catch (RocksDBException e) {
      IOException failure = new IOException("Cannot read " + directory + ": " + e, e);
      failureHandler.accept(failure);
      throw failure;
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public List<File> writeChanges(Map<Long, byte[]> changes) throws IOException {
    lock.readLock().lock();
    try (WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      checkOpen();
      // After a full disk, RocksDB resumes by itself.
      for (Map.Entry<Long, byte[]> change : new TreeMap<>(changes).entrySet()) {
        if (change.getValue().length == 0) {
          database.delete(writeOptions, encodeKey(change.getKey()));
        } else {
          database.put(writeOptions, encodeKey(change.getKey()), change.getValue());
        }
      }
      database.flush(flushOptions);
      return createCheckpoint();
    } catch (RocksDBException e) {
      throw new IOException("Cannot write " + directory + ": " + e, e);
    } finally {
      lock.readLock().unlock();
    }
  }

  private List<File> createCheckpoint() throws IOException, RocksDBException {
    Path checkpointDirectory = directory.resolve("checkpoint");
    FileUtils.deleteFully(checkpointDirectory);
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(checkpointDirectory.toString());
    }
    Map<String, String> knownIds = new HashMap<>();
    files.stream()
        .filter(file -> isImmutable(file.name()))
        .forEach(file -> knownIds.put(file.name(), file.id()));
    List<File> created = new ArrayList<>();
    try (Stream<Path> paths = Files.list(checkpointDirectory)) {
      for (Path path : paths.sorted().toList()) {
        String name = requireNonNull(path.getFileName()).toString();
        created.add(
            new File(
                name, knownIds.get(name) instanceof String id ? id : attachments.linkFile(path)));
      }
    }
    FileUtils.deleteFully(checkpointDirectory);
    // The caller publishes the new files only later, so a snapshot may still get the previous ones.
    attachments.setPinnedFiles(
        Stream.concat(files.stream(), created.stream()).map(File::id).toList());
    files = List.copyOf(created);
    return files;
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (!isClosed) {
        isClosed = true;
        database.close();
        options.close();
        filter.close();
        FileUtils.deleteFully(directory);
      }
    } catch (IOException _) {
      // The next start deletes the directory.
    } finally {
      lock.writeLock().unlock();
    }
  }
}
