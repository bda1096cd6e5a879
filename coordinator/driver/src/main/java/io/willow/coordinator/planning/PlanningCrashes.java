package io.willow.coordinator.planning;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Keeps one job from ending this coordinator after every restart. The jobs that were being planned
 * at a crash are planned alone afterwards, and one that crashes it again fails. Thread-safe.
 *
 * <p>A thread's name tells which job it plans, and the JVM's error report lists all threads. A kill
 * or a power loss leaves no report, and so blames no job.
 */
public final class PlanningCrashes {
  /** The JVM's {@code -XX:ErrorFile}. */
  private static final String REPORT_FILE = "crash.log";

  private static final String KEPT_REPORT_FILE = "last-" + REPORT_FILE;
  private static final Pattern LABEL = Pattern.compile("\\[job \\d+ of time \\d+, \\w+]");

  private final Set<String> crashedLabels;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Knows of no crash. */
  public PlanningCrashes() {
    crashedLabels = Set.of();
  }

  /** Reads the crashes of the earlier processes whose working directory was {@code directory}. */
  public PlanningCrashes(Path directory) throws IOException {
    Path report = directory.resolve(REPORT_FILE);
    Path labels = directory.resolve("crashed-jobs");
    if (Files.exists(report)) {
      Files.write(labels, readLabels(report), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      Files.move(report, directory.resolve(KEPT_REPORT_FILE), StandardCopyOption.REPLACE_EXISTING);
    }
    crashedLabels = Set.copyOf(readLabels(labels));
  }

  private static List<String> readLabels(Path file) throws IOException {
    String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    return LABEL.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Call on a platform thread. */
  <T> T callPlanner(Job job, Supplier<T> planner) {
    if (crashedLabels.contains(formatLabel(job, /* isAlone= */ true))) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "Planning this job crashed a coordinator twice (see "
              + KEPT_REPORT_FILE
              + " in its node directory). Simplify the statement, or give the coordinators a larger heap");
    }
    Thread thread = Thread.currentThread();
    String name = thread.getName();
    Lock jobLock = chooseLock(job);
    jobLock.lock();
    try {
      thread.setName(name + " " + formatLabel(job, isSuspect(job)));
      return planner.get();
    } finally {
      thread.setName(name);
      jobLock.unlock();
    }
  }

  /** Within {@link #callPlanner}, stops counting {@code job} as planned during {@code wait}. */
  <T> T callWithoutPlanning(Job job, Supplier<T> wait) {
    Thread thread = Thread.currentThread();
    String name = thread.getName();
    thread.setName(LABEL.matcher(name).replaceAll(""));
    chooseLock(job).unlock();
    try {
      return wait.get();
    } finally {
      chooseLock(job).lock();
      thread.setName(name);
    }
  }

  private Lock chooseLock(Job job) {
    return isSuspect(job) ? lock.writeLock() : lock.readLock();
  }

  private boolean isSuspect(Job job) {
    return crashedLabels.contains(formatLabel(job, /* isAlone= */ false));
  }

  /** A restored catalog reuses job ids, but not with the same admission time. */
  private static String formatLabel(Job job, boolean isAlone) {
    return "[job "
        + job.id()
        + " of time "
        + job.startedAtMillis()
        + (isAlone ? ", alone]" : ", concurrent]");
  }
}
