package io.willow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the finished tasks of a stage read, held and wrote.
 *
 * @param inputBytes the decoded size of their input, of which {@code scanBytes} came from tables
 * @param encodedOutputBytes the size of their shuffle output in memory or on disk
 * @param minimumTaskBytes a task's minimum reservation on a worker with less than 1 GB of pool
 * @param meanMemoryBytes the mean need of a task in each quarter of its CPU time
 * @param shortTaskCount how many of them were refused memory or had to give some back
 * @param maxPartitionBytes the decoded size of the largest partition of their shuffle output. Its
 *     excess over {@code medianPartitionBytes} is the size of the hottest key
 * @param exchangeKinds for each input stage, {@code BROADCAST} or how a hot partition of it can be
 *     divided among tasks; null in reports of earlier releases
 */
public record StageUsage(
    long inputBytes,
    long scanBytes,
    long maxTaskInputBytes,
    long encodedOutputBytes,
    long minimumTaskBytes,
    List<Long> meanMemoryBytes,
    int shortTaskCount,
    long medianPartitionBytes,
    long maxPartitionBytes,
    @Nullable List<String> exchangeKinds) {
  public static final String BROADCAST = "BROADCAST";
}
