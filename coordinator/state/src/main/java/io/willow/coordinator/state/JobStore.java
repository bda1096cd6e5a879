package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The records of the retained jobs by id, with an index of the unfinished and running ones. */
final class JobStore {
  /** The history outside the log has the whole text of a finished job that had a driver. */
  private static final int MAX_FINISHED_SQL_LENGTH = 512;

  /** About 130 usual names. Only reports use the inputs of a finished job. */
  private static final int MAX_FINISHED_INPUT_BYTES = 8 << 10;

  private static final int STRING_OVERHEAD_BYTES = 40;

  /** {@code nameHash} lets a search by name skip a job without decompressing it. */
  private record StoredJob(int nameHash, Supplier<Job> loader) implements Supplier<Job> {
    @Override
    public Job get() {
      return loader.get();
    }
  }

  /** An ended job that was compressed while a snapshot was decoded. */
  private record DecodedJob(long id, int nameHash, Supplier<Job> loader) implements Supplier<Job> {
    @Override
    public Job get() {
      return loader.get();
    }
  }

  private final NavigableMap<Long, StoredJob> jobs = new TreeMap<>();
  private final NavigableSet<Long> unfinishedIds = new TreeSet<>();
  private final NavigableSet<Long> runningIds = new TreeSet<>();
  private final Map<String, Integer> runningCountsByRunId = new HashMap<>();
  private final Map<RunRetention.Category, RecordCompressor<Job>> compressors =
      new EnumMap<>(RunRetention.Category.class);
  private long nextId = 1;
  private long unfinishedCharacterCount;

  @Nullable Job findJob(long jobId) {
    Supplier<Job> job = jobs.get(jobId);
    return job == null ? null : job.get();
  }

  Job getJob(long jobId) {
    return requireNonNull(findJob(jobId));
  }

  /** Returns the retained jobs from {@code firstJobId} on, oldest first. */
  List<Job> listJobs(long firstJobId) {
    return new LazyList<>(jobs.tailMap(firstJobId, true).values());
  }

  /** Returns an immutable copy, which any thread may read. */
  List<Job> listRunJobs(Run run) {
    List<Supplier<Job>> records = new ArrayList<>(run.getTotalJobCount());
    run.earlierJobIds().forEach(jobId -> records.add(requireNonNull(jobs.get(jobId))));
    records.addAll(jobs.subMap(run.firstJobId(), run.firstJobId() + run.jobCount()).values());
    return new LazyList<>(records);
  }

  long getUnfinishedCharacterCount() {
    return unfinishedCharacterCount;
  }

  private static long countUnfinishedCharacters(Job job) {
    return job.outcome() == null ? job.spec().getStoredText().length() : 0;
  }

  NavigableSet<Long> getUnfinishedIds() {
    return unfinishedIds;
  }

  NavigableSet<Long> getRunningIds() {
    return runningIds;
  }

  long getNextId() {
    return nextId;
  }

  long allocateId() {
    return nextId++;
  }

  boolean hasEnded(long jobId) {
    return jobId < nextId && !unfinishedIds.contains(jobId);
  }

  void putJob(Job job) {
    Supplier<Job> previous =
        jobs.put(job.id(), new StoredJob(hashName(job.spec().name()), () -> job));
    unfinishedCharacterCount +=
        countUnfinishedCharacters(job)
            - (previous == null ? 0 : countUnfinishedCharacters(previous.get()));
    setMembership(unfinishedIds, job.id(), job.outcome() == null);
    boolean isRunning = job.getState() == JobState.RUNNING;
    if (setMembership(runningIds, job.id(), isRunning)) {
      runningCountsByRunId.merge(
          job.runId(),
          isRunning ? 1 : -1,
          (count, delta) -> count + delta == 0 ? null : count + delta);
    }
  }

  int countRunningJobs(String runId) {
    return runningCountsByRunId.getOrDefault(runId, 0);
  }

  /**
   * Returns an immutable list, newest first, of the jobs that have {@code name} in any case, and
   * rarely of others.
   */
  List<Job> listNameCandidates(String name) {
    int hash = hashName(name);
    return new LazyList<>(
        jobs.descendingMap().values().stream().filter(job -> job.nameHash() == hash).toList());
  }

