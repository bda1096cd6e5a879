package io.willow.worker.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.willow.filesystem.DirectoryIdentity;
import io.willow.memory.DirectIo;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.DiskMark;
import io.willow.rpc.control.DiskReport;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One data directory: its layout, and whether it works. A directory that was erased is created
 * again, and one that failed is used again once it passes a probe. Either counts as a fault, after
 * which files on it may be gone. Thread-safe; only the probing methods block.
 */
public final class DataDisk {
  /** A disk that takes longer for one small write counts as failed until it answers. */
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  /** Outlasts the probe that finds a directory erased and creates it again. */
  private static final long ABANDONMENT_DELAY_MILLIS = 200;

  private record State(
      boolean isUsable, int faultCount, @Nullable String lastFault, long faultNanos) {}

  private final Path root;
  private final Runnable changeListener;
  private final ReentrantLock probeLock = new ReentrantLock();
  private final AtomicReference<State> state = new AtomicReference<>(new State(true, 0, null, 0));

  /** The results of {@link #watchOperation} whose operations have not ended. */
  private final Map<Object, CompletableFuture<Boolean>> outcomes = new ConcurrentHashMap<>();

  private volatile @Nullable Long probeStartNanos;

  /** Whether the catalog's history is known to cover the blocks. */
  private volatile boolean isVerified;

  private volatile boolean isCopy;

  /** Guarded by {@link #probeLock}. */
  private boolean isMarkLoaded;

  /** The file system that held the directory at the first successful probe. */
  private volatile @Nullable Long device;

  private final boolean requiresExistingRoot;
  private final DiskOwnership ownership;
  private final DirectoryIdentity identity;
  private final Supplier<@Nullable CatalogHistory> history;
  private final AtomicLong colocatedWriteCount = new AtomicLong();

  /** {@code history} supplies null until a coordinator has accepted the worker. */
  DataDisk(
      Path root,
      boolean requiresExistingRoot,
      Supplier<@Nullable CatalogHistory> history,
      Runnable changeListener) {
    this.history = history;
    this.requiresExistingRoot = requiresExistingRoot;
    this.ownership = new DiskOwnership(root);
    this.identity = new DirectoryIdentity(root);
    this.root = root;
    this.changeListener = changeListener;
  }

  public Path getBlockDirectory() {
    return root.resolve("blocks");
  }

  public Path getTemporaryDirectory() {
    return root.resolve("blocks-temporary");
  }

  public Path getCorruptDirectory() {
    return root.resolve("blocks-corrupt");
  }

  /** Holds the blocks that a restored catalog did not know. Only an operator deletes them. */
  public Path getUnknownDirectory() {
    return root.resolve("blocks-unknown");
  }

  Path getSpillDirectory() {
    return root.resolve("spill");
  }

  private List<Path> listSubdirectories() {
    return List.of(
        getBlockDirectory(), getTemporaryDirectory(), getCorruptDirectory(), getSpillDirectory());
  }

  private State getState() {
    return requireNonNull(state.get());
  }

  public boolean isUsable() {
    return getState().isUsable;
  }

