package io.willow.worker.task;

import static java.util.stream.Collectors.joining;

import io.willow.memory.TaskBody;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells which attempts were running when the worker's previous process crashed. They are listed in
 * a mapped file, which costs a task no system call. Only a crash of the JVM leaves an error report,
 * so a kill or a power loss blames no task. Thread-safe.
 */
public final class CrashRecorder {
  /** The JVM's {@code -XX:ErrorFile}. */
  private static final String REPORT_FILE = "crash.log";

  private static final int MAX_HEADER_LINES = 12;
  private static final int SLOT_LONGS = 5;
  private static final long FREE = 0;
  private static final long SHARED = 1;
  private static final long ISOLATED = 2;

  private final LongBuffer slots;
  private final BitSet usedSlots = new BitSet();
  private final List<WorkerEvent> previousCrashes = new ArrayList<>();

  /** Lists at most {@code maxTaskCount} attempts at once. */
  public CrashRecorder(Path directory, int maxTaskCount) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("running-attempts"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      long bytes = Math.max(file.size(), (long) maxTaskCount * SLOT_LONGS * Long.BYTES);
      slots = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes).asLongBuffer();
    }
    Path report = directory.resolve(REPORT_FILE);
    if (Files.exists(report)) {
      Path keptReport = directory.resolve("last-" + REPORT_FILE);
      Files.move(report, keptReport, StandardCopyOption.REPLACE_EXISTING);
      collectCrashes(readCause(keptReport) + " (see " + keptReport + ")");
    }
    slots.put(0, new long[slots.capacity()]);
  }

  /** Makes the next process treat the end of this one as a crash with the given {@code cause}. */
  public static void writeReport(Path directory, String cause) throws IOException {
    Files.writeString(directory.resolve(REPORT_FILE), "#  " + cause + "\n");
  }

  private static String readCause(Path report) throws IOException {
    try (Stream<String> lines = Files.lines(report, StandardCharsets.ISO_8859_1)) {
      return lines
          .limit(MAX_HEADER_LINES)
          .filter(line -> line.startsWith("#  "))
          .map(line -> line.substring(1).strip())
          .collect(joining("; "));
    }
  }

  private void collectCrashes(String cause) {
    for (int index = 0; index < slots.capacity(); index += SLOT_LONGS) {
      if (slots.get(index) != FREE) {
        TaskAttemptId id =
            new TaskAttemptId(
                slots.get(index + 1),
                (int) slots.get(index + 2),
                (int) slots.get(index + 3),
                slots.get(index + 4));
        previousCrashes.add(new WorkerEvent.TaskCrashed(id, slots.get(index) == ISOLATED, cause));
      }
    }
  }

  public List<WorkerEvent> getPreviousCrashes() {
    return List.copyOf(previousCrashes);
  }

  /** Returns a body that is listed while it runs {@code body}. */
  <T> TaskBody<T> recordBody(TaskAttemptId id, boolean isIsolated, TaskBody<T> body) {
    return task -> {
      int slot = addAttempt(id, isIsolated);
      try {
        return body.run(task);
      } finally {
        removeAttempt(slot);
      }
    };
  }

  private synchronized int addAttempt(TaskAttemptId id, boolean isIsolated) {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    if (slot * SLOT_LONGS < slots.capacity()) {
      slots.put(
          slot * SLOT_LONGS,
          new long[] {
            isIsolated ? ISOLATED : SHARED, id.jobId(), id.stageId(), id.taskIndex(), id.attempt()
          });
    }
    return slot;
  }

  private synchronized void removeAttempt(int slot) {
    usedSlots.clear(slot);
    if (slot * SLOT_LONGS < slots.capacity()) {
      slots.put(slot * SLOT_LONGS, FREE);
    }
  }
}
