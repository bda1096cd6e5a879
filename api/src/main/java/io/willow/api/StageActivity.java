package io.willow.api;

import org.jspecify.annotations.Nullable;

/**
 * When a stage ran, and its longest-running task.
 *
 * @param elapsedSeconds from when its inputs were complete to its end, or to now
 * @param hotKey the key by which much of its output goes to one partition of the next stage
 */
public record StageActivity(
    double elapsedSeconds, @Nullable RunningTask slowestTask, @Nullable FrequentKey hotKey) {
  /** The values of a key, and a low estimate of its part of the rows. */
  public record FrequentKey(String text, double rowFraction) {}

  /**
   * An unfinished task. {@code usage} is null if its worker has not answered yet.
   *
   * @param seconds the time since it was sent to its worker
   * @param inputBytes the decoded size of its input, beside the stage's {@code meanInputBytes}
   */
  public record RunningTask(
      int index,
      String workerId,
      double seconds,
      long inputBytes,
      long meanInputBytes,
      @Nullable TaskUsage usage) {
    public RunningTask withUsage(@Nullable TaskUsage newUsage) {
      return new RunningTask(index, workerId, seconds, inputBytes, meanInputBytes, newUsage);
    }
  }

  /** What unfinished tasks have used so far. */
  public record TaskUsage(double cpuSeconds, long grantedBytes, long spilledBytes) {
    public static final TaskUsage ZERO = new TaskUsage(0, 0, 0);

    public TaskUsage add(TaskUsage other) {
      return new TaskUsage(
          cpuSeconds + other.cpuSeconds,
          grantedBytes + other.grantedBytes,
          spilledBytes + other.spilledBytes);
    }
  }
}
