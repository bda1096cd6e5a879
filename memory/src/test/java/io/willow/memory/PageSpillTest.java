package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PageSpillTest extends ManagerTestBase {
  private static final int POOL_PAGE_COUNT = (int) (POOL_BYTES / PAGE_BYTES);

  /** Compresses the pages of this test, which repeat one byte. */
  private static class RepeatedByteCodec implements SpillCodec {
    @Override
    public int getMaxCompressedBytes(int inputBytes) {
      return inputBytes + 1;
    }

    @Override
    public int compress(MemorySegment input, MemorySegment output) {
      output.copyFrom(input.asSlice(0, 1));
      return 1;
    }

    @Override
    public void decompress(MemorySegment input, MemorySegment output) {
      output.fill(NativeMemory.getByte(input.address()));
    }
  }

  /** Blocks the I/O threads inside their operations, as a hung disk does. */
  private static final class HangingDisk extends RepeatedByteCodec
      implements DiskHealth, AutoCloseable {
    private final CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    private volatile boolean blocksReads;
    private volatile boolean blocksWrites;
    private volatile boolean hasBlocked;

    private void blockIf(boolean condition) {
      if (condition) {
        hasBlocked = true;
        recovery.join();
      }
    }

    @Override
    public int compress(MemorySegment input, MemorySegment output) {
      blockIf(blocksWrites);
      return super.compress(input, output);
    }

    @Override
    public void decompress(MemorySegment input, MemorySegment output) {
      blockIf(blocksReads);
      super.decompress(input, output);
    }

    @Override
    public boolean isUsable(Path spillDirectory) {
      return !hasBlocked || recovery.isDone();
    }

    @Override
    public void reportError(Path spillDirectory) {}

    @Override
    public void close() {
      recovery.complete(true);
    }
  }

  private record FilledPage(Page page, byte value) {
    static FilledPage fillAndUnpin(Reservation memory, Page page, int value) {
      NativeMemory.fill(page.address(), page.usedBytes(), (byte) value);
      memory.unpin(page);
      return new FilledPage(page, (byte) value);
    }

    void verify(Reservation memory) {
      memory.pinReadOnly(page);
      if (page.usedBytes() > 0) {
        assertThat(NativeMemory.getByte(page.address())).isEqualTo(value);
        assertThat(NativeMemory.equals(page.address(), page.address() + 1, page.usedBytes() - 1L))
            .isTrue();
      }
      memory.unpin(page);
    }
  }

  private final List<FilledPage> pages = new ArrayList<>();
  private Reservation reservation;

  private void start(MemoryConfig.Builder config) {
    startManager(config);
    reservation = manager.newReservation("test", 2 * PAGE_BYTES);
  }

  private void addPages(int pageCount) {
    for (int index = 0; index < pageCount; index++) {
      pages.add(FilledPage.fillAndUnpin(reservation, reservation.allocate(PAGE_BYTES), index));
    }
  }

  @Test
  void gatherPageReadsOnlyTheBlocksOfItsRanges() {
    start(newConfig());
    addPages(2 * POOL_PAGE_COUNT);
    GatherPage gathered = manager.newGatherPage();
    // Each range crosses a block boundary, so eight of them fill the page.
    int[] offsets =
        IntStream.range(0, 9)
            .map(index -> gathered.tryAddRange(pages.get(index).page(), 4090, 10))
            .toArray();
    assertThat(offsets[8]).isEqualTo(GatherPage.NOT_ADDED);
    reservation.pinReadOnly(gathered);
    for (int index = 0; index < 8; index++) {
      assertThat(NativeMemory.getByte(gathered.address() + offsets[index] + 9))
          .isEqualTo(pages.get(index).value());
    }
    reservation.free(gathered);
    assertThat(manager.getStatistics().spill().readBytes()).isEqualTo(PAGE_BYTES);
    assertThat(manager.getStatistics().pages().liveCount()).isEqualTo(pages.size());
  }

  @Test
  void unreadablePageDoesNotFailOtherPagesOfItsBatch() throws IOException {
    start(newConfig());
    addPages(2 * POOL_PAGE_COUNT);
    // Ends write-back, which would extend the file again.
    pages.subList(POOL_PAGE_COUNT, pages.size()).forEach(filled -> filled.page().free());
    FilledPage intact;
    try (RandomAccessFile file =
        new RandomAccessFile(directory.resolve("pages.spill").toFile(), "rw")) {
      intact = pages.get(file.read());
      file.setLength(PAGE_BYTES);
    }
    Page truncated = pages.get(POOL_PAGE_COUNT / 3).page();
    Page.prefetchAll(List.of(truncated, intact.page()));
    waitUntil(intact.page()::isResident);
    intact.verify(reservation);
    assertThatThrownBy(() -> reservation.pinReadOnly(truncated))
        .isInstanceOf(PageLostException.class);
  }

  @Test
  void gatherPageFailsAfterItsSourceIsFreed() {
    start(newConfig());
    addPages(2 * POOL_PAGE_COUNT);
    GatherPage gathered = manager.newGatherPage();
    assertThat(gathered.tryAddRange(pages.getLast().page(), 0, 10))
        .as("a resident source")
        .isEqualTo(GatherPage.NOT_ADDED);
    assertThat(gathered.tryAddRange(pages.getFirst().page(), 0, 10)).isZero();
    pages.getFirst().page().free();
    assertThatThrownBy(() -> reservation.pinReadOnly(gathered)).hasMessageContaining("was freed");
  }

  @Test
  void concurrentRandomOperationsPreserveContent() {
    startManager(newConfig().spillCodec(new RepeatedByteCodec()));
    IntStream.range(0, 5)
        .mapToObj(
            seed ->
                manager.submit(
                    TaskSpec.of("random", 4 << 20), task -> runRandomOperations(task, seed)))
        .toList()
        .forEach(handle -> handle.result().join());
    assertThat(manager.getStatistics().spill().readBytes()).isPositive();
    assertThat(manager.getStatistics().pages().liveCount()).isZero();
    assertThat(manager.getStatistics().pages().peakResidentBytes()).isLessThanOrEqualTo(POOL_BYTES);
    waitUntil(() -> manager.getStatistics().spill().usedBytes() == 0);
  }

  private static boolean runRandomOperations(TaskContext task, int seed) {
    Random random = new Random(seed);
    Reservation memory = task.newReservation("random", task.unassignedMinimumBytes());
    FilledPage[] slots = new FilledPage[60];
    for (int step = 0; step < 1500; step++) {
      int index = step < slots.length ? step : random.nextInt(slots.length);
      switch (slots[index] == null ? 0 : random.nextInt(5)) {
        case 0 -> {
          if (slots[index] != null) {
            slots[index].page().free();
          }
          int bytes = random.nextInt(Page.MIN_BYTES << random.nextInt(11));
          Page page = memory.allocate(bytes);
          assertThat((long) page.sizeBytes())
              .isEqualTo(Page.roundUpSize(bytes))
              .isGreaterThanOrEqualTo(bytes);
          page.setUsedBytes(random.nextInt(10) == 0 ? 0 : random.nextInt(page.sizeBytes() + 1));
          slots[index] = FilledPage.fillAndUnpin(memory, page, step);
        }
        case 1 -> {
          memory.pin(slots[index].page());
          slots[index] = FilledPage.fillAndUnpin(memory, slots[index].page(), step);
        }
        case 2 -> slots[index].page().prefetch();
        default -> slots[index].verify(memory);
      }
    }
    List.of(slots).forEach(slot -> slot.page().free());
    return true;
  }

  @Test
  void unpinnedPagesThatFitAreNeverWritten() {
    start(newConfig());
    addPages(POOL_PAGE_COUNT / 2);
    pages.forEach(page -> page.verify(reservation));
    assertThat(manager.getStatistics().spill().writtenBytes()).isZero();
  }

  @Test
  void rereadPagesAreWrittenOnlyOnce() {
    start(newConfig());
    addPages(POOL_PAGE_COUNT);
    for (int pass = 0; pass < 3; pass++) {
      pages.forEach(page -> page.verify(reservation));
    }
    assertThat(manager.getStatistics().spill().spilledBytes()).isBetween(1L, POOL_BYTES);
  }

  @Test
  void cachedPagesAreDroppedBeforeAnythingIsWritten() {
    start(newConfig());
    addPages(POOL_PAGE_COUNT / 2);
    List<Page> cachedPages = new ArrayList<>();
    for (int index = 0; index < POOL_PAGE_COUNT; index++) {
      cachedPages.add(reservation.allocate(PAGE_BYTES));
      reservation.unpinDiscardable(cachedPages.getLast());
    }
    assertThat(reservation.pinIfResident(cachedPages.getFirst())).isFalse();
    assertThat(reservation.pinIfResident(cachedPages.getLast())).isTrue();
    assertThat(manager.getStatistics().spill().writtenBytes()).isZero();
  }

  @Test
  void slowDiskEnablesCompression() {
    start(newConfig().spillCodec(new RepeatedByteCodec()).spillBytesPerSecond(10 << 20));
    addPages(2 * POOL_PAGE_COUNT);
    MemoryStatistics.Spill spill = manager.getStatistics().spill();
    assertThat(spill.writtenBytes()).isLessThan(spill.spilledBytes());
    pages.forEach(page -> page.verify(reservation));
  }

  private HangingDisk startWithHangingDisk() {
    HangingDisk disk = new HangingDisk();
    start(newConfig().spillCodec(disk).diskHealth(disk).spillBytesPerSecond(10 << 20));
    return disk;
  }

  @Test
  void allocationStopsWaitingForAHungDiskAndLosesNothing() {
    try (HangingDisk disk = startWithHangingDisk()) {
      disk.blocksWrites = true;
      assertThat(CompletableFuture.runAsync(() -> addPages(Integer.MAX_VALUE)))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withCauseInstanceOf(SpillDiskFullException.class);
    }
    waitUntil(this::arePagesReadable);
  }

  private boolean arePagesReadable() {
    try {
      pages.forEach(page -> page.verify(reservation));
      return true;
    } catch (SpillDiskFullException | PageLostException _) {
      return false;
    }
  }

  @Test
  void pinStopsWaitingForAHungDiskWhoseLateReadOverwritesNoOtherPage() {
    try (HangingDisk disk = startWithHangingDisk()) {
      disk.blocksReads = true;
      assertThat(
              CompletableFuture.runAsync(
                  () -> {
                    // Only a compressed page reaches the codec.
                    while (arePagesReadable()) {
                      addPages(POOL_PAGE_COUNT);
                    }
                  }))
          .succeedsWithin(Duration.ofMinutes(1));
      addPages(POOL_PAGE_COUNT / 2);
    }
    waitUntil(this::arePagesReadable);
  }

  @Test
  void flippedBitIsDetected() throws IOException {
    start(newConfig());
    addPages(POOL_PAGE_COUNT);
    try (RandomAccessFile file =
        new RandomAccessFile(directory.resolve("pages.spill").toFile(), "rwd")) {
      int firstByte = file.read();
      file.seek(0);
      file.write(firstByte ^ 1);
    }
    assertThatThrownBy(() -> pages.forEach(page -> page.verify(reservation)))
        .isInstanceOf(PageLostException.class)
        .hasMessageContaining("checksum mismatch");
    assertThat(reservation.pinnedBytes()).isZero();
  }

  @Test
  void fullDiskFailsTheAllocationAndLosesNothing() {
    start(newConfig().spillBudgetBytes(4 << 20));
    assertThatThrownBy(() -> addPages(2 * POOL_PAGE_COUNT))
        .isInstanceOf(SpillDiskFullException.class)
        .hasMessageContaining("budgetBytes=4194304");
    assertThat(directory.resolve("pages.spill").toFile().length()).isLessThanOrEqualTo(4 << 20);
    pages.removeLast().page().free();
    for (FilledPage page : pages) {
      page.verify(reservation);
      page.page().free();
    }
    addPages(POOL_PAGE_COUNT * 7 / 8);
  }

  @Test
  void writesContinueOnAnotherDiskWhenOneIsFull() {
    List<Path> directories = List.of(directory.resolve("first"), directory.resolve("second"));
    start(newConfig().spillDirectories(directories).spillBudgetBytes(4 << 20));
    assertThatThrownBy(() -> addPages(2 * POOL_PAGE_COUNT))
        .isInstanceOf(SpillDiskFullException.class);
    assertThat(manager.getStatistics().spill().usedBytes()).isEqualTo(8 << 20);
  }

  @Test
  void pageCountLimitActsAsAFullDisk() {
    start(newConfig().maxPageCount(2 * POOL_PAGE_COUNT));
    addPages(2 * POOL_PAGE_COUNT);
    assertThatThrownBy(() -> addPages(1)).isInstanceOf(SpillDiskFullException.class);
    assertThat(manager.getStatistics().spill().budgetBytes()).isLessThanOrEqualTo(2 * POOL_BYTES);
    pages.removeFirst().page().free();
    addPages(1);
    pages.forEach(page -> page.verify(reservation));
  }

  @Test
  @ExpectedToFail(
      value = "A spilled page keeps its handle on the heap",
      withExceptions = SpillDiskFullException.class)
  void spilledPagesAreLimitedByTheDiskAndNotByTheHeap() {
    start(newConfig().maxPageCount(2 * POOL_PAGE_COUNT));
    addPages(3 * POOL_PAGE_COUNT);
    pages.forEach(page -> page.verify(reservation));
  }

  @Test
  void pageFreedWhileAReaderHasItPinnedStaysValid() {
    start(newConfig().stress(true));
    Page page = FilledPage.fillAndUnpin(reservation, reservation.allocate(PAGE_BYTES), 7).page();
    reservation.pinReadOnly(page);
    page.free();
    assertThat(NativeMemory.getByte(page.address())).isEqualTo((byte) 7);
    reservation.unpin(page);
    assertThatThrownBy(() -> reservation.pin(page)).hasMessageContaining("freed");
    assertThat(manager.getStatistics().pages().unpinnedBytes()).isZero();
  }

  @Test
  void twoManagersCannotShareASpillDirectory() {
    start(newConfig());
    assertThatThrownBy(() -> MemoryManager.create(newConfig().build()))
        .hasMessageContaining("in use by another memory manager");
  }
}
