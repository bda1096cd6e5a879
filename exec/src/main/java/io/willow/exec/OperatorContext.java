package io.willow.exec;

import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.MemoryMinimums;

/**
 * What every operator of one task shares.
 *
 * @param maxRowBytes the row size for which the task's minimum was computed. An operator that meets
 *     a wider row and cannot continue throws {@link io.willow.memory.MinimumTooSmallException}
 * @param maxValueBytes the same for a single value
 */
public record OperatorContext(TaskContext task, long maxRowBytes, long maxValueBytes) {
  public static final long DEFAULT_MAX_ROW_BYTES = MemoryMinimums.DEFAULT_MAX_ROW_BYTES;

  public OperatorContext(TaskContext task) {
    this(task, DEFAULT_MAX_ROW_BYTES);
  }

  public OperatorContext(TaskContext task, long maxRowBytes) {
    this(task, maxRowBytes, maxRowBytes);
  }

  public Scratch getScratch() {
    return task.scratch();
  }

  public int getPageBytes() {
    return task.pageBytes();
  }
}
