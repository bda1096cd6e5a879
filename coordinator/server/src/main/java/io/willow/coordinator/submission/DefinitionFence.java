package io.willow.coordinator.submission;

import io.willow.coordinator.planning.NameDefinitions;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DefinitionHistory;
import io.willow.coordinator.state.JobSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Keeps jobs from being queued with locks that another submission has outdated while they were
 * ordered. Create it before their definitions are loaded. Below feature level 9 it has no effect.
 */
final class DefinitionFence {
  private final EventLoopClient access;
  private final ClusterState state;
  private final DefinitionLoader loader;
  private final boolean isActive;
  private final Set<NameDefinitions.Reference> loadedReferences = new HashSet<>();
  private final Set<String> usedNames = new HashSet<>();
  private long observedNextJobId;

  DefinitionFence(EventLoopClient access, ClusterState state, DefinitionLoader loader) {
    this.loader = loader;
    record Position(int featureLevel, long nextJobId) {}
    this.access = access;
    this.state = state;
    Position position =
        access.callOnLoop(
            () ->
                new Position(state.getMembers().getFeatureLevel(), state.getJobs().getNextJobId()));
    isActive = position.featureLevel() >= 9;
    observedNextJobId = position.nextJobId();
  }

  long getObservedNextJobId() {
    return observedNextJobId;
  }

  /** A later definition that only repeats what this returns needs no new order. */
  NameDefinitions loadDefinitions(List<String> names) {
    NameDefinitions definitions = loader.loadDefinitions(names);
    loadedReferences.addAll(definitions.listReferences());
    return definitions;
  }

  /** Records the names that {@code jobs} use, and returns them as the active level can log them. */
  List<JobSpec> addJobs(List<JobSpec> jobs) {
    if (!isActive) {
      return jobs.stream().map(JobSpec::withoutOrdering).toList();
    }
    for (JobSpec job : jobs) {
      usedNames.addAll(job.inputs());
      usedNames.addAll(job.listTargets());
    }
    return jobs;
  }

  /**
   * Commits {@code submission} of the added jobs. Returns false if they must be ordered again.
   *
   * @param isSealed the names are too many for a log entry. Any definition then stops the entry,
   *     which is repeated if that is of an unrelated name
   * @param hasTakenEffect tells whether any copy of the submission has been applied
   */
  boolean tryCommit(Command submission, boolean isSealed, BooleanSupplier hasTakenEffect) {
    if (!isActive) {
      access.commit(submission);
      return true;
    }
    DefinitionHistory history = state.getJobs().getDefinitions();
    while (true) {
      access.commit(
          new Command.IfNotRedefined(
              observedNextJobId, isSealed ? null : List.copyOf(usedNames), submission));
      if (hasTakenEffect.getAsBoolean()) {
        return true;
      }
      record Check(Set<String> definedNames, boolean hasAnyName, long nextJobId) {}
      Check check =
          access.callOnLoop(
              () ->
                  new Check(
                      history.selectDefinedSince(observedNextJobId, usedNames),
                      history.hasDefinitionSince(observedNextJobId, _ -> true),
                      state.getJobs().getNextJobId()));
      if (isSealed ? !check.hasAnyName() : check.definedNames().isEmpty()) {
        return true;
      }
      if (!loadedReferences.containsAll(
          loader.loadDefinitions(check.definedNames()).listReferences())) {
        return false;
      }
      observedNextJobId = check.nextJobId();
    }
  }
}
