package io.willow.coordinator.raft;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A single member's second copy of its snapshot and log segments, in Ratis's format. It is either
 * absent, or has every applied entry: a failed write removes it until it is rebuilt. See
 * journal/bugs/single-corrupt-log.md.
 */
final class LogMirror {
  private static final Logger LOG = LoggerFactory.getLogger(LogMirror.class);
  private static final long MAX_SEGMENT_BYTES = 1 << 20;

  @FunctionalInterface
  interface EntrySource {
    @Nullable LogEntryProto readEntry(long index) throws IOException;
  }

  private final Path directory;
  private final Path temporaryDirectory;
  private final Path restoreMarker;

  private volatile boolean isActive;

  // Guarded by this.
  private long nextIndex;
  private @Nullable Path openSegment;

  LogMirror(Path groupDirectory) {
    directory = groupDirectory.resolve("mirror");
    temporaryDirectory = groupDirectory.resolve("mirror-temporary");
    restoreMarker = directory.resolve("restoring");
  }

  Path getDirectory() {
    return directory;
  }

  /**
   * Replaces the mirror by a copy of {@code files}, an intact log that ends at {@code lastIndex}.
   */
  synchronized void startFrom(List<Path> files, long lastIndex) {
    try {
      copyToTemporaryDirectory(files);
      publishMirror(lastIndex);
    } catch (IOException e) {
      abandonMirror(e);
    }
  }

  /** Replaces the mirror by a copy of the running log of {@code division}, the only voter. */
  synchronized void rebuildFrom(RaftServer.Division division) {
    // An entry that is applied meanwhile is either flushed by now, or waits for this lock.
    RaftLog log = division.getRaftLog();
    long lastIndex = log.getFlushIndex();
    try {
      long firstIndex = 0;
      if (division.getStateMachine().getLatestSnapshot() instanceof SnapshotInfo info) {
        SnapshotFile snapshot = new SnapshotFile(info.getFiles().getFirst().getPath());
        copyToTemporaryDirectory(List.of(snapshot.path(), snapshot.getDigestPath()));
        if (!new SnapshotFile(temporaryDirectory.resolve(snapshot.path().getFileName()))
            .matchesDigest()) {
          throw new IOException(snapshot.path() + " is corrupt");
        }
        firstIndex = info.getIndex() + 1;
      } else {
        copyToTemporaryDirectory(List.of());
      }
      if (firstIndex <= lastIndex) {
        writeEntries(
            getSegmentPath(temporaryDirectory, firstIndex), log::get, firstIndex, lastIndex);
      }
      publishMirror(Math.max(lastIndex, firstIndex - 1));
      LOG.info("Rebuilt {}", directory);
    } catch (IOException | IllegalStateException e) {
      // The latter is from a log that Ratis has closed after a failed write.
      abandonMirror(e);
    }
  }

  private void copyToTemporaryDirectory(List<Path> files) throws IOException {
    removeDirectory();
    Files.createDirectories(temporaryDirectory);
    for (Path file : files) {
      StorageSync.syncPath(Files.copy(file, temporaryDirectory.resolve(file.getFileName())));
    }
  }

  private void publishMirror(long lastIndex) throws IOException {
    StorageSync.syncPath(temporaryDirectory);
    Files.move(temporaryDirectory, directory);
    StorageSync.syncPath(requireNonNull(directory.getParent()));
    nextIndex = lastIndex + 1;
    openSegment = null;
    isActive = true;
  }

  /** Returns once the entries of {@code log} up to {@code lastIndex} are synced. */
  synchronized void appendEntries(EntrySource log, long lastIndex) {
    if (!isActive || lastIndex < nextIndex) {
      return;
    }
    try {
      Path segment = openSegment;
      boolean isNew = segment == null || Files.size(segment) >= MAX_SEGMENT_BYTES;
      segment = isNew ? getSegmentPath(directory, nextIndex) : requireNonNull(segment);
      openSegment = segment;
      writeEntries(segment, log, nextIndex, lastIndex);
      nextIndex = lastIndex + 1;
      if (isNew) {
        StorageSync.syncPath(directory);
      }
    } catch (IOException e) {
      abandonMirror(e);
    }
  }

