package io.willow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the names of Ratis's files durable. Ratis syncs the content of log segments, votes and
 * snapshots, but never a directory, so a power loss could undo their creation or renaming.
 */
final class StorageSync {
  /** A change within this time of the previous one may leave the modification time as it is. */
  private static final Duration TIMESTAMP_GRANULARITY = Duration.ofSeconds(2);

  private final Path rootDirectory;
  private final Path groupDirectory;

  /** The modification time of the log directory in a state that is known to be durable. */
  private volatile @Nullable Instant syncedVersion;

  /** The layout is that of Ratis's {@code RaftStorageDirectory}. */
  StorageSync(Path rootDirectory, RaftGroupId groupId) {
    this.rootDirectory = rootDirectory.toAbsolutePath();
    groupDirectory = this.rootDirectory.resolve(groupId.getUuid().toString());
  }

  /** Call once Ratis has created its directories. */
  void syncDirectoryTree() throws IOException {
    syncLogDirectory();
    syncPath(groupDirectory);
    syncPath(rootDirectory);
    syncPath(requireNonNull(rootDirectory.getParent()));
  }

  /**
   * Covers log segments and the file that holds the term and the vote. Most calls find no change.
   */
  void syncLogDirectory() throws IOException {
    Path directory = groupDirectory.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    Instant settledBefore = Instant.now().minus(TIMESTAMP_GRANULARITY);
    Instant version = Files.getLastModifiedTime(directory).toInstant();
    if (!version.equals(syncedVersion)) {
      syncPath(directory);
      syncedVersion = version.isBefore(settledBefore) ? version : null;
    }
  }

  /**
   * Ratis installs a received snapshot by renaming its directory, and does not sync its content.
   */
  void syncSnapshot(Path file) throws IOException {
    syncPath(file);
    syncPath(requireNonNull(file.getParent()));
    syncPath(groupDirectory);
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Ratis purges the log as soon as it has renamed a received snapshot into place. */
  void syncReceivedSnapshots() throws IOException {
    try (Stream<Path> paths =
        Files.walk(groupDirectory.resolve(RaftStorageDirectory.TMP_DIR_NAME))) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  /** Leaves {@code file} unchanged on failure. The caller syncs the directory. */
  static void replaceFile(Path file, byte[] content) throws IOException {
    AtomicFileOutputStream output = new AtomicFileOutputStream(file.toFile());
    try {
      output.write(content);
      output.close(); // It renames the file into place, even after a failed write.
    } finally {
      output.abort();
    }
  }
}
