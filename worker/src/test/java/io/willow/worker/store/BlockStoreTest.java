package io.willow.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.OutputFile;
import io.willow.rpc.BlockDigests;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataClient;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailureException;
import io.willow.rpc.transport.Connection;
import io.willow.worker.DataNode;
import io.willow.worker.disk.DataDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  @Test
  void exportsABlockOnlyWhereItFindsTheLeadersMarker() throws IOException {
    byte[] content = new byte[WRITE_BYTES + 5];
    random.nextBytes(content);
    writeBlock(content, () -> {});
    DataNode node = nodes.getFirst();
    Path destination = node.directory.resolve("backups");
    Path attemptDirectory = destination.resolve("attempt");
    DataRequest request =
        new DataRequest.ExportBlock(
            BLOCK_ID, destination.toString(), attemptDirectory.toString(), false);

    try (Connection connection = node.transport.connect(node.address.host(), node.address.port())) {
      assertThat(sendBackupRequest(connection, request))
          .isInstanceOfSatisfying(
              BackupReply.Failed.class, failed -> assertThat(failed.isPermanent()).isTrue());
      assertThat(destination).doesNotExist();

      Files.createFile(
          Files.createDirectories(attemptDirectory).resolve(DataRequest.ExportBlock.MARKER));
      BackupReply.Exported exported = (BackupReply.Exported) sendBackupRequest(connection, request);
      assertThat(Path.of(exported.file().formatLocation(destination.toString())))
          .hasBinaryContent(content);
    }
  }

  private static BackupReply sendBackupRequest(Connection connection, DataRequest request)
      throws IOException {
    connection.writeMessage(DataRequest.CODEC, request);
    BackupReply reply;
    do {
      reply = connection.readMessage(BackupReply.CODEC);
    } while (reply instanceof BackupReply.InProgress);
    return reply;
  }

  private WrittenBlock writeBlock(byte[] content, BlockingIo.Operation afterWrite)
      throws IOException {
    return writeBlock(content, getAddresses(1, 2), 1, afterWrite);
  }

  private WrittenBlock writeBlock(
      byte[] content,
      List<WorkerAddress> candidates,
      int replicaCount,
      BlockingIo.Operation afterWrite)
      throws IOException {
    BlockOutputFactory factory =
        new BlockOutputFactory(nodes.getFirst().blocks, () -> BLOCK_ID, candidates, replicaCount);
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
    InputFile file = nodes.get(readerIndex).blocks.openBlock(BLOCK_ID, replicas);
    // As a task does.
    CompletableFuture<Boolean> started = file.tryStartRead(offset, target.slice());
    if (started == null || !started.join()) {
      file.read(offset, target);
    }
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
  void readsBlocksThroughOneConnection() throws IOException {
    byte[] content = generateBytes(1_000);
    writeBlock(content, () -> {});
    DataClient client = new DataClient(nodes.get(2).transport);
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    for (int offset = 0; offset < content.length; offset += 100) {
      client.readBlock(nodes.get(1).address, BLOCK_ID, offset, 100, received);
      assertThat(nodes.get(2).transport.getConnectionCount()).isEqualTo(1);
    }
    assertThat(received.toByteArray()).isEqualTo(content);
    assertThatThrownBy(
            () -> client.readBlock(nodes.get(1).address, BLOCK_ID, 0, 1, received, Runnable::run))
        .hasMessageContaining("was aborted");
  }

  @Test
  void readsABlockWhileManyHandshakesWaitForAFrozenWorker() throws Exception {
    byte[] content = generateBytes(1_000);
    writeBlock(content, () -> {});
    DataClient client = new DataClient(nodes.get(2).transport);
    BlockingQueue<Runnable> cancellations = new LinkedBlockingQueue<>();
    try (ServerSocket frozen = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      WorkerAddress address = new WorkerAddress("frozen", "127.0.0.1", frozen.getLocalPort());
      List<CompletableFuture<Boolean>> reads = new ArrayList<>();
      List<Socket> sockets = new ArrayList<>();
      while (reads.size() < 20) {
        reads.add(
            ConcurrentIo.startCall(
                () -> {
                  client.readBlock(
                      address, BLOCK_ID, 0, 1, OutputStream.nullOutputStream(), cancellations::add);
                  return true;
                }));
        sockets.add(frozen.accept());
      }
      ByteArrayOutputStream received = new ByteArrayOutputStream();
      client.readBlock(nodes.get(1).address, BLOCK_ID, 0, content.length, received);

      assertThat(received.toByteArray()).isEqualTo(content);
      assertThat(reads).noneMatch(CompletableFuture::isDone);
      cancellations.forEach(Runnable::run);
      reads.forEach(read -> assertThatThrownBy(read::join).hasMessageContaining("Cannot connect"));
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void copiesToTheNextCandidateWhenTheReplicaDies() throws IOException {
    byte[] content = generateBytes(1_000_000);
    assertThat(writeBlock(content, nodes.get(1)::disconnect).workerIds())
        .containsExactly("worker-0", "worker-2");
    assertThat(readRange(2, getAddresses(2), 0, content.length)).isEqualTo(content);
  }

  @Test
  void streamsToTwoReplicas() throws IOException {
    assertThat(writeBlock(generateBytes(1_000_000), getAddresses(1, 2), 2, () -> {}).workerIds())
        .containsExactlyInAnyOrder("worker-0", "worker-1", "worker-2");
    assertThat(getBlockFile(1)).hasSameBinaryContentAs(getBlockFile(0));
    assertThat(getBlockFile(2)).hasSameBinaryContentAs(getBlockFile(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void continuesWithTwoCopiesWhenEitherReplicaDies(int nodeIndex) throws IOException {
    byte[] content = generateBytes(1_000_000);
    assertThat(
            writeBlock(content, getAddresses(1, 2), 2, nodes.get(nodeIndex)::disconnect)
                .workerIds())
        .containsExactly("worker-0", "worker-" + (3 - nodeIndex));
  }

  @Test
  void skipsASilentReplicaAfterItsFirstBlock() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      WorkerAddress address = new WorkerAddress("silent", "127.0.0.1", silent.getLocalPort());
      List<WorkerAddress> candidates = List.of(address, nodes.get(1).address, nodes.get(2).address);
      assertThat(writeBlock(generateBytes(1_000_000), candidates, 2, () -> {}).workerIds())
          .containsExactly("worker-0", "worker-1");
      assertThat(writeBlock(generateBytes(1_000_000), candidates, 2, () -> {}).workerIds())
          .containsExactlyInAnyOrder("worker-0", "worker-1", "worker-2");
    }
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
  void scrubOfALargeDiskEndsWithinItsInterval() {
    Duration day = BlockMaintenance.DEFAULT_SCRUB_INTERVAL;
    long storedBytes = 5L << 40;

    assertThat(storedBytes / BlockScrubber.computeRate(storedBytes, 4, day))
        .isBetween(0.5 * day.toSeconds(), 0.9 * day.toSeconds());
    assertThat(4 * BlockScrubber.computeRate(1 << 20, 4, day)).isEqualTo(32 << 20);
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
      maintenance.startListing(new WorkerCommand.ListBlocks(1), events::add);
      maintenance.startDeletion(List.of(BLOCK_ID));
      BlockingQueue<WorkerEvent> laterEvents = new LinkedBlockingQueue<>();
      maintenance.startListing(new WorkerCommand.ListBlocks(2), laterEvents::add);
      assertThat(takeListing(events, 1)).containsExactly(BLOCK_ID);
      assertThat(takeListing(laterEvents, 2)).isEmpty();
    }
  }

  @Test
  void garbageOfAPageIsDeletedDuringItsListing() throws Exception {
    Path blockDirectory = getBlockFile(0).getParent();
    for (int index = 0; index < 5_000; index++) {
      Files.createFile(blockDirectory.resolve(new BlockId(BLOCK_ID.writer(), index).toString()));
    }
    BlockingQueue<Integer> fileCounts = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.getFirst().blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startListing(
          new WorkerCommand.ListBlocks(1),
          event -> {
            fileCounts.add(blockDirectory.toFile().list().length);
            maintenance.startDeletion(((WorkerEvent.BlockList) event).blockIds());
          });

      assertThat(List.of(fileCounts.take(), fileCounts.take(), fileCounts.take()))
          .containsExactly(5_000, 5_000 - 2_048, 5_000 - 2 * 2_048);
      fileCounts.take(); // The end of the listing.
      BlockingQueue<WorkerEvent> laterEvents = new LinkedBlockingQueue<>();
      maintenance.startListing(new WorkerCommand.ListBlocks(2), laterEvents::add);
      assertThat(takeListing(laterEvents, 2)).isEmpty();
    }
  }

  @Test
  void listsOnlyTheRangesWhoseDigestDiffers() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    BlockDigests digests = new BlockDigests(0);
    digests.updateBlock(BLOCK_ID, true);
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.getFirst().blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startListing(new WorkerCommand.ListBlocks(1, digests.copySums()), events::add);
      var page = (WorkerEvent.BlockList) events.poll(1, TimeUnit.MINUTES);
      assertThat(page.isLast()).isTrue();
      assertThat(page.omittedRanges()).containsExactly(1);

      digests.updateBlock(new BlockId(BLOCK_ID.writer(), BLOCK_ID.fileIndex() + 1), true);
      maintenance.startListing(new WorkerCommand.ListBlocks(2, digests.copySums()), events::add);
      assertThat(takeListing(events, 2)).containsExactly(BLOCK_ID);
    }
  }

  @Test
  void deletesOnlyTheBlocksOfTheGivenWriters() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    TaskAttemptId writer = BLOCK_ID.writer();
    BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
    try (BlockMaintenance maintenance =
        new BlockMaintenance(nodes.getFirst().blocks, BlockMaintenance.DEFAULT_SCRUB_INTERVAL)) {
      maintenance.startDeletionByWriter(other -> !other.equals(writer));
      maintenance.startListing(new WorkerCommand.ListBlocks(1), events::add);
      assertThat(takeListing(events, 1)).containsExactly(BLOCK_ID);

      maintenance.startDeletionByWriter(writer::equals);
      maintenance.startListing(new WorkerCommand.ListBlocks(2), events::add);
      assertThat(takeListing(events, 2)).isEmpty();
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
      maintenance.startListing(new WorkerCommand.ListBlocks(1), events::add);
      assertThat(takeListing(events, 1)).isEmpty();
    }
  }

  private static List<BlockId> takeListing(BlockingQueue<WorkerEvent> events, long requestId)
      throws InterruptedException {
    List<BlockId> blockIds = new ArrayList<>();
    WorkerEvent.BlockList page;
    do {
      page = (WorkerEvent.BlockList) events.poll(1, TimeUnit.MINUTES);
      assertThat(page).as("the next page of the listing").isNotNull();
      assertThat(page.requestId()).isEqualTo(requestId);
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
        maintenance.startListing(new WorkerCommand.ListBlocks(1), events::add);
        failDisk(node);
        assertThat(takeListing(events, 1)).isEmpty();
      }
    }
  }

  private static void failDisk(DataNode node) throws IOException {
    DataDisk disk = node.blocks.getDirectory().listUsable().getFirst().getDisk();
    do {
      Files.deleteIfExists(node.directory.resolve("probe"));
    } while (!node.directory.resolve("probe").toFile().mkdir());
    disk.probe();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeStopsWaitingForAHungDiskOnceItIsOutOfUse(int hungIndex) throws Exception {
    BlockDirectory disk = nodes.get(hungIndex).blocks.getDirectory().listUsable().getFirst();
    FutureTask<WrittenBlock> write =
        new FutureTask<>(() -> writeBlock(generateBytes(100), () -> {}));
    // The publication needs this monitor.
    synchronized (disk) {
      Thread.startVirtualThread(write);
      while (!isMonitorContended(disk)) {
        Thread.sleep(10);
      }
      failDisk(nodes.get(hungIndex));
      if (hungIndex == 0) {
        assertThat(write)
            .failsWithin(Duration.ofMinutes(1))
            .withThrowableThat()
            .withRootCauseInstanceOf(DiskFaultException.class);
      } else {
        assertThat(write.get(1, TimeUnit.MINUTES).workerIds())
            .containsExactly("worker-0", "worker-2");
      }
    }
  }

  private static boolean isMonitorContended(Object monitor) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .anyMatch(
            thread ->
                thread.getLockInfo() != null
                    && thread.getLockInfo().getIdentityHashCode()
                        == System.identityHashCode(monitor));
  }

  @Test
  void readStopsWaitingForAHungDiskOnceItIsOutOfUse() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    // Opening a named pipe blocks until it has a writer.
    Files.delete(getBlockFile(0));
    assertThat(new ProcessBuilder("mkfifo", getBlockFile(0).toString()).start().waitFor()).isZero();
    FutureTask<byte[]> read = new FutureTask<>(() -> readRange(0, getAddresses(0, 1), 0, 100));
    Thread reader = Thread.ofPlatform().daemon().start(read);
    while (Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .noneMatch(frame -> frame.getClassName().equals(BlockFileReader.class.getName()))) {
      Thread.sleep(10);
    }
    failDisk(nodes.getFirst());
    try {
      assertThat(read).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      try (var _ = new RandomAccessFile(getBlockFile(0).toFile(), "rw")) {
        reader.join();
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
      maintenance.startListing(new WorkerCommand.ListBlocks(1), events::add);
      return takeListing(events, 1);
    }
  }

  @Test
  void listsAnIntactCopyAfterATransientReadError() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    failRead(nodes.getFirst(), "Input/output error");
    assertThat(listBlocks(nodes.getFirst())).containsExactly(BLOCK_ID);
  }

  @Test
  void repeatsAReadThatFailsOnce() throws IOException {
    writeBlock(generateBytes(100), () -> {});
    AtomicInteger attemptCount = new AtomicInteger();
    long dataBytes =
        nodes
            .getFirst()
            .blocks
            .getDirectory()
            .readBlock(
                BLOCK_ID,
                reader -> {
                  if (attemptCount.getAndIncrement() == 0) {
                    throw new IOException("Input/output error");
                  }
                  return reader.getDataBytes();
                });
    assertThat(dataBytes).isEqualTo(100);
    assertThat(nodes.getFirst().corruptBlocks).isEmpty();
  }

  @Test
  void listsAQuarantinedCopyOnlyOnceAllOfItIsIntact() throws Exception {
    byte[] content = generateBytes(600_000);
    writeBlock(content, () -> {});
    DataNode node = nodes.getFirst();
    long storedBytes = node.blocks.getStoredBytes();
    flipBit(getBlockFile(0), 599_999);
    assertThat(readRange(0, getAddresses(0, 1), 0, content.length)).isEqualTo(content);
    assertThat(listBlocks(node)).isEmpty();

    Files.write(
        node.directory.resolve("blocks-corrupt").resolve(BLOCK_ID.toString()),
        Files.readAllBytes(getBlockFile(1)));
    assertThat(listBlocks(node)).containsExactly(BLOCK_ID);
    assertThat(readRange(0, getAddresses(0), 0, content.length)).isEqualTo(content);
    assertThat(node.blocks.getStoredBytes()).isEqualTo(storedBytes);
  }

  @Test
  void reportsACopyWhoseInodeIsDamaged() throws IOException {
    writeBlock(generateBytes(100), () -> {});
    failRead(nodes.getFirst(), "Bad message");
    assertThat(nodes.getFirst().corruptBlocks).containsExactly(BLOCK_ID);
  }

  @Test
  void omitsADamagedCopyThatCannotBeMovedUntilItIsReplaced() throws Exception {
    writeBlock(generateBytes(100), () -> {});
    DataNode node = nodes.getFirst();
    // Like a damaged inode, a link to itself is listed, but cannot be opened or examined.
    Files.delete(getBlockFile(0));
    Files.createSymbolicLink(getBlockFile(0), getBlockFile(0));
    assertThat(readRange(0, getAddresses(0, 1), 0, 100)).hasSize(100);
    assertThat(node.corruptBlocks).containsExactly(BLOCK_ID);
    assertThat(listBlocks(node)).isEmpty();

    nodes.get(1).blocks.copyBlock(BLOCK_ID, node.address);
    assertThat(listBlocks(node)).containsExactly(BLOCK_ID);
  }

  @Test
  void keepsACopyWhenTheProcessLacksResourcesToReadIt() throws IOException {
    writeBlock(generateBytes(100), () -> {});
    failRead(nodes.getFirst(), "Too many open files");
    assertThat(nodes.getFirst().corruptBlocks).isEmpty();
  }

  private void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) (1 << random.nextInt(8));
    Files.write(file, bytes);
  }
}
