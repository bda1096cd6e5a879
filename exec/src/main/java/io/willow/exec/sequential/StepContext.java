package io.willow.exec.sequential;

import io.willow.exec.ForwardingTaskContext;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;

/** A task with another scratch arena. */
final class StepContext extends ForwardingTaskContext {
  private final Scratch scratch;

  StepContext(TaskContext task, Scratch scratch) {
    super(task);
    this.scratch = scratch;
  }

  @Override
  public Scratch scratch() {
    return scratch;
  }

  @Override
  public long estimateGrantableBytes() {
    return super.estimateGrantableBytes() - scratch.capacityBytes();
  }
}
