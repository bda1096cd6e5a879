package io.willow.worker.disk;

import io.willow.memory.DiskHealth;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.DiskMark;
import io.willow.rpc.control.DiskReport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A worker's disks. Each has its own monitor thread, so a hung disk delays no other. */
public final class DataDisks implements DiskHealth, AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(2);

  /** A disk that shows no sign of trouble is probed once in this many checks. */
  private static final int CHECKS_PER_PROBE = 30;

  private record Monitor(DataDisk disk, Semaphore errorSignal) {}

  private final List<DataDisk> disks = new ArrayList<>();
  private final Map<Path, Monitor> monitorsBySpillDirectory = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile Runnable changeListener = () -> {};
  private volatile @Nullable CatalogHistory history;

  public DataDisks(List<Path> directories) throws IOException {
    this(directories, List.of());
  }

  /**
   * Prepares {@code directories}, and throws if none of them works.
   *
   * @param unmountedDirectories those that are not created, but stay out of use until they appear
   */
  public DataDisks(List<Path> directories, List<Path> unmountedDirectories) throws IOException {
    for (Path directory : directories) {
      DataDisk disk =
          new DataDisk(
              directory.toAbsolutePath(),
              unmountedDirectories.contains(directory),
              () -> history,
              () -> changeListener.run());
      disks.add(disk);
    }
    probeDisks();
    if (listUsableDisks().isEmpty()) {
      throw new IOException(
          "No data directory is usable: "
              + createReports().stream()
                  .map(report -> report.directory() + " " + report.lastFault())
                  .toList());
    }
    for (DataDisk disk : disks) {
      Monitor monitor = new Monitor(disk, new Semaphore(0));
      monitorsBySpillDirectory.put(disk.getSpillDirectory(), monitor);
      threads.add(
          Thread.ofPlatform().name("disk-monitor").daemon().start(() -> monitorDisk(monitor)));
    }
  }

  /** A disk that hangs is left out, and returns when its probe completes. */
  private void probeDisks() throws InterruptedIOException {
    List<Thread> probes =
        disks.stream()
            .map(disk -> Thread.ofPlatform().name("disk-probe").daemon().start(disk::probe))
            .toList();
    long deadlineNanos = System.nanoTime() + DataDisk.PROBE_TIMEOUT.toNanos();
    try {
      for (int index = 0; index < probes.size(); index++) {
        if (!probes.get(index).join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          disks.get(index).recordProbeTimeout();
        }
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("Interrupted while probing the data directories");
    }
  }

  private static void monitorDisk(Monitor monitor) {
    try {
      for (long checkCount = 1; ; checkCount++) {
        if (monitor.errorSignal.tryAcquire(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
            || checkCount % CHECKS_PER_PROBE == 0
            || !monitor.disk.isUsable()) {
          monitor.errorSignal.drainPermits();
          monitor.disk.probe();
          // A full disk reports errors continuously.
          Thread.sleep(CHECK_INTERVAL.dividedBy(4));
        } else {
          monitor.disk.checkDirectory();
        }
      }
    } catch (InterruptedException _) {
      // The worker is closing.
    }
  }

  /** {@code listener} runs whenever a disk drops out or returns. It must not block. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  public List<DiskMark> listMarks() {
    return listUsableDisks().stream().map(DataDisk::getMark).toList();
  }

  /** Returns whether a coordinator has accepted the worker. */
  public boolean hasHistory() {
    return history != null;
  }

  public int getEpochCount() {
    return history instanceof CatalogHistory current ? current.epochs().size() : 0;
  }

  /** Also checks the disks that have returned since the registration. */
  public synchronized void setHistory(CatalogHistory next) {
    if (!(history instanceof CatalogHistory current && next.isPrefixOf(current))) {
      if (history instanceof CatalogHistory previous && !previous.isPrefixOf(next)) {
        disks.forEach(DataDisk::onHistoryReplaced);
      }
      history = next;
      listUsableDisks().forEach(disk -> disk.checkOwnership(next));
      notifyAll();
    }
  }

  /** Waits until a coordinator has sent the epochs that a peer already has. */
  public synchronized void awaitEpochCount(int epochCount) throws IOException {
    long deadlineNanos = System.nanoTime() + EPOCH_TIMEOUT.toNanos();
    while (getEpochCount() < epochCount) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new IOException("No coordinator has sent catalog epoch " + epochCount);
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        throw new InterruptedIOException(
            "Interrupted while waiting for catalog epoch " + epochCount);
      }
    }
  }

  public List<DataDisk> listDisks() {
    return List.copyOf(disks);
  }

  public List<DataDisk> listUsableDisks() {
    return disks.stream().filter(DataDisk::isUsable).toList();
  }

  public List<Path> listSpillDirectories() {
    return listUsableDisks().stream().map(DataDisk::getSpillDirectory).toList();
  }

  public List<DiskReport> createReports() {
    return disks.stream().map(DataDisk::createReport).toList();
  }

  /** Counts each file system once. */
  public long getFreeBytes() {
    Map<Long, Long> freeBytesByDevice = new HashMap<>();
    listUsableDisks()
        .forEach(disk -> freeBytesByDevice.put(disk.getId().device(), disk.getFreeBytes()));
    return freeBytesByDevice.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public boolean isUsable(Path spillDirectory) {
    Monitor monitor = monitorsBySpillDirectory.get(spillDirectory);
    return monitor == null || monitor.disk.isUsable();
  }

  @Override
  public void reportError(Path spillDirectory) {
    Monitor monitor = monitorsBySpillDirectory.get(spillDirectory);
    if (monitor != null) {
      monitor.errorSignal.release();
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
