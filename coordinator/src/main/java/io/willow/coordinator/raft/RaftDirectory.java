package io.willow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies Ratis's files before it opens them, and remembers across restarts that they were lost.
 */
final class RaftDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);

  private static final class UnrecoverableLogException extends IOException {
    private static final long serialVersionUID = 1;

    UnrecoverableLogException(String cause) {
      super(
          cause
              + ", and there is no other coordinator to recover the catalog from."
              + " Restore it from a backup, or create a new cluster");
    }
  }

  private final RaftNode.Options options;
  private final Path directory;
  private final Path lossMarker;
  private final String quarantinePrefix;
  private long lastValidIndex = -1;

  RaftDirectory(RaftNode.Options options) {
    this.options = options;
    directory = options.directory();
    lossMarker = Path.of(directory + "-lost");
    quarantinePrefix = directory + "-corrupt-";
  }

  /** Leaves the directory either valid or absent. A corrupt one is quarantined. */
  void prepareFiles() throws IOException {
    if (!Files.exists(directory)) {
      if (options.startMode() != RaftNode.StartMode.BOOTSTRAP) {
        markLost(directory + " is missing");
      }
      return;
    }
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = paths.toList();
    }
    Optional<Path> latestSnapshot =
        files.stream()
            .filter(file -> getSnapshotIndex(file) >= 0)
            .filter(file -> MD5FileUtil.getDigestFileForFile(file.toFile()).exists())
            .max(Comparator.comparingLong(RaftDirectory::getSnapshotIndex));
    for (Path file : files) {
      try {
        if (latestSnapshot.equals(Optional.of(file))) {
          verifySnapshot(file.toFile());
        } else {
          verifyFile(file);
        }
      } catch (FileSystemException | UnrecoverableLogException e) {
        throw e; // A file that cannot be opened may be intact.
      } catch (IOException | IllegalArgumentException | IllegalStateException e) {
        markLost(file + " is corrupt (" + e.getMessage() + ")");
        LOG.warn("Moved {} to {}", directory, Files.move(directory, newQuarantinePath()));
        return;
      }
    }
    // Ratis cannot append to a log that ends before the snapshot, which supersedes it.
    if (lastValidIndex < latestSnapshot.map(RaftDirectory::getSnapshotIndex).orElse(-1L)) {
      for (Path file : files) {
        if (LogSegmentPath.matchLogSegment(file) != null) {
          Files.delete(file);
        }
      }
    }
  }

  /** Returns whether the log is known to lack entries that this node may have acknowledged. */
  boolean isLost() {
    return Files.exists(lossMarker);
  }

  /** The recovered log supersedes the quarantined ones. The latest of them stays for diagnosis. */
  void markRecovered() throws IOException {
    try (Stream<Path> siblings = Files.list(requireNonNull(directory.getParent()))) {
      List<Path> superseded =
          siblings
              .filter(path -> path.toString().startsWith(quarantinePrefix))
              .sorted(Comparator.reverseOrder())
              .skip(1)
              .toList();
      for (Path path : superseded) {
        FileUtils.deleteFully(path);
      }
    }
    Files.deleteIfExists(lossMarker);
    syncParent();
  }

  private void markLost(String cause) throws IOException {
    if (options.memberIds().size() == 1) {
      // An empty catalog would let garbage collection delete every stored file.
      throw new UnrecoverableLogException(cause);
    }
    LOG.warn("{}; the log will be copied from the other coordinators", cause);
    Files.createDirectories(directory.getParent());
    Files.writeString(lossMarker, cause + "\n");
    syncParent();
  }

  private void syncParent() throws IOException {
    StorageSync.syncPath(requireNonNull(directory.getParent()));
  }

  private Path newQuarantinePath() {
    return Path.of(quarantinePrefix + Instant.now());
  }

  /** Returns -1 for a file that is not a snapshot. */
  private static long getSnapshotIndex(Path file) {
    Matcher name = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getFileName().toString());
    return name.matches() ? Long.parseLong(name.group(2)) : -1;
  }

  private static void verifySnapshot(File file) throws IOException {
    MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
  }

  private void verifyFile(Path file) throws IOException {
    String name = file.getFileName().toString();
    LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
    if (segment != null) {
      verifySegment(segment);
    } else if (getSnapshotIndex(file) >= 0) {
      // If even an old snapshot's digest is malformed, Ratis starts as if it had no snapshot.
      MD5FileUtil.readStoredMd5ForFile(file.toFile());
    } else if (name.equals("raft-meta")) {
      verifyVote(file);
    } else if (name.equals("raft-meta.conf")) {
      verifyMembers(file);
    }
  }

  private void verifySegment(LogSegmentPath segment) throws IOException {
    String[] indexes = segment.getPath().getFileName().toString().split("[_-]", -1);
    boolean isOpen = indexes[1].equals("inprogress");
    AtomicInteger validBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
    try {
      int entryCount =
          LogSegment.readSegmentFile(
              segment.getPath().toFile(),
              segment.getStartEnd(),
              SizeInBytes.valueOf(SegmentFrames.MAX_SERIALIZED_ENTRY_BYTES),
              CorruptionPolicy.EXCEPTION,
              null,
              entry -> {
                validBytes.addAndGet(SegmentFrames.getFrameBytes(entry.getSerializedSize()));
                lastValidIndex = Math.max(lastValidIndex, entry.getIndex());
              });
      if (!isOpen && entryCount != Long.parseLong(indexes[2]) - Long.parseLong(indexes[1]) + 1) {
        throw new IOException("the segment ends after " + entryCount + " entries");
      }
    } catch (FileSystemException | CorruptedFileException e) {
      throw e; // Not even the header is readable.
    } catch (IOException e) {
      if (!isOpen) {
        throw e;
      }
      LOG.debug("Cannot read all of {}", segment.getPath(), e);
    }
    // Also without an exception: Ratis silently stops at an entry whose length exceeds the file.
    if (isOpen) {
      truncateInvalidTail(segment.getPath(), validBytes.get());
    }
  }

  private void truncateInvalidTail(Path file, int validBytes) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (SegmentFrames.isZero(bytes, validBytes, bytes.length)) {
      return;
    }
    if (!SegmentFrames.isTornEntry(bytes, validBytes)) {
      // The valid prefix stays, in case every other log is damaged too.
      markLost(file + " is corrupt at offset " + validBytes);
      Files.copy(file, newQuarantinePath());
    }
    LOG.warn("Truncating {} at offset {}", file, validBytes);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(validBytes).force(true);
    }
  }

  private static void verifyVote(Path file) throws IOException {
    Properties vote = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      vote.load(input);
    }
    if (!vote.getProperty("term", "").matches("\\d+") || !vote.containsKey("votedFor")) {
      throw new IOException("term or votedFor is invalid");
    }
  }

  private void verifyMembers(Path file) throws IOException {
    Set<String> memberIds =
        LogProtoUtils.toRaftConfiguration(LogEntryProto.parseFrom(Files.readAllBytes(file)))
            .getCurrentPeers()
            .stream()
            .map(peer -> peer.getId().toString())
            .collect(Collectors.toSet());
    if (!memberIds.equals(Set.copyOf(options.memberIds()))) {
      throw new IOException("it lists " + memberIds + ", expected " + options.memberIds());
    }
  }
}
