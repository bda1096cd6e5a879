package io.willow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of the log, and the extent of its valid entries. */
final class SegmentFile {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);

  final Path path;
  final long firstIndex;
  private final boolean isOpen;

  /** The last index according to the name of a closed segment. */
  private final long declaredLastIndex;

  private final boolean hasInvalidTail;
  private final boolean isCorrupt;
  private final List<LogEntryProto> configurationEntries = new ArrayList<>();
  private long lastIndex;
  private long lastTerm;
  private int validBytes = SegmentedRaftLogFormat.getHeaderLength();

  /** Throws if the file cannot be read, because it may be intact. */
  SegmentFile(Path path) throws IOException {
    this.path = path;
    String[] indexes = path.getFileName().toString().split("[_-]", -1);
    isOpen = indexes[1].equals("inprogress");
    firstIndex = Long.parseLong(indexes[isOpen ? 2 : 1]);
    declaredLastIndex = isOpen ? Long.MAX_VALUE : Long.parseLong(indexes[2]);
    lastIndex = firstIndex - 1;
    byte[] bytes = Files.readAllBytes(path);
    readValidEntries();
    hasInvalidTail = !SegmentFrames.isZero(bytes, validBytes, bytes.length);
    isCorrupt =
        isOpen
            ? hasInvalidTail && !SegmentFrames.isTornEntry(bytes, validBytes)
            : lastIndex != declaredLastIndex;
  }

  static boolean isSegment(Path file) {
    return LogSegmentPath.matchLogSegment(file) != null;
  }

  private void readValidEntries() throws IOException {
    try {
      LogSegment.readSegmentFile(
          path.toFile(),
          requireNonNull(LogSegmentPath.matchLogSegment(path)).getStartEnd(),
          SizeInBytes.valueOf(SegmentFrames.MAX_SERIALIZED_ENTRY_BYTES),
          CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            validBytes += SegmentFrames.getFrameBytes(entry.getSerializedSize());
            lastIndex = entry.getIndex();
            lastTerm = entry.getTerm();
            if (entry.hasConfigurationEntry()) {
              configurationEntries.add(entry);
            }
          });
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      // The extent decides: Ratis also stops silently, at an entry whose length exceeds the file.
      LOG.debug("Cannot read all of {}", path, e);
    }
  }

  long getLastIndex() {
    return lastIndex;
  }

  List<LogEntryProto> listConfigurationEntries() {
    return configurationEntries;
  }

  /** Returns 0 if no entry is valid. */
  long getLastTerm() {
    return lastTerm;
  }

  /** Returns whether an entry after {@code snapshotIndex} may be corrupt, and not just torn. */
  boolean isCorruptAfter(long snapshotIndex) {
    return isCorrupt && declaredLastIndex > snapshotIndex;
  }

  /** Returns whether {@code other} starts with all valid entries of this file. */
  boolean isPrefixOf(SegmentFile other) throws IOException {
    long mismatchOffset = Files.mismatch(path, other.path);
    return firstIndex == other.firstIndex
        && lastIndex <= other.lastIndex
        && (lastIndex < firstIndex || mismatchOffset < 0 || mismatchOffset >= validBytes);
  }

  String describeCorruption() {
    return path + " is corrupt at offset " + validBytes;
  }

  /**
   * Leaves only the valid entries, under a name that agrees with them. Only the last may be open.
   */
  void truncateInvalidTail(boolean isLast) throws IOException {
    if (lastIndex < firstIndex) {
      Files.delete(path);
      return;
    }
    if (hasInvalidTail || isCorrupt) {
      LOG.warn("Truncating {} at offset {}", path, validBytes);
      try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
        channel.truncate(validBytes).force(true);
      }
    } else if (isOpen) {
      // Ratis takes every entry that it finds for synced, but the last process may have died first.
      StorageSync.syncPath(path);
    }
    if (isOpen ? !isLast : isCorrupt) {
      Files.move(path, path.resolveSibling("log_" + firstIndex + "-" + lastIndex));
    }
  }
}