  /** Folds the case as {@link String#equalsIgnoreCase} does. */
  private static int hashName(String name) {
    return name.codePoints()
        .reduce(
            0, (hash, point) -> 31 * hash + Character.toLowerCase(Character.toUpperCase(point)));
  }

  /** Returns whether {@code ids} has changed. */
  private static boolean setMembership(Set<Long> ids, long jobId, boolean isMember) {
    return isMember ? ids.add(jobId) : ids.remove(jobId);
  }

  /** Replaces the record of the unfinished {@code job} by a smaller one, and returns that. */
  Job putOutcome(Job job, JobSpec spec, JobOutcome outcome, long timeMillis, int featureLevel) {
    Job ended =
        new Job(
            job.id(),
            job.runId(),
            shrinkSpec(spec),
            null,
            outcome.shrinkError(),
            job.startedAtMillis(),
            timeMillis,
            featureLevel >= 9 && outcome.state() == JobState.COMMITTED
                ? findWrittenLocations(spec)
                : null);
    putJob(ended);
    return ended;
  }

  /** Returns null if the locations exceed the size limit of a finished job's names. */
  private static Job.@Nullable Writes findWrittenLocations(JobSpec spec) {
    List<String> locations =
        spec.locks().locations().stream()
            .filter(LocationLock::isWrite)
            .map(LocationLock::location)
            .distinct()
            .toList();
    List<String> retained = shrinkInputs(locations);
    return retained.size() == locations.size() ? new Job.Writes(retained) : null;
  }

  /** {@code job} has ended. It takes about 1 KB as objects. */
  void putCompressedJob(Job job, RunRetention.Category category) {
    jobs.put(
        job.id(),
        new StoredJob(
            hashName(job.spec().name()),
            compressors
                .computeIfAbsent(category, _ -> new RecordCompressor<>(Job.class))
                .addRecord(job)));
  }

  static Supplier<Job> compressIfEnded(Job job, RecordCompressor<Job> compressor) {
    return job.outcome() == null
        ? () -> job
        : new DecodedJob(job.id(), hashName(job.spec().name()), compressor.addRecord(job));
  }

  /** Returns false unless {@link #compressIfEnded} has compressed {@code job}. */
  boolean tryPutDecodedJob(Supplier<Job> job) {
    if (job instanceof DecodedJob decoded) {
      jobs.put(decoded.id(), new StoredJob(decoded.nameHash(), decoded.loader()));
      return true;
    }
    return false;
  }

  /** The job must have ended. */
  void removeJob(long jobId) {
    jobs.remove(jobId);
  }

  void clearJobs(long nextJobId) {
    jobs.clear();
    unfinishedIds.clear();
    runningIds.clear();
    runningCountsByRunId.clear();
    nextId = nextJobId;
    unfinishedCharacterCount = 0;
  }

  /** Keeps only what reports and retries need, because many finished jobs are retained. */
  private static JobSpec shrinkSpec(JobSpec spec) {
    String text = spec.describeStatement();
    JobSpec.Statement statement = spec.statement();
    if (statement instanceof JobSpec.Encoded encoded) {
      statement = new JobSpec.Encoded(encoded.format(), encoded.formatVersion(), "", text);
    } else if (text.length() > MAX_FINISHED_SQL_LENGTH) {
      text = text.strip();
      statement =
          new JobSpec.Sql(
              text.length() > MAX_FINISHED_SQL_LENGTH
                  ? text.substring(0, MAX_FINISHED_SQL_LENGTH) + " ..."
                  : text);
    }
    return new JobSpec(
        spec.name(),
        statement,
        spec.target(),
        shrinkInputs(spec.inputs()),
        0,
        spec.locks().secondTarget() instanceof String name
            ? new JobSpec.Locks(Map.of(), RowScope.ALL, name, List.of())
            : JobSpec.Locks.WHOLE_TABLES,
        spec.origin(),
        spec.semanticsVersion(),
        spec.owner());
  }

  private static List<String> shrinkInputs(List<String> inputs) {
    int keptCount = 0;
    for (long bytes = 0; keptCount < inputs.size(); keptCount++) {
      bytes += inputs.get(keptCount).length() + STRING_OVERHEAD_BYTES;
      if (bytes > MAX_FINISHED_INPUT_BYTES) {
        break;
      }
    }
    return List.copyOf(inputs.subList(0, keptCount));
  }
}