  /** Returns true once {@code operation} has ended, or false once the disk is out of use. */
  public CompletableFuture<Boolean> watchOperation(CompletableFuture<?> operation) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    Object key = new Object();
    outcomes.put(key, outcome);
    var _ =
        operation.whenComplete(
            (_, _) -> {
              outcomes.remove(key);
              outcome.complete(true);
            });
    if (!isUsable()) {
      scheduleAbandonment();
    }
    return outcome;
  }

  private void scheduleAbandonment() {
    CompletableFuture.delayedExecutor(ABANDONMENT_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!isUsable()) {
                outcomes.values().forEach(outcome -> outcome.complete(false));
              }
            });
  }

  public int getFaultCount() {
    return getState().faultCount;
  }

  public long getFreeBytes() {
    return isUsable() ? DirectIo.getUsableBytes(root) : 0;
  }

  public DiskId getId() {
    return new DiskId(Objects.requireNonNullElse(device, -1L), String.valueOf(root.getParent()));
  }

  DiskMark getMark() {
    return ownership.getMark();
  }

  /** Must precede the publication of a block of the job. */
  public void advanceMark(long jobId) throws IOException {
    if (!isUsable()) {
      throw new IOException("Data directory " + root + " is out of use");
    }
    ownership.advanceMark(
        () ->
            history.get() instanceof CatalogHistory current
                ? current.getLatestEpochId()
                : getMark().epochId(),
        jobId);
  }

  /** Returns whether the directory is from a backup, and no catalog has adopted it since. */
  public boolean isCopy() {
    return isCopy;
  }

  /** Gives the remaining blocks to {@code restored}. */
  public void adoptHistory(CatalogHistory restored) throws IOException {
    if (Files.exists(getUnknownDirectory())) {
      syncDirectory(getUnknownDirectory());
    }
    syncDirectory(getBlockDirectory());
    ownership.loadMark(getBlockDirectory());
    if (!restored.coversDisk(getMark())) {
      ownership.advanceMark(restored::getLatestEpochId, DiskMark.NO_JOB);
    }
    identity.markOriginal();
    isCopy = false;
  }

  /** Takes the disk out of use if it has blocks that {@code current} did not write. */
  boolean checkOwnership(@Nullable CatalogHistory current) {
    if (current == null || isVerified) {
      return true;
    }
    isVerified = current.coversDisk(getMark());
    if (!isVerified) {
      recordFault("has table files from another cluster, or from a later state of the catalog");
    }
    return isVerified;
  }

  /** A disk that is out of use was not part of the registration that another catalog accepted. */
  void onHistoryReplaced() {
    if (!isUsable()) {
      isVerified = false;
    }
  }

  public void recordColocatedWrite() {
    colocatedWriteCount.incrementAndGet();
  }

  /** Receives the ids of blocks. */
  @FunctionalInterface
  public interface BlockVisitor {
    void visit(BlockId blockId) throws IOException;
  }

  /** Visits every block that is in {@code directory} during the whole call, in constant memory. */
  public static void visitBlocks(Path directory, BlockVisitor visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        BlockId blockId;
        try {
          blockId = BlockId.parse(file.getFileName().toString());
        } catch (IllegalArgumentException _) {
          continue; // Not a file of this store.
        }
        visitor.visit(blockId);
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException("Cannot list " + directory, e);
    }
  }

  /** A check that costs no disk write. */
  private boolean isUnchanged() {
    try {
      return isLayoutIntact() && ownership.isFileUnchanged();
    } catch (IOException _) {
      return false;
    }
  }

  private boolean isLayoutIntact() {
    return listSubdirectories().stream().allMatch(Files::isDirectory);
  }

  /**
   * Runs {@link #probe} if the directory has changed. A check that hangs counts as a hung probe.
   */
  public void checkDirectory() {
    probeLock.lock();
    probeStartNanos = System.nanoTime();
    try {
      if (!isUnchanged()) {
        probe();
      }
    } finally {
      probeStartNanos = null;
      probeLock.unlock();
    }
  }

  /** Restores the layout if necessary, tests a synced write, and updates the state. */
  public void probe() {
    probeLock.lock();
    probeStartNanos = System.nanoTime();
    try {
      if (device == null || !isLayoutIntact()) {
        isMarkLoaded = false;
        if (device != null) {
          recordFault("was erased");
        }
        createLayout();
      }
      if (isMarkLoaded && !ownership.isFileUnchanged()) {
        isMarkLoaded = false;
        recordFault(isLayoutIntact() ? "was erased or replaced" : "was erased");
      }
      if (!isMarkLoaded) {
        isCopy = identity.isCopy();
        if (!isCopy) {
          identity.markOriginal();
        }
      }
      // An operator may have removed the blocks for which the disk is refused.
      if (!isMarkLoaded || (!isVerified && !isUsable())) {
        DiskMark previous = getMark();
        ownership.loadMark(getBlockDirectory());
        isMarkLoaded = true;
        if (getMark().epochId() != previous.epochId()
            || getMark().maxJobId() > previous.maxJobId()) {
          isVerified = false;
        }
      }
      writeProbeFile();
      if (checkOwnership(history.get()) && !state.getAndUpdate(DataDisk::markUsable).isUsable) {
        changeListener.run();
      }
    } catch (IOException e) {
      recordFault("failed (" + e + ")");
    } finally {
      probeStartNanos = null;
      probeLock.unlock();
    }
  }

  private static State markUsable(State old) {
    return new State(true, old.faultCount, old.lastFault, old.faultNanos);
  }

  private void createLayout() throws IOException {
    // Otherwise the mount point of a vanished disk would fill the file system below it.
    if (device != null
        ? !device.equals(readDevice())
        : requiresExistingRoot && !Files.exists(root)) {
      throw new IOException("its file system is no longer mounted");
    }
    Files.createDirectories(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (Path directory : listSubdirectories()) {
      Files.createDirectories(directory);
    }
    syncDirectory(root);
    syncDirectory(root.resolve(".."));
    device = readDevice();
  }

  private Long readDevice() throws IOException {
    return (Long) Files.getAttribute(DirectIo.findExistingAncestor(root), "unix:dev");
  }

  private void writeProbeFile() throws IOException {
    try {
      Files.write(root.resolve("probe"), new byte[1], CREATE, WRITE, SYNC);
    } catch (IOException e) {
      // A full disk still serves its files.
      if (!DirectIo.isDiskFull(e)) {
        throw e;
      }
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Takes the disk out of use. While it is out, further faults only replace the description. */
  private void recordFault(String description) {
    State old =
        state.getAndUpdate(
            current ->
                current.isUsable
                    ? new State(false, current.faultCount + 1, description, System.nanoTime())
                    : new State(false, current.faultCount, description, current.faultNanos));
    if (old.isUsable) {
      System.getLogger(DataDisk.class.getName())
          .log(Level.WARNING, "Data directory " + root + " " + description);
      changeListener.run();
    }
    scheduleAbandonment();
  }

  void recordProbeTimeout() {
    recordFault("did not complete a write within " + PROBE_TIMEOUT.toSeconds() + " s");
  }

  DiskReport createReport() {
    Long startNanos = probeStartNanos;
    if (startNanos != null && System.nanoTime() - startNanos > PROBE_TIMEOUT.toNanos()) {
      recordProbeTimeout();
    }
    State current = getState();
    return new DiskReport(
        root.toString(),
        getId(),
        colocatedWriteCount.get(),
        current.isUsable,
        getFreeBytes(),
        current.faultCount,
        current.lastFault,
        current.faultCount == 0 ? 0 : (System.nanoTime() - current.faultNanos) / 1_000_000);
  }
}
