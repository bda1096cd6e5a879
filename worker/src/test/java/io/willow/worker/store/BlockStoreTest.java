package io.willow.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.OutputFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.data.DataClient;
import io.willow.rpc.data.RemoteFailureException;
import io.willow.worker.DataNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlockStoreTest {
  private static final BlockId BLOCK_ID = new BlockId(new TaskAttemptId(7, 1, 2, 3), 0);
  private static final int WRITE_BYTES = 3 * 4096 * 25;

  @TempDir Path directory;
  private final List<DataNode> nodes = new ArrayList<>();
  private final Random random = new Random(1);

  @BeforeEach
  void startNodes() throws IOException {
    for (int index = 0; index < 3; index++) {
      nodes.add(new DataNode(directory, "worker-" + index, false));
    }
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (DataNode node : nodes) {
      node.close();
    }
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private List<WorkerAddress> getAddresses(int... nodeIndexes) {
    return IntStream.of(nodeIndexes).mapToObj(index -> nodes.get(index).address).toList();
  }

  private Path getBlockFile(int nodeIndex) {
    return nodes.get(nodeIndex).directory.resolve("blocks").resolve(BLOCK_ID.toString());
  }

  /** Writes a block on node 0, with nodes 1 and 2 as replica candidates. */
  private WrittenBlock writeBlock(byte[] content, BlockingIo.Operation afterWrite)
      throws IOException {
    BlockOutputFactory factory =
        new BlockOutputFactory(nodes.getFirst().blocks, () -> BLOCK_ID, getAddresses(1, 2));
    try (Arena arena = Arena.ofConfined();
        OutputFile file = factory.create(Map.of())) {
      ByteBuffer buffer = arena.allocate(WRITE_BYTES, OutputFile.BLOCK_BYTES).asByteBuffer();
      for (int offset = 0; offset < content.length; offset += WRITE_BYTES) {
        int length = Math.min(WRITE_BYTES, content.length - offset);
        file.write(buffer.put(0, content, offset, length), length);
        afterWrite.run();
      }
      file.finish(1);
    }
    return factory.collectBlocks().join().getFirst();
  }

  private byte[] readRange(int readerIndex, List<WorkerAddress> replicas, int offset, int length)
      throws IOException {
    ByteBuffer target = ByteBuffer.allocate(length);
    nodes.get(readerIndex).blocks.openBlock(BLOCK_ID, replicas).read(offset, target);
    return target.array();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4096, 32_768, 32_769, 1_000_003})
  void readsAnyRangeFromBothCopies(int length) throws IOException {
    byte[] content = generateBytes(length);
    WrittenBlock block = writeBlock(content, () -> {});
    assertThat(block.workerIds()).containsExactly("worker-0", "worker-1");
    assertThat(block.sizeBytes()).isEqualTo(length);
    for (int read = 0; read < 30; read++) {
      int start = random.nextInt(length);
      int end = random.nextInt(start, length + 1);
      assertThat(readRange(read % 3, getAddresses(read % 2), start, end - start))
          .isEqualTo(Arrays.copyOfRange(content, start, end));
    }
    ByteArrayOutputStream exported = new ByteArrayOutputStream();
    DataClient client = new DataClient(nodes.get(2).transport);
    client.readBlock(nodes.get(1).address, BLOCK_ID, 0, length, exported);
    assertThat(exported.toByteArray()).isEqualTo(content);
    assertThatThrownBy(() -> client.readBlock(nodes.get(1).address, BLOCK_ID, 1, length, exported))
        .isInstanceOf(RemoteFailureException.class)
        .hasMessageContaining("is outside");
  }

  @Test
  void copiesToTheNextCandidateWhenTheReplicaDies() throws IOException {
    byte[] content = generateBytes(1_000_000);
    assertThat(writeBlock(content, nodes.get(1)::disconnect).workerIds())
        .containsExactly("worker-0", "worker-2");
    assertThat(readRange(2, getAddresses(2), 0, content.length)).isEqualTo(content);
  }

  @Test
  void failsWithoutASecondCopy() throws IOException {
    nodes.get(1).disconnect();
    assertThatThrownBy(() -> writeBlock(generateBytes(100), nodes.get(2)::disconnect))
        .hasCauseInstanceOf(ReplicaUnavailableException.class);
  }

  @Test
  void survivesAndRepairsAFlippedBitInAnyPartOfTheFile() throws IOException {
    byte[] content = generateBytes(25 * 4096 - 3); // The file has three bytes of padding.
    writeBlock(content, () -> {});
    int fileBytes = (int) Files.size(getBlockFile(0));
    for (int offset :
        IntStream.concat(
                random.ints(5, 0, content.length), IntStream.range(content.length, fileBytes))
            .toArray()) {
      flipBit(getBlockFile(0), offset);
      assertThat(readRange(offset % 3, getAddresses(0, 1), 0, content.length)).isEqualTo(content);
      assertThatThrownBy(() -> nodes.getFirst().blocks.copyBlock(BLOCK_ID, nodes.get(2).address))
          .isInstanceOf(IOException.class);
      assertThat(nodes.getFirst().corruptBlocks.poll()).as("offset %d", offset).isEqualTo(BLOCK_ID);
      assertThat(getBlockFile(2)).doesNotExist();
      nodes.get(1).blocks.copyBlock(BLOCK_ID, nodes.getFirst().address);
      assertThat(getBlockFile(0)).hasSameBinaryContentAs(getBlockFile(1));
    }
  }

  @Test
  void scrubbingFindsCorruptionThatNobodyReads() throws Exception {
    writeBlock(generateBytes(600_000), () -> {});
    flipBit(getBlockFile(1), 500_000);
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.get(1).blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startScrub();
      assertThat(nodes.get(1).corruptBlocks.poll(1, TimeUnit.MINUTES)).isEqualTo(BLOCK_ID);
    }
    assertThat(getBlockFile(1)).doesNotExist();
    assertThat(nodes.get(1).blocks.getStoredBytes()).isZero();

    Path quarantine = nodes.get(1).directory.resolve("blocks-corrupt");
    nodes
        .get(1)
        .blocks
        .getDirectory()
        .deleteQuarantinedBefore(Instant.now().minus(Duration.ofHours(1)));
    assertThat(quarantine).isNotEmptyDirectory();
    nodes
        .get(1)
        .blocks
        .getDirectory()
        .deleteQuarantinedBefore(Instant.now().plus(Duration.ofHours(1)));
    assertThat(quarantine).isEmptyDirectory();
  }

  @Test
  void refusesAnUploadWithAWrongChecksum() throws IOException {
    try (ReplicaUpload upload =
        nodes
            .getFirst()
            .blocks
            .newUpload(
                BLOCK_ID,
                nodes.getFirst().blocks.getDirectory().listUsable().getFirst(),
                nodes.get(1).address)) {
      upload.sendChunk(ByteBuffer.wrap(generateBytes(100)));
      assertThatThrownBy(() -> upload.finish(0)).hasMessageContaining("fails its checksum");
    }
    assertThat(getBlockFile(1)).doesNotExist();
  }

  @Test
  void listsBlocksUntilTheyAreDeleted() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.getFirst().blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startListing(1, events::add);
      maintenance.startDeletion(List.of(BLOCK_ID));
      BlockingQueue<WorkerEvent> laterEvents = new LinkedBlockingQueue<>();
      maintenance.startListing(2, laterEvents::add);
      assertThat(takeListing(events)).containsExactly(BLOCK_ID);
      assertThat(takeListing(laterEvents)).isEmpty();
    }
  }

  @Test
  void deletesOnlyTheBlocksOfTheGivenWriters() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    TaskAttemptId writer = BLOCK_ID.writer();
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.getFirst().blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startDeletionByWriter(
          Set.of(
              new TaskAttemptId(
                  writer.jobId(), writer.stageId(), writer.taskIndex(), writer.attempt() + 1)));
      maintenance.startListing(1, events::add);
      assertThat(takeListing(events)).containsExactly(BLOCK_ID);

      maintenance.startDeletionByWriter(Set.of(writer));
      maintenance.startListing(2, events::add);
      assertThat(takeListing(events)).isEmpty();
    }
  }

  @Test
  void reportsUnreadableAndUnlistableCopiesAsLost() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    DataNode node = nodes.getFirst();
    assertThatThrownBy(
            () ->
                node.blocks
                    .getDirectory()
                    .readBlock(
                        BLOCK_ID,
                        _ -> {
                          throw new IOException("Input/output error");
                        }))
        .isInstanceOf(IOException.class);
    assertThat(node.corruptBlocks).containsExactly(BLOCK_ID);

    Files.delete(node.directory.resolve("blocks"));
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(node.blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startListing(1, events::add);
      assertThat(takeListing(events)).isEmpty();
    }
  }

  private static List<BlockId> takeListing(BlockingQueue<WorkerEvent> events)
      throws InterruptedException {
    List<BlockId> blockIds = new ArrayList<>();
    WorkerEvent.BlockList page;
    do {
      page = (WorkerEvent.BlockList) events.poll(1, TimeUnit.MINUTES);
      assertThat(page).as("the next page of the listing").isNotNull();
      blockIds.addAll(page.blockIds());
    } while (!page.isLast());
    return blockIds;
  }

  @Test
  void listingEndsWhenADiskFailsDuringAHungDeletion() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    DataNode node = nodes.getFirst();
    BlockDirectory disk = node.blocks.getDirectory().listUsable().getFirst();
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(node.blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      // The deletion needs this monitor.
      synchronized (disk) {
        maintenance.startDeletion(List.of(BLOCK_ID));
        maintenance.startListing(1, events::add);
        Files.delete(node.directory.resolve("probe"));
        Files.createDirectory(node.directory.resolve("probe"));
        disk.getDisk().probe();
        assertThat(takeListing(events)).isEmpty();
      }
    }
  }

  private static void failRead(DataNode node, String message) {
    assertThatThrownBy(
            () ->
                node.blocks
                    .getDirectory()
                    .readBlock(
                        BLOCK_ID,
                        _ -> {
                          throw new IOException(message);
                        }))
        .isInstanceOf(IOException.class);
  }

  private static List<BlockId> listBlocks(DataNode node) throws InterruptedException {
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(node.blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startListing(1, events::add);
      return takeListing(events);
    }
  }

  @Test
  @ExpectedToFail("one I/O error quarantines an intact copy, and nothing verifies it again")
  void listsAnIntactCopyAfterATransientReadError() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    failRead(nodes.getFirst(), "Input/output error");
    assertThat(listBlocks(nodes.getFirst())).containsExactly(BLOCK_ID);
  }

  @Test
  @ExpectedToFail("only checksum failures and EIO are reported")
  void reportsACopyWhoseInodeIsDamaged() throws IOException {
    writeBlock(generateBytes(100), () -> {});
    failRead(nodes.getFirst(), "Bad message");
    assertThat(nodes.getFirst().corruptBlocks).containsExactly(BLOCK_ID);
  }

  private void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) (1 << random.nextInt(8));
    Files.write(file, bytes);
  }
}
