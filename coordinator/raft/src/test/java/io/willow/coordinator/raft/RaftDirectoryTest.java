package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A single coordinator must drop a torn last entry, but never an acknowledged one. */
class RaftDirectoryTest {
  @TempDir Path dataDirectory;
  private Path directory;
  private RaftNode.StartMode startMode = RaftNode.StartMode.REJOIN;
  private Path segment;
  private int lastEntryOffset;

  @BeforeEach
  void writeFirstEntry() throws IOException {
    directory = dataDirectory.resolve("raft");
    segment =
        Files.createDirectories(directory.resolve(RatisMember.GROUP_ID.getUuid() + "/current"))
            .resolve("log_inprogress_0");
    lastEntryOffset = appendEntry(0, 10).length;
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "20, 4096", "130, 0", "130, 4096"})
  void everyFlippedBitOfTheLastEntryIsReported(int payloadBytes, int preallocatedBytes)
      throws IOException {
    byte[] valid = appendEntry(1, payloadBytes);
    for (int bit = lastEntryOffset * Byte.SIZE; bit < valid.length * Byte.SIZE; bit++) {
      byte[] bytes = Arrays.copyOf(valid, valid.length + preallocatedBytes);
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThatIOException()
          .as("bit %d", bit)
          .isThrownBy(() -> prepareSegment(bytes))
          .withMessageStartingWith(segment + " is corrupt at offset " + lastEntryOffset);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096})
  void prefixOfTheLastEntryIsTruncated(int preallocatedBytes) throws IOException {
    byte[] valid = appendEntry(1, 130);
    int frameBytes = valid.length - lastEntryOffset;
    for (int writtenBytes :
        new int[] {1, 2, 3, 70, frameBytes - 4, frameBytes - 3, frameBytes - 1}) {
      byte[] prefix = Arrays.copyOf(valid, lastEntryOffset + writtenBytes);
      prepareSegment(Arrays.copyOf(prefix, prefix.length + preallocatedBytes));

      assertThat(segment).as("%d bytes written", writtenBytes).hasSize(lastEntryOffset);
    }
  }

  @Test
  void lastEntryWithAnUnwrittenSectorIsTruncated() throws IOException {
    byte[] bytes = appendEntry(1, 2000);
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    prepareSegment(bytes);

    assertThat(segment).hasSize(lastEntryOffset);
  }

  @Test
  void appliedEntryWithAZeroedSectorIsTruncatedOnlyWhenForced() throws IOException {
    byte[] bytes = appendEntry(1, 2000);
    new AppliedIndexFile(directory).writeHistory(AppliedHistory.EMPTY.withEntry(1, 1, bytes));
    Arrays.fill(bytes, 512, 1024, (byte) 0);

    assertThatIOException()
        .isThrownBy(() -> prepareSegment(bytes))
        .withMessageContaining("ends at index 0, before the committed index 1");
    assertThat(segment).hasBinaryContent(bytes);
    startMode = RaftNode.StartMode.FORCE_REJOIN;
    prepareSegment(bytes);
    assertThat(segment).hasSize(lastEntryOffset);
  }

  @Test
  void singleCoordinatorRecoversACorruptEntry() throws IOException {
    byte[] valid = appendEntry(1, 20);
    prepareSegment(valid);
    byte[] corrupt = valid.clone();
    corrupt[lastEntryOffset + 10] ^= 1;
    prepareSegmentBesideMirror(corrupt);

    assertThat(segment).hasBinaryContent(valid);
  }

  @Test
  void corruptLogIsKeptIfItsMirrorIsCorruptToo() throws IOException {
    byte[] bytes = appendEntry(1, 20);
    prepareSegment(bytes);
    bytes[lastEntryOffset + 10] ^= 1;
    Files.write(getMirrorDirectory().resolve(segment.getFileName()), bytes);

    assertThatIOException()
        .isThrownBy(() -> prepareSegmentBesideMirror(bytes))
        .withMessageStartingWith(segment + " is corrupt");
    assertThat(segment).hasBinaryContent(bytes);
  }

  @Test
  void interruptedRestoreFromTheMirrorIsRepeated() throws IOException {
    byte[] valid = appendEntry(1, 20);
    prepareSegment(valid);
    new LogMirror(getMirrorDirectory().getParent()).markRestoring();
    prepareSegmentBesideMirror(Arrays.copyOf(valid, lastEntryOffset));

    assertThat(segment).hasBinaryContent(valid);
  }

  @Test
  void corruptSegmentThatTheSnapshotCoversIsDropped() throws IOException {
    byte[] bytes = appendEntry(1, 20);
    bytes[lastEntryOffset + 10] ^= 1;
    segment = Files.move(segment, segment.resolveSibling("log_0-1"));
    Path snapshots = Files.createDirectory(segment.getParent().resolveSibling("sm"));
    Path snapshot = Files.writeString(snapshots.resolve("snapshot.1_1"), "state");
    prepareSegment(bytes);

    assertThat(segment).doesNotExist();
    assertThat(snapshot).hasContent("state");
  }

  @Test
  void overlappingSegmentsAreReportedAndKept() throws IOException {
    Path closed = Files.write(segment.resolveSibling("log_0-1"), appendEntry(1, 20));
    Files.delete(segment);
    byte[] otherEntry = appendEntry(0, 11);

    assertThatIOException()
        .isThrownBy(() -> prepareSegment(otherEntry))
        .withMessageContaining("overlaps");
    assertThat(closed).exists();
  }

  @Test
  void logStaysLostWhenAMountHidesItsMarker() throws IOException {
    RaftDirectory missing =
        new RaftDirectory(
            new RaftNode.Options(
                "a", List.of("a", "b", "c"), dataDirectory.resolve("missing"), 8, startMode),
            _ -> true);
    missing.prepareFiles();
    Files.delete(dataDirectory.resolve("missing-lost"));

    assertThat(missing.isLost()).isTrue();
  }

  /** Returns the content of the segment. */
  private byte[] appendEntry(int index, int payloadBytes) throws IOException {
    try (var output =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), index > 0, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
      ByteString payload = ByteString.copyFromUtf8("x".repeat(payloadBytes));
      output.write(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(index)
              .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(payload))
              .build());
    }
    return Files.readAllBytes(segment);
  }

  private Path getMirrorDirectory() {
    return segment.getParent().resolveSibling("mirror");
  }

  private void prepareSegment(byte[] bytes) throws IOException {
    FileUtils.deleteFully(getMirrorDirectory());
    prepareSegmentBesideMirror(bytes);
  }

  private void prepareSegmentBesideMirror(byte[] bytes) throws IOException {
    Files.delete(segment); // Overwriting a file makes ext4 flush it.
    Files.write(segment, bytes);
    new RaftDirectory(
            new RaftNode.Options("a", List.of("a"), directory, 8, startMode),
            snapshot -> snapshot.length > 0)
        .prepareFiles();
  }
}
