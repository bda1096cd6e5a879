package io.willow.coordinator.request;

import static java.util.Objects.requireNonNullElse;

import io.willow.api.ApiException;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.FenceTable;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.RunRetention;
import io.willow.coordinator.state.RunSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps one copy of a request from taking effect after its client has got an answer to another.
 *
 * <p>The copy's commands are conditional on two registers. One holds the outcome of its call id.
 * The other changes with each answered request for the same subject, and is read before the
 * connection is checked, which fences the copies of a client that sends no call id.
 *
 * <p>The registers of a run id exist once for the administrator and once for each user. A user
 * writes only its own, so it cannot stop the submissions of another, and is stopped by both.
 */
public final class RequestFence {
  private static final long APPLIED = 1;
  private static final long FAILED = 2;
  private static final String SUBJECT_PREFIX = "subject/";
  private static final String CANCELLATION_PREFIX = "cancellation/";

  /** A cancellation's value is its time, followed by this many random bits. */
  private static final int RANDOM_BIT_COUNT = 20;

  private final EventLoopClient access;
  private final ClusterState state;
  private final FenceTable registers;
  private final Caller caller = Caller.getCurrent();
  private final String callKey;

  /** The shared registers come first, and those of the caller last. */
  private final List<String> subjects;

  private boolean isLimitedToUser;
  private Map<String, Long> subjectVersions = Map.of();
  private Map<String, Long> cancellationVersions = Map.of();

  /** The values of the cancellations that are older than the retention of ids, and else 0. */
  private Map<String, Long> expiredCancellations = Map.of();

  /** {@code subject} names what the request changes. */
  public RequestFence(EventLoopClient access, ClusterState state, String subject) {
    this(access, state, List.of(subject));
  }

  private RequestFence(EventLoopClient access, ClusterState state, List<String> subjects) {
    this.access = access;
    this.state = state;
    this.subjects = subjects;
    registers = state.getJobs().getFences();
    callKey =
        "call/"
            + requireNonNullElse(caller.callId(), UUID.randomUUID())
            + "/"
            + subjects.getFirst();
  }

  public static RequestFence forRun(EventLoopClient access, ClusterState state, String runId) {
    Identity user = Caller.getUser();
    String subject = "run/" + runId;
    return new RequestFence(
        access,
        state,
        user.isAdministrator()
            ? List.of(subject)
            : List.of(subject, "user/" + user.userName() + "/" + subject));
  }

  /** Returns whether the caller writes registers of its own, which needs feature level 9. */
  public boolean isLimitedToUser() {
    return isLimitedToUser;
  }

  private String getSubjectKey() {
    return SUBJECT_PREFIX + (isLimitedToUser ? subjects.getLast() : subjects.getFirst());
  }

  private String getCancellationKey() {
    return CANCELLATION_PREFIX + (isLimitedToUser ? subjects.getLast() : subjects.getFirst());
  }

  public boolean isApplied() {
    return readRegister(callKey) == APPLIED;
  }

  /** Commits the commands that {@code decision} derives from the latest state, once per call. */
  public void applyOnce(Supplier<List<Command>> decision) {
    applyOnce(decision, access::commit);
  }

  /** As above. The decision is repeated if {@code committer} adds a condition that fails. */
  public void applyOnce(Supplier<List<Command>> decision, Consumer<Command> committer) {
    access.commit(new Command.Barrier());
    while (!isApplied()) {
      readVersions();
      caller.checkConnected();
      try {
        List<Command> commands = decision.get();
        checkCallHasNotFailed();
        caller.checkConnected();
        committer.accept(
            new Command.CompareAndSet(
                addCallCondition(subjectVersions),
                Map.of(getSubjectKey(), createVersion(), callKey, APPLIED),
                commands));
      } catch (ApiException e) {
        if (e.getKind() != ApiException.Kind.UNAVAILABLE && caller.callId() != null) {
          access.commit(
              new Command.CompareAndSet(Map.of(callKey, 0L), Map.of(callKey, FAILED), List.of()));
        }
        if (!isApplied()) {
          throw e;
        }
      }
    }
  }

