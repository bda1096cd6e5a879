package io.willow.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Detects a host that has far more runnable threads than processors, from procfs. */
final class HostLoad {
  /** Beyond this, a collection pause of 200 ms of CPU time outlasts a heartbeat timeout. */
  private static final int MAX_THREADS_PER_PROCESSOR = 8;

  private final Path loadFile;
  private final long processorCount;

  HostLoad(Path procDirectory) throws IOException {
    loadFile = procDirectory.resolve("loadavg");
    // Runtime.availableProcessors() is the worker's share, but the run queue is the host's.
    processorCount =
        Files.readAllLines(procDirectory.resolve("stat")).stream()
            .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
            .count();
  }

  int getProcessorCount() {
    return (int) processorCount;
  }

  /** Uses the current run queue length, because the load averages lag by a minute. */
  boolean isOverloaded() {
    try {
      String line = Files.readString(loadFile);
      int end = line.indexOf('/');
      return Integer.parseInt(line, line.lastIndexOf(' ', end) + 1, end, 10)
          > MAX_THREADS_PER_PROCESSOR * processorCount;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