  private static Path getSegmentPath(Path parent, long firstIndex) {
    return parent.resolve("log_inprogress_" + firstIndex);
  }

  /** Creates {@code segment} if it starts at {@code firstIndex}, and otherwise appends to it. */
  private static void writeEntries(Path segment, EntrySource log, long firstIndex, long lastIndex)
      throws IOException {
    boolean isNew = getFirstIndex(segment) == firstIndex;
    try (FileChannel channel = FileChannel.open(segment, APPEND, isNew ? CREATE_NEW : APPEND)) {
      if (isNew) {
        channel.write(SegmentedRaftLogFormat.getHeaderBytebuffer());
      }
      OutputStream output = Channels.newOutputStream(channel);
      for (long index = firstIndex; index <= lastIndex; index++) {
        if (!(log.readEntry(index) instanceof LogEntryProto entry)) {
          throw new IOException("The entry at index " + index + " has been purged");
        }
        output.write(SegmentFrames.encodeFrame(entry));
      }
      channel.force(false);
    }
  }

  /** Stores {@code content} under the name of {@code snapshot}, and deletes what it supersedes. */
  synchronized void addSnapshot(SnapshotFile snapshot, byte[] content) {
    if (!isActive) {
      return;
    }
    long index = snapshot.getPosition().getIndex();
    SnapshotFile copy = new SnapshotFile(directory.resolve(snapshot.path().getFileName()));
    try {
      StorageSync.replaceFile(copy.path(), content);
      copy.writeDigest();
      StorageSync.syncPath(directory);
      for (Path file : RaftDirectory.listFiles(directory, SnapshotFile::isSnapshot)) {
        if (!file.equals(copy.path())) {
          Files.delete(file);
          Files.deleteIfExists(new SnapshotFile(file).getDigestPath());
        }
      }
      List<Path> segments =
          RaftDirectory.listFiles(directory, SegmentFile::isSegment).stream()
              .sorted(Comparator.comparingLong(LogMirror::getFirstIndex))
              .toList();
      for (int next = 1;
          next < segments.size() && getFirstIndex(segments.get(next)) <= index + 1;
          next++) {
        Files.delete(segments.get(next - 1));
      }
      nextIndex = Math.max(nextIndex, index + 1);
      openSegment = null;
    } catch (IOException e) {
      abandonMirror(e);
    }
  }

  private static long getFirstIndex(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replaceAll("^\\D+|-.*", ""));
  }

  /**
   * A partly restored log can look intact, so a restore is repeated until the mirror is renewed.
   */
  void markRestoring() throws IOException {
    Files.write(restoreMarker, new byte[0]);
    StorageSync.syncPath(directory);
  }

  boolean isRestoring() {
    return Files.exists(restoreMarker);
  }

  /** Call once the log has other members, whose snapshots the mirror could not follow. */
  synchronized void deleteMirror() throws IOException {
    isActive = false;
    removeDirectory();
  }

  boolean isActive() {
    return isActive;
  }

  private void abandonMirror(Exception cause) {
    LOG.warn("Cannot write {}; the log has one copy until that succeeds", directory, cause);
    isActive = false;
    try {
      removeDirectory();
    } catch (IOException e) {
      LOG.warn("Cannot remove {}", directory, e);
    }
  }

  /** The rename keeps a partly deleted mirror from being taken for a complete one. */
  private void removeDirectory() throws IOException {
    FileUtils.deleteFully(temporaryDirectory);
    if (Files.exists(directory)) {
      Files.move(directory, temporaryDirectory);
      StorageSync.syncPath(requireNonNull(directory.getParent()));
      FileUtils.deleteFully(temporaryDirectory);
    }
  }
}