  /** Fixes what the guards expect. Versions from a lagging replica only make them stricter. */
  public void readVersions() {
    record Versions(
        Map<String, Long> subjects, Map<String, Long> cancellations, long timeMillis, int level) {}
    Versions versions =
        access.waitForValue(
            () ->
                Optional.of(
                    new Versions(
                        getValues(SUBJECT_PREFIX),
                        getValues(CANCELLATION_PREFIX),
                        state.getLastEntryMillis(),
                        state.getMembers().getFeatureLevel())));
    isLimitedToUser = subjects.size() > 1 && versions.level() >= 9;
    subjectVersions = versions.subjects();
    cancellationVersions = versions.cancellations();
    Map<String, Long> expired = new HashMap<>(cancellationVersions);
    // Before feature level 8 the values were negative, and had no time.
    expired.replaceAll(
        (_, version) ->
            version > 0
                    && versions.timeMillis() - (version >> RANDOM_BIT_COUNT)
                        > RunRetention.CHOSEN_ID_RETENTION.toMillis()
                ? version
                : 0);
    expiredCancellations = expired;
  }

  private Map<String, Long> getValues(String prefix) {
    return subjects.stream()
        .map(subject -> prefix + subject)
        .collect(Collectors.toMap(key -> key, registers::getValue));
  }

  /** Returns {@code versions} with the condition that this call has no outcome yet. */
  private Map<String, Long> addCallCondition(Map<String, Long> versions) {
    Map<String, Long> expected = new HashMap<>(versions);
    expected.put(callKey, 0L);
    return expected;
  }

  /**
   * Returns {@code submission} with the condition that the request has neither failed nor been
   * cancelled. Queries may reuse an id, so only a cancellation during the request stops them.
   */
  public Command guardSubmission(RunSpec run, Command submission) {
    caller.checkConnected();
    if (run.hasResultSession()) {
      return new Command.CompareAndSet(cancellationVersions, Map.of(), List.of(submission));
    }
    Map<String, Long> expected = addCallCondition(subjectVersions);
    expected.putAll(expiredCancellations);
    return new Command.CompareAndSet(expected, Map.of(), List.of(submission));
  }

  /** Throws the reason why a guarded submission of {@code run} has no effect, if there is one. */
  public void checkGuard(RunSpec run) {
    if (!access
        .callOnLoop(() -> getValues(CANCELLATION_PREFIX))
        .equals(run.hasResultSession() ? cancellationVersions : expiredCancellations)) {
      throw new ApiException(ApiException.Kind.CONFLICT, JobErrors.CANCELLATION_REASON);
    }
    checkCallHasNotFailed();
    if (!access.callOnLoop(() -> getValues(SUBJECT_PREFIX)).equals(subjectVersions)) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "Another request with the same id has ended meanwhile. Repeat this one");
    }
  }

  /** Returns a command after which no guarded submission has an effect. */
  public Command createCancellation() {
    return new Command.CompareAndSet(
        Map.of(), Map.of(getCancellationKey(), createTimedVersion()), List.of());
  }

  /** Stops the guarded submissions that have read their versions, unless this call has ended. */
  public void invalidateSubmissions(boolean isFinal) {
    access.commit(
        new Command.CompareAndSet(
            Map.of(callKey, 0L),
            isFinal
                ? Map.of(getCancellationKey(), createTimedVersion())
                : Map.of(getSubjectKey(), createVersion()),
            List.of()));
  }

  /** Afterwards no copy of the request submits anything. One may have done so just before. */
  public void recordFailure() {
    access.commit(
        new Command.CompareAndSet(
            Map.of(), Map.of(getSubjectKey(), createVersion(), callKey, FAILED), List.of()));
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
