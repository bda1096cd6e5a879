package io.willow.worker.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.willow.rpc.control.DiskMark;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The {@link DiskMark} of one data directory. The epoch is in a file, and the job id follows from
 * the names of the blocks. Thread-safe; only {@link #getMark} does not block.
 */
final class DiskOwnership {
  private final Path root;
  private final Path epochFile;
  private volatile DiskMark mark;

  DiskOwnership(Path root) {
    this.root = root;
    epochFile = root.resolve("catalog-epoch");
    mark = new DiskMark(root.toString(), DiskMark.NO_EPOCH, DiskMark.NO_JOB);
  }

  DiskMark getMark() {
    return mark;
  }

  /** Returns false if the directory was replaced, or another process has written to it. */
  synchronized boolean isFileUnchanged() throws IOException {
    return readEpochId() == mark.epochId();
  }

  /**
   * Reads the mark from the disk. An erasure under way may have taken only the epoch file so far.
   */
  synchronized void loadMark(Path blockDirectory) throws IOException {
    AtomicLong maxJobId = new AtomicLong(DiskMark.NO_JOB);
    DataDisk.visitBlocks(
        blockDirectory, blockId -> maxJobId.accumulateAndGet(blockId.getJobId(), Math::max));
    long epochId = readEpochId();
    if (epochId == DiskMark.NO_EPOCH
        && maxJobId.get() != DiskMark.NO_JOB
        && maxJobId.get() <= mark.maxJobId()) {
      epochId = mark.epochId();
      writeEpochId(epochId);
    }
    mark = new DiskMark(root.toString(), epochId, maxJobId.get());
  }

  /** Reads {@code latestEpochId} under the lock, so that concurrent calls never lower the epoch. */
  synchronized void advanceMark(Supplier<Long> latestEpochId, long jobId) throws IOException {
    long epochId = latestEpochId.get();
    if (epochId != mark.epochId()) {
      writeEpochId(epochId);
    }
    mark = new DiskMark(root.toString(), epochId, Math.max(jobId, mark.maxJobId()));
  }

  private long readEpochId() throws IOException {
    try {
      return Long.parseLong(Files.readString(epochFile, StandardCharsets.ISO_8859_1).strip());
    } catch (NoSuchFileException | NumberFormatException _) {
      return DiskMark.NO_EPOCH;
    }
  }

  private void writeEpochId(long epochId) throws IOException {
    Path temporaryFile = Path.of(epochFile + ".new");
    Files.writeString(temporaryFile, epochId + "\n", CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Files.move(temporaryFile, epochFile, StandardCopyOption.ATOMIC_MOVE);
    DataDisk.syncDirectory(root);
  }
}
