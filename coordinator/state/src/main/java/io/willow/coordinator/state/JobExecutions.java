package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What the drivers of running jobs log for their successors. */
final class JobExecutions {
  private final JobStore jobs;
  private final FormerSchemas formerSchemas;
  private final Set<Long> heldJobIds = new TreeSet<>();

  /** By job, the parts of {@link Command.StageListings}. The lists are immutable. */
  private final Map<Long, List<String>> stagedListings = new TreeMap<>();

  JobExecutions(JobStore jobs, FormerSchemas formerSchemas) {
    this.jobs = jobs;
    this.formerSchemas = formerSchemas;
  }

  boolean isCurrentDriver(long jobId, long epoch) {
    Job job = jobs.findJob(jobId);
    return job != null && job.execution() != null && job.execution().epoch() == epoch;
  }

  /** See {@link Command.SetJobsHeld}. */
  boolean isHeld(long jobId) {
    return heldJobIds.contains(jobId);
  }

  void setJobsHeld(Command.SetJobsHeld command) {
    if (command.isHeld()) {
      command.jobIds().stream().filter(jobs.getRunningIds()::contains).forEach(heldJobIds::add);
    } else {
      command.jobIds().forEach(heldJobIds::remove);
    }
  }

  void fixLayout(Command.FixLayout command) {
    if (!isCurrentDriver(command.jobId(), command.layout().epoch())) {
      return;
    }
    Job job = jobs.getJob(command.jobId());
    Job.Execution execution = requireNonNull(job.execution());
    Map<Integer, StageLayout> layouts = new TreeMap<>();
    if (execution.planFingerprint() == command.planFingerprint()) {
      layouts.putAll(execution.layouts());
    }
    layouts.put(command.stageId(), command.layout());
    setLayouts(job, command.planFingerprint(), layouts);
  }

  void discardLayout(Command.DiscardLayout command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      Job job = jobs.getJob(command.jobId());
      Job.Execution execution = requireNonNull(job.execution());
      Map<Integer, StageLayout> layouts = new TreeMap<>(execution.layouts());
      layouts.remove(command.stageId());
      setLayouts(job, execution.planFingerprint(), layouts);
    }
  }

  private void setLayouts(Job job, long planFingerprint, Map<Integer, StageLayout> layouts) {
    Job.Execution execution = requireNonNull(job.execution());
    jobs.putJob(
        job.withExecution(
            new Job.Execution(
                execution.epoch(),
                execution.sessionId(),
                execution.snapshot(),
                planFingerprint,
                layouts,
                execution.externalUse())));
  }

  void stageListings(Command.StageListings command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      stagedListings.merge(
          command.jobId(),
          List.of(command.part()),
          (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).toList());
    }
  }

  void setExternalUse(Command.SetExternalUse command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      ExternalUse use =
          stagedListings.remove(command.jobId()) instanceof List<String> parts
              ? command.use().withListings(String.join("", parts))
              : command.use();
      Job job = jobs.getJob(command.jobId());
      Job.Execution execution = requireNonNull(job.execution());
      jobs.putJob(
          job.withExecution(
              new Job.Execution(
                  execution.epoch(),
                  execution.sessionId(),
                  execution.snapshot(),
                  execution.planFingerprint(),
                  execution.layouts(),
                  use)));
      formerSchemas.addSchemas(command.use().formerSchemas());
    }
  }

  void onDriverReplaced(long jobId) {
    stagedListings.remove(jobId);
  }

  void onJobEnded(long jobId) {
    stagedListings.remove(jobId);
    heldJobIds.remove(jobId);
  }

  List<Long> listHeldJobIds() {
    return List.copyOf(heldJobIds);
  }

  Map<Long, List<String>> copyStagedListings() {
    return new TreeMap<>(stagedListings);
  }

  void restoreSnapshot(List<Long> heldIds, Map<Long, List<String>> listings) {
    heldJobIds.clear();
    heldJobIds.addAll(heldIds);
    stagedListings.clear();
    stagedListings.putAll(listings);
  }
}
