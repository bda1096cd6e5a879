package io.willow.scheduler.simulation;

import io.willow.memory.TaskDemand;
import io.willow.scheduler.TaskSlice;

/** What a task really has to do if it gets all the memory that it needs. */
record TaskWork(SimulatedStage stage, TaskSlice slice, TaskDemand demand, Transfers transfers) {
  /** The bytes that the task moves through each device. */
  record Transfers(long inputBytes, long spilledInputBytes, long tableBytes, long networkBytes) {}

  boolean isScan() {
    return slice instanceof TaskSlice.Splits;
  }
}
