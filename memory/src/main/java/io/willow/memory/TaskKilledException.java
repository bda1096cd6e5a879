package io.willow.memory;

/** Ends a task that requested more than its reservation under {@link MemoryPolicy#KILL}. */
public final class TaskKilledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long reservedBytes;

  public TaskKilledException(String taskName, long reservedBytes) {
    super("Task %s was killed for exceeding reservedBytes=%d".formatted(taskName, reservedBytes));
    this.reservedBytes = reservedBytes;
  }

  /** Returns {@code demand} with twice the reservation that was exceeded. */
  public TaskDemand doubleReservation(TaskDemand demand) {
    return new TaskDemand(demand.cpuNanos(), Math.max(2 * reservedBytes, Page.MIN_BYTES));
  }
}
