package io.willow.coordinator.request;

import static java.util.Objects.requireNonNullElse;

import io.willow.api.ApiException;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FenceTable;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Keeps one copy of a request from taking effect after its client has got an answer to another.
 *
 * <p>The copy's commands are conditional on two registers. One holds the outcome of its call id.
 * The other changes with each answered request for the same subject, and is read before the
 * connection is checked, which fences the copies of a client that sends no call id.
 */
public final class RequestFence {
  private static final long APPLIED = 1;
  private static final long FAILED = 2;

  /** A cancellation's value is its time, followed by this many random bits. */
  private static final int RANDOM_BIT_COUNT = 20;

  private final EventLoopClient access;
  private final ClusterState state;
  private final FenceTable registers;
  private final Caller caller = Caller.getCurrent();
  private final String subjectKey;
  private final String cancellationKey;
  private final String callKey;
  private long subjectVersion;
  private long cancellationVersion;

  /** The value of a cancellation that is older than the retention of ids, or else 0. */
  private long expiredCancellation;

  /** {@code subject} names what the request changes. */
  public RequestFence(EventLoopClient access, ClusterState state, String subject) {
    this.access = access;
    this.state = state;
    registers = state.getJobs().getFences();
    subjectKey = "subject/" + subject;
    cancellationKey = "cancellation/" + subject;
    callKey = "call/" + requireNonNullElse(caller.callId(), UUID.randomUUID()) + "/" + subject;
  }

  public static RequestFence forRun(EventLoopClient access, ClusterState state, String runId) {
    return new RequestFence(access, state, "run/" + runId);
  }

  /** Commits the commands that {@code decision} derives from the latest state, once per call. */
  public void applyOnce(Supplier<List<Command>> decision) {
    access.commit(new Command.Barrier());
    while (readRegister(callKey) != APPLIED) {
      readVersions();
      caller.checkConnected();
      try {
        List<Command> commands = decision.get();
        checkCallHasNotFailed();
        caller.checkConnected();
        access.commit(
            new Command.CompareAndSet(
                Map.of(subjectKey, subjectVersion, callKey, 0L),
                Map.of(subjectKey, createVersion(), callKey, APPLIED),
                commands));
      } catch (ApiException e) {
        if (e.getKind() != ApiException.Kind.UNAVAILABLE && caller.callId() != null) {
          access.commit(
              new Command.CompareAndSet(Map.of(callKey, 0L), Map.of(callKey, FAILED), List.of()));
        }
        if (readRegister(callKey) != APPLIED) {
          throw e;
        }
      }
    }
  }

  /** Fixes what the guards expect. Versions from a lagging replica only make them stricter. */
  public void readVersions() {
    long[] versions =
        access.waitForValue(
            () ->
                Optional.of(
                    new long[] {
                      registers.getValue(subjectKey),
                      registers.getValue(cancellationKey),
                      state.getLastEntryMillis()
                    }));
    subjectVersion = versions[0];
    cancellationVersion = versions[1];
    // Before feature level 8 the values were negative, and had no time.
    long ageMillis = versions[2] - (cancellationVersion >> RANDOM_BIT_COUNT);
    expiredCancellation =
        cancellationVersion > 0 && ageMillis > RunRetention.CHOSEN_ID_RETENTION.toMillis()
            ? cancellationVersion
            : 0;
  }

  /**
   * Returns {@code submission} with the condition that the request has neither failed nor been
   * cancelled. Queries may reuse an id, so only a cancellation during the request stops them.
   */
  public Command guardSubmission(RunSpec run, Command submission) {
    caller.checkConnected();
    return new Command.CompareAndSet(
        run.hasResultSession()
            ? Map.of(cancellationKey, cancellationVersion)
            : Map.of(cancellationKey, expiredCancellation, subjectKey, subjectVersion, callKey, 0L),
        Map.of(),
        List.of(submission));
  }

  /** Throws the reason why a guarded submission of {@code run} has no effect, if there is one. */
  public void checkGuard(RunSpec run) {
    if (readRegister(cancellationKey)
        != (run.hasResultSession() ? cancellationVersion : expiredCancellation)) {
      throw new ApiException(ApiException.Kind.CONFLICT, JobErrors.CANCELLATION_REASON);
    }
    checkCallHasNotFailed();
    if (readRegister(subjectKey) != subjectVersion) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "Another request with the same id has ended meanwhile. Repeat this one");
    }
  }

  /** Returns a command after which no guarded submission has an effect. */
  public Command createCancellation() {
    return new Command.CompareAndSet(
        Map.of(), Map.of(cancellationKey, createTimedVersion()), List.of());
  }

  /** Stops the guarded submissions that have read their versions, unless this call has ended. */
  public void invalidateSubmissions(boolean isFinal) {
    access.commit(
        new Command.CompareAndSet(
            Map.of(callKey, 0L),
            isFinal
                ? Map.of(cancellationKey, createTimedVersion())
                : Map.of(subjectKey, createVersion()),
            List.of()));
  }

  /** Afterwards no copy of the request submits anything. One may have done so just before. */
  public void recordFailure() {
    access.commit(
        new Command.CompareAndSet(
            Map.of(), Map.of(subjectKey, createVersion(), callKey, FAILED), List.of()));
  }

  private void checkCallHasNotFailed() {
    if (readRegister(callKey) == FAILED) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "An earlier copy of the call " + caller.callId() + " has failed");
    }
  }

  private long readRegister(String key) {
    return access.callOnLoop(() -> registers.getValue(key));
  }

  private static long createTimedVersion() {
    return (System.currentTimeMillis() << RANDOM_BIT_COUNT)
        | (createVersion() & ((1 << RANDOM_BIT_COUNT) - 1));
  }

  private static long createVersion() {
    return UUID.randomUUID().getLeastSignificantBits();
  }
}
