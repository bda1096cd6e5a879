package io.willow.worker.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.willow.memory.DirectIo;
import io.willow.rpc.control.DiskReport;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One data directory: its layout, and whether it works. A directory that was erased is created
 * again, and one that failed is used again once it passes a probe. Either counts as a fault, after
 * which files on it may be gone. Thread-safe; only the probing methods block.
 */
public final class DataDisk {
  /** A disk that takes longer for one small write counts as failed until it answers. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  private record State(
      boolean isUsable, int faultCount, @Nullable String lastFault, long faultNanos) {}

  private final Path root;
  private final Runnable changeListener;
  private final ReentrantLock probeLock = new ReentrantLock();
  private final AtomicReference<State> state = new AtomicReference<>(new State(true, 0, null, 0));
  private volatile @Nullable Long probeStartNanos;

  /** The file system that held the directory at the first successful probe. */
  private volatile @Nullable Object device;

  DataDisk(Path root, Runnable changeListener) {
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

  public int getFaultCount() {
    return getState().faultCount;
  }

  public long getFreeBytes() {
    return isUsable() ? DirectIo.getUsableBytes(root) : 0;
  }

  @Nullable Object getDevice() {
    return device;
  }

  /** A check that costs no disk write. */
  boolean isLayoutIntact() {
    return listSubdirectories().stream().allMatch(Files::isDirectory);
  }

  /** Restores the layout if necessary, tests a synced write, and updates the state. */
  public void probe() {
    probeLock.lock();
    probeStartNanos = System.nanoTime();
    try {
      if (device == null || !isLayoutIntact()) {
        if (device != null) {
          recordFault("was erased");
        }
        createLayout();
      }
      writeProbeFile();
      if (!state.getAndUpdate(DataDisk::markUsable).isUsable) {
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
    if (device != null && !device.equals(readDevice())) {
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

  private Object readDevice() throws IOException {
    return Files.getAttribute(DirectIo.findExistingAncestor(root), "unix:dev");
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
  }

  DiskReport createReport() {
    Long startNanos = probeStartNanos;
    if (startNanos != null && System.nanoTime() - startNanos > PROBE_TIMEOUT.toNanos()) {
      recordFault("did not complete a write within " + PROBE_TIMEOUT.toSeconds() + " s");
    }
    State current = getState();
    return new DiskReport(
        root.toString(),
        current.isUsable,
        getFreeBytes(),
        current.faultCount,
        current.lastFault,
        current.faultCount == 0 ? 0 : (System.nanoTime() - current.faultNanos) / 1_000_000);
  }
}
