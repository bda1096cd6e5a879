package io.willow.memory.arbiter;

import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import org.jspecify.annotations.Nullable;

/** A task's account and scheduling state. {@link TaskScheduler} owns all transitions. */
public final class ScheduledTask extends Account {
  /** The value of {@link #getScratchRegion()} while the task has none. */
  public static final int NO_REGION = -1;

  final TaskSpec spec;
  final TaskDriver driver;
  private final long[] nanosByState = new long[TaskState.values().length];

  private volatile TaskState state = TaskState.QUEUED;
  private long stateStartNanos;
  volatile boolean yieldRequested;
  int scratchRegion = NO_REGION;
  int pauseCount;
  long admissionNanos;
  long lastActiveSecond = -1;

  /** The value of the task's running time at which its quantum ends. */
  long quantumEndCpuNanos;

  /** Up to this value of its running time, the task is not preempted because of its rank. */
  long guaranteeEndCpuNanos;

  /** Whether the task has yet to see a revocation or cancellation, and so gets the next core. */
  boolean urgent;

  /** Whether the task lent its core to the victims of its request, and so gets it back. */
  boolean hasLentCore;

  /** Whether the request to yield lapses once every urgent task has a core. */
  boolean yieldsOnlyToUrgentTask;

  /** The oldest queued task when this one was admitted ahead of it. */
  @Nullable ScheduledTask overtakenTask;

  /** The most revocable memory that the task has asked to hold. */
  long peakRequestedBytes;

  /** Whether a request of the task was not granted at once, or its memory was revoked. */
  boolean wasShort;

  /** Whether a request above the minimum kills the task. */
  boolean isKillable;

  volatile boolean hasExceededReservation;

  /** The memory that would be missing if this queued task started, and how long that holds. */
  long overflowBytes;

  long overflowVersion;
  long overflowExpiryNanos;

  /** Whether this queued task fits beside the large ones, by the plan of that time. */
  boolean mayStart;

  long startDecisionNanos = -1;

  /** The size of a request that {@link LargeTaskPolicy} has kept from the arbiter, or 0. */
  long deferredBytes;

  long deferralStartNanos;

  /** The task's running time when {@link #peakRequestedBytes} last rose. */
  long lastGrowthCpuNanos;

  /** Observed over predicted demand of a much smaller task of the same stage, or 0 if unknown. */
  double siblingMemoryBias;

  double siblingCpuBias;

  ScheduledTask(TaskSpec spec, long sequence, long minimumBytes, TaskDriver driver, long nowNanos) {
    super(
        spec.rank(),
        sequence,
        minimumBytes,
        spec.demand().spillSlowdown() / TaskDemand.DEFAULT_SPILL_SLOWDOWN);
    this.spec = spec;
    this.driver = driver;
    this.stateStartNanos = nowNanos;
  }

  public TaskDriver getDriver() {
    return driver;
  }

  public TaskState getState() {
    return state;
  }

  public long getStateStartNanos() {
    return stateStartNanos;
  }

  public boolean isYieldRequested() {
    return yieldRequested;
  }

  /** Returns whether the task is to be killed at its next safe point. */
  public boolean hasExceededReservation() {
    return hasExceededReservation;
  }

  public int getScratchRegion() {
    return scratchRegion;
  }

  /** A paused task must hold nothing that others need: no scratch region, and almost no grant. */
  public boolean canPause(boolean scratchEmpty) {
    return (scratchEmpty || scratchRegion == NO_REGION) && revocableBytes <= minimumBytes;
  }

  public int pauseCount() {
    return pauseCount;
  }

  /** Returns the total time that the task has spent in {@code queriedState}. */
  public long getNanosIn(TaskState queriedState, long nowNanos) {
    return nanosByState[queriedState.ordinal()]
        + (state == queriedState ? nowNanos - stateStartNanos : 0);
  }

  void setState(TaskState newState, long nowNanos) {
    nanosByState[state.ordinal()] += nowNanos - stateStartNanos;
    stateStartNanos = nowNanos;
    state = newState;
  }

  boolean isBoosted() {
    return rank < -TaskSpec.RANK_BOOST / 2;
  }

  boolean isAwaitingGrant() {
    return pendingBytes > 0 || deferredBytes > 0;
  }

  boolean needsScratchRegion() {
    return scratchRegion == NO_REGION && spec.privateScratchBytes() == 0;
  }

  @Override
  public String toString() {
    return "%s: state=%s, minimumBytes=%d, revocableBytes=%d, revocationBytes=%d, holdsScratch=%b"
        .formatted(
            spec.name(),
            state,
            minimumBytes,
            revocableBytes,
            getRevocationBytes(),
            scratchRegion != NO_REGION);
  }
}
