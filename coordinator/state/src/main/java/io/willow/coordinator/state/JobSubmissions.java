package io.willow.coordinator.state;

import io.willow.api.JobState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Applies the commands that start an attempt of a run. */
record JobSubmissions(
    JobTable table,
    JobStore jobs,
    RunStore runs,
    ReadyQueue readyQueue,
    Catalog catalog,
    ApplySteps steps,
    StateListener listener) {

  void submitRun(Command.Submission command, long timeMillis) {
    List<JobSpec> jobSpecs = command.jobs();
    if (!runs.isIdUsed(command.run().id())
        && (table.canQueueJobs(jobSpecs.size())
            || jobSpecs.stream().anyMatch(JobSpec::isExemptFromJobLimit))) {
      startAttempt(command, 1, timeMillis);
    }
  }

  /** Returns whether a job from {@code firstJobId} on may write a name that {@code specs} use. */
  boolean hasWriterSince(long firstJobId, List<JobSpec> specs) {
    Collection<Job> later = jobs.listJobs(firstJobId);
    Set<String> targets =
        later.stream()
            .flatMap(job -> job.spec().listTargets().stream())
            .collect(Collectors.toSet());
    return later.size() < jobs.getNextId() - firstJobId
        || specs.stream()
            .flatMap(spec -> Stream.concat(spec.inputs().stream(), spec.listTargets().stream()))
            .anyMatch(targets::contains);
  }

  void retryRun(Command.RetryRun command, long timeMillis) {
    if (isNextAttempt(command.run(), command.attempt())
        && table.canQueueJobs(command.jobs().size())) {
      startAttempt(command, command.attempt(), timeMillis);
    }
  }

  /** The attempt number fences a selection that was made before another retry committed jobs. */
  private boolean isNextAttempt(RunSpec spec, int attempt) {
    return runs.findRun(spec.id()) instanceof Run run
        && run.isFinished()
        && attempt == run.attempt() + 1;
  }

  void sealRun(Command.SealRun command, long timeMillis) {
    RunSpec spec = command.run();
    BlobTable blobs = table.getBlobs();
    if ((command.attempt() == 1
            ? !runs.isIdUsed(spec.id())
            : isNextAttempt(spec, command.attempt()))
        && table.getSealedJobCount() + command.jobCount() <= JobTable.MAX_UNFINISHED_SEALED_JOBS
        && blobs.containsAll(command.pageIds())
        && blobs.containsAll(command.textIds())) {
      startAttempt(
          spec,
          command.attempt(),
          /* isSealed= */ true,
          command.pageIds().stream().map(blobs::readJobPage).iterator(),
          List.of(),
          timeMillis);
    }
  }

  private void startAttempt(Command.Submission command, int attempt, long timeMillis) {
    startAttempt(
        command.run(),
        attempt,
        /* isSealed= */ false,
        command.jobs().stream().gather(Gatherers.windowFixed(JobPage.MAX_JOB_COUNT)).iterator(),
        command.textHashes().isEmpty()
            ? FinishedJob.hashTexts(command.jobs())
            : command.textHashes(),
        timeMillis);
  }

  /** The run grows by one page in each step, so it never lists a job that does not exist. */
  private void startAttempt(
      RunSpec spec,
      int attempt,
      boolean isSealed,
      Iterator<List<JobSpec>> pages,
      List<Long> textHashes,
      long timeMillis) {
    Run previous = runs.findRun(spec.id());
    List<FinishedJob> committed = new ArrayList<>();
    List<Long> replacedIds = new ArrayList<>();
    if (previous != null) {
      steps.deferForEach(
          FinishedJob.streamJobs(previous, jobs.listRunJobs(previous)).iterator(),
          job -> {
            if (job.isCommitted()) {
              committed.add(job);
            } else {
              replacedIds.add(job.id());
            }
          });
    }
    steps.deferStep(
        () -> {
          List<Long> committedIds = committed.stream().map(FinishedJob::id).toList();
          runs.getRetention().removeFinishedRun(spec.id());
          runs.putRun(
              new Run(
                  spec,
                  jobs.getNextId(),
                  0,
                  0,
                  timeMillis,
                  timeMillis,
                  attempt,
                  committedIds,
                  Stream.concat(committed.stream().map(FinishedJob::textHash), textHashes.stream())
                      .toList(),
                  previous == null ? List.of() : previous.listKeptAttempts(committedIds),
                  isSealed));
          // In the same step, because a run without jobs has finished.
          addJobs(spec, pages.hasNext() ? pages.next() : List.of(), timeMillis);
          steps.deferForEach(replacedIds.iterator(), jobs::removeJob);
          steps.deferForEach(pages, page -> addJobs(spec, page, timeMillis));
          steps.deferStep(() -> releaseJobs(runs.getRun(spec.id()), timeMillis));
        });
  }

  private void addJobs(RunSpec spec, List<JobSpec> page, long timeMillis) {
    runs.putRun(runs.getRun(spec.id()).withJobsAdded(page.size()));
    Map<String, List<String>> viewInputs = new HashMap<>();
    for (JobSpec job : page) {
      JobSpec expanded =
          job.expandViews(name -> viewInputs.computeIfAbsent(name, catalog::getViewInputs))
              .withSubmission(timeMillis, spec.owner());
      Job queued = new Job(jobs.allocateId(), spec.id(), expanded, null, null, 0, 0);
      table.addJob(queued);
      table.getDefinitions().addJob(queued);
    }
  }

  /** Ends the jobs of a new attempt that cannot run, and announces the ready ones. */
  private void releaseJobs(Run run, long timeMillis) {
    RunSpec spec = run.spec();
    listener.onRunSubmitted(run);
    if (run.isFinished()) {
      table.finishRun(run);
    }
    if (spec.scheduling().isPastDeadline(timeMillis)) {
      JobOutcome outcome =
          JobOutcome.ofError(JobState.CANCELLED, spec.scheduling().formatDeadlineError());
      steps.deferForEach(
          run.getAttemptJobIds().boxed().toList().reversed().iterator(),
          jobId -> {
            // Jobs without an origin are from an earlier release's log, which may commit them.
            if (jobs.getJob(jobId).spec().origin() != null) {
              table.endJob(jobId, outcome, timeMillis);
            }
          });
    }
    steps.deferForEach(
        run.getAttemptJobIds().iterator(),
        jobId -> {
          if (jobs.getJob(jobId).spec().statement() instanceof JobSpec.Invalid invalid) {
            table.endJob(jobId, JobOutcome.ofError(JobState.FAILED, invalid.error()), timeMillis);
          } else if (spec.hasResultSession()) {
            table.assignDriver(
                new Command.AssignDriver(jobId, 1, spec.resultSessionId()), timeMillis);
          }
        });
    steps.deferForEach(run.getAttemptJobIds().iterator(), readyQueue::notifyIfReady);
  }
}
