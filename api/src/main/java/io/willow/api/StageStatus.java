package io.willow.api;

import java.util.Map;

/**
 * Statistics of one stage. The ratio of the maximum to the mean task time shows skew.
 *
 * @param plan the stage's operator tree as text
 * @param waitReasons the number of queued or paused tasks by reason
 */
public record StageStatus(
    int id,
    String plan,
    int taskCount,
    int runningTaskCount,
    int finishedTaskCount,
    long outputRows,
    long outputBytes,
    double cpuSeconds,
    double meanTaskSeconds,
    double maxTaskSeconds,
    long peakTaskBytes,
    long spilledBytes,
    long pauseCount,
    Map<String, Integer> waitReasons) {}
