package io.willow.scheduler;

import java.util.List;

/** How a stage's input is divided into tasks, and its output into partitions. */
public record StageShape(int partitionCount, List<TaskSlice> tasks) {}
