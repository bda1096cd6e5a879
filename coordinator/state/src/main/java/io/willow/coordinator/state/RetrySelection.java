package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.ApiException;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.script.Script;
import io.willow.sql.session.CacheOwner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which jobs a retry runs. The user may have corrected, added or removed statements. A
 * statement is identified by its file, its tokens and its occurrence among the file's equal ones.
 */
public final class RetrySelection {
  /** The lengths to which the text of a run without stored hashes may have been truncated. */
  private static final int TRUNCATED_LENGTH = 4_096;

  private static final int STRIPPED_TRUNCATED_LENGTH = 512;

  private final List<JobSpec> jobs;

  /** Each has an origin. */
  private final List<FinishedJob> earlierJobs = new ArrayList<>();

  private final BitSet committedIndexes = new BitSet();
  private final Map<Integer, FinishedJob> committedJobsByIndex = new HashMap<>();

  /** The committed jobs that none of {@link #jobs} matches, by target. */
  private final Map<String, JobSpec> unmatchedJobs = new HashMap<>();

  private RetrySelection(List<JobSpec> jobs) {
    this.jobs = new ArrayList<>(jobs);
  }

  /**
   * Returns {@code jobs} without those that {@code finishedJobs} have committed.
   *
   * @param isSameRequest whether all files have the text that they had in the last attempt
   * @throws ApiException if it is ambiguous which jobs have committed
   */
  public static List<JobSpec> selectJobs(
      List<FinishedJob> finishedJobs, List<JobSpec> jobs, boolean isSameRequest) {
    RetrySelection selection = matchJobs(finishedJobs, jobs, isSameRequest);
    List<JobSpec> selected = selection.listRemainingJobs();
    selected.forEach(selection::checkNotEdited);
    selection.checkWriterOrder();
    return linkPredecessors(selected);
  }

  /** The remaining jobs keep the times of the multi-inserts that committed ones began. */
  private List<JobSpec> listRemainingJobs() {
    Map<String, Integer> jobCounts = new HashMap<>();
    Map<String, Map<Integer, Long>> committedByFile = new HashMap<>();
    List<JobSpec> remaining = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      JobSpec job = jobs.get(index);
      int indexInFile = jobCounts.merge(getFileKey(job), 1, Integer::sum) - 1;
      Map<Integer, Long> committed =
          committedByFile.computeIfAbsent(getFileKey(job), _ -> new TreeMap<>());
      if (committedJobsByIndex.get(index) instanceof FinishedJob finished) {
        committed.put(indexInFile, finished.startedAtMillis());
      } else if (!committedIndexes.get(index)) {
        remaining.add(
            job.statement() instanceof JobSpec.Sql(String text)
                ? job.withStatement(
                    new JobSpec.Sql(Script.inheritStartTime(text, indexInFile, committed)))
                : job);
      }
    }
    return remaining;
  }

  /**
   * Returns the indexes that {@link #selectJobs} omits. Only the order within each file matters.
   */
  public static BitSet findCommittedIndexes(
      List<FinishedJob> finishedJobs, List<JobSpec> jobs, boolean isSameRequest) {
    return matchJobs(finishedJobs, jobs, isSameRequest).committedIndexes;
  }

  private static RetrySelection matchJobs(
      List<FinishedJob> finishedJobs, List<JobSpec> jobs, boolean isSameRequest) {
    finishedJobs.forEach(RetrySelection::checkOutcomeKnown);
    RetrySelection selection = new RetrySelection(jobs);
    selection.addEarlierJobs(
        finishedJobs.stream().filter(job -> !storesCache(job.spec())).toList(), isSameRequest);
    selection.matchFiles();
    selection.matchCacheJobs(finishedJobs);
    return selection;
  }

  /** Makes each job of an attempt depend on the preceding one of its file. */
  public static List<JobSpec> linkPredecessors(List<JobSpec> jobs) {
    Map<String, Integer> lastIndexes = new HashMap<>();
    List<JobSpec> linked = new ArrayList<>();
    for (JobSpec job : jobs) {
      int index = linked.size();
      int distance = index - requireNonNullElse(lastIndexes.put(getFileKey(job), index), index);
      linked.add(job.withOrigin(new JobSpec.Origin(getFileKey(job), getHash(job), distance)));
    }
    return linked;
  }

  /** A job from before format version 7 takes the origin of the statement that has its text. */
  private void addEarlierJobs(List<FinishedJob> finishedJobs, boolean isSameRequest) {
    finishedJobs.stream().filter(job -> job.spec().origin() != null).forEach(earlierJobs::add);
    if (earlierJobs.size() == finishedJobs.size()) {
      return;
    }
    Map<Long, List<JobSpec>> jobsByTextHash = new HashMap<>();
    for (JobSpec job : jobs) {
      String text = job.describeStatement();
      // Only an unchanged request proves that the end of a truncated text is unchanged.
      (isSameRequest
              ? Stream.of(
                  text,
                  truncateText(text, TRUNCATED_LENGTH),
                  truncateText(text.strip(), STRIPPED_TRUNCATED_LENGTH))
              : Stream.of(text))
          .map(FinishedJob::hashText)
          .distinct()
          .forEach(hash -> jobsByTextHash.computeIfAbsent(hash, _ -> new ArrayList<>()).add(job));
    }
    finishedJobs.stream()
        .filter(job -> job.spec().origin() == null)
        .collect(Collectors.groupingBy(FinishedJob::textHash))
        .forEach(
            (hash, equalJobs) ->
                adoptOrigins(equalJobs, jobsByTextHash.getOrDefault(hash, List.of())));
  }

  private static String truncateText(String text, int length) {
    return text.length() > length ? text.substring(0, length) + " ..." : text;
  }

  private void adoptOrigins(List<FinishedJob> equalJobs, List<JobSpec> candidates) {
    List<FinishedJob> committed = equalJobs.stream().filter(FinishedJob::isCommitted).toList();
    boolean isAmbiguous =
        (committed.size() < candidates.size()
                && candidates.stream().map(RetrySelection::getFileKey).distinct().count() > 1)
            || (committed.size() < equalJobs.size() && candidates.size() < equalJobs.size());
    for (int index = 0; index < committed.size(); index++) {
      FinishedJob job = committed.get(index);
      if (index >= candidates.size()) {
        addUnmatchedJob(job.spec());
      } else if (isAmbiguous) {
        throw createAmbiguityError(candidates.get(index));
      } else {
        earlierJobs.add(
            new FinishedJob(
                job.id(),
                candidates.get(index),
                job.outcome(),
                job.textHash(),
                job.startedAtMillis(),
                job.writtenLocations()));
      }
    }
  }

  private void matchFiles() {
    Map<String, List<FinishedJob>> earlierFiles =
        earlierJobs.stream()
            .collect(
                Collectors.groupingBy(
                    job -> getFileKey(job.spec()), TreeMap::new, Collectors.toList()));
    Map<String, List<Integer>> files = groupIndexesByFile();
    // A new file with exactly the statements of a missing one has been moved, and keeps its key.
    Map<List<Long>, Deque<String>> missingKeys = new HashMap<>();
    earlierFiles.forEach(
        (key, file) -> {
          if (!files.containsKey(key)) {
            missingKeys
                .computeIfAbsent(
                    sortHashes(file.stream().map(FinishedJob::spec)), _ -> new ArrayDeque<>())
                .add(key);
          }
        });
    files.forEach(
        (newKey, indexes) -> {
          List<Integer> statementIndexes =
              indexes.stream().filter(index -> !storesCache(jobs.get(index))).toList();
          String key =
              !earlierFiles.containsKey(newKey)
                      && missingKeys.get(sortHashes(statementIndexes.stream().map(jobs::get)))
                          instanceof Deque<String> keys
                      && !keys.isEmpty()
                  ? keys.remove()
                  : newKey;
          matchStatements(
              requireNonNullElse(earlierFiles.remove(key), List.of()), statementIndexes);
          for (int index : indexes) {
            JobSpec job = jobs.get(index);
            jobs.set(index, job.withOrigin(new JobSpec.Origin(key, getHash(job), 0)));
          }
        });
    earlierFiles.values().forEach(file -> matchStatements(file, List.of()));
  }

  static boolean storesCache(JobSpec job) {
    return CacheOwner.isCacheTable(job.target());
  }

  /** See {@link CacheJobMatcher}. */
  private void matchCacheJobs(List<FinishedJob> finishedJobs) {
    CacheJobMatcher matcher = new CacheJobMatcher(finishedJobs, jobs, committedJobsByIndex);
    groupIndexesByFile()
        .forEach(
            (key, indexes) ->
                matcher.listCommittedIndexes(key, indexes).forEach(committedIndexes::set));
  }

  private Map<String, List<Integer>> groupIndexesByFile() {
    return IntStream.range(0, jobs.size())
        .boxed()
        .collect(
            Collectors.groupingBy(
                index -> getFileKey(jobs.get(index)), TreeMap::new, Collectors.toList()));
  }

  private static List<Long> sortHashes(Stream<JobSpec> file) {
    return file.map(RetrySelection::getHash).sorted().toList();
  }

  /** A file's statements commit in order, so the committed ones are the first of their text. */
  private void matchStatements(List<FinishedJob> earlierFile, List<Integer> indexes) {
    Map<Long, Deque<FinishedJob>> committed = new HashMap<>();
    Set<Long> uncommittedHashes = new HashSet<>();
    Map<Long, Integer> removedCounts = new HashMap<>();
    for (FinishedJob job : earlierFile) {
      long hash = getHash(job.spec());
      removedCounts.merge(hash, 1, Integer::sum);
      if (job.isCommitted()) {
        committed.computeIfAbsent(hash, _ -> new ArrayDeque<>(1)).add(job);
      } else {
        uncommittedHashes.add(hash);
      }
    }
    indexes.forEach(index -> removedCounts.merge(getHash(jobs.get(index)), -1, Integer::sum));
    JobSpec repetition = null;
    JobSpec remainingOccurrence = null;
    boolean hasSelectedJob = false;
    boolean isPrefix = true;
    for (int index : indexes) {
      JobSpec job = jobs.get(index);
      Deque<FinishedJob> matches = committed.get(getHash(job));
      if (matches == null || matches.isEmpty()) {
        hasSelectedJob = true;
        repetition = matches == null ? repetition : job;
        continue;
      }
      // Either occurrence may be the one that committed before this job.
      if (repetition != null) {
        throw createAmbiguityError(repetition);
      }
      if (uncommittedHashes.contains(getHash(job))
          && removedCounts.getOrDefault(getHash(job), 0) > 0) {
        remainingOccurrence = job;
      }
      isPrefix &= !hasSelectedJob;
      committedIndexes.set(index);
      committedJobsByIndex.put(index, matches.remove());
    }
    List<JobSpec> unmatched =
        committed.values().stream().flatMap(Deque::stream).map(FinishedJob::spec).toList();
    // The occurrence that was removed may be the one that committed.
    if (remainingOccurrence != null && !(isPrefix && unmatched.isEmpty())) {
      throw createAmbiguityError(remainingOccurrence);
    }
    unmatched.forEach(this::addUnmatchedJob);
  }

  private void addUnmatchedJob(JobSpec job) {
    job.listTargets().forEach(target -> unmatchedJobs.put(target, job));
  }

  /** Even a retry without the job is refused, since an attempt forgets the uncommitted jobs. */
  private static void checkOutcomeKnown(FinishedJob job) {
    if (job.hasUnknownOutcome()) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "The outcome of the commit of job %d to %s is unknown, so a retry could repeat it. Check the table, and submit the remaining jobs under a new id"
              .formatted(job.id(), job.spec().target()));
    }
  }

  private void checkNotEdited(JobSpec job) {
    if (unmatchedJobs.get(job.target()) instanceof JobSpec committed) {
      throw new ApiException(
          ApiException.Kind.CONFLICT,
          "The run has committed a statement for "
              + job.name()
              + (committed.origin() == null ? "" : " in " + getFileKey(committed))
              + " that is now changed or missing, so a retry could repeat it."
              + " Restore that statement and the settings before it, or submit the remaining jobs under a new id");
    }
  }

  /** A corrected or added writer cannot take its position before one that has committed. */
  private void checkWriterOrder() {
    Map<String, LockQueue> selectedScopes = new HashMap<>();
    Set<String> selectedDatabases = new HashSet<>();
    for (int index = 0; index < jobs.size(); index++) {
      JobSpec job = jobs.get(index);
      RowScope scope = job.locks().writeScope();
      for (String target : job.listTargets()) {
        // DROP DATABASE writes every table of its database.
        String dropTarget = DatabaseTargets.findDropTarget(target);
        if (!committedIndexes.get(index)) {
          selectedScopes.computeIfAbsent(target, _ -> new LockQueue()).addJob(index, scope);
          selectedDatabases.add(dropTarget);
        } else if (selectedScopes.containsKey(dropTarget)
            || selectedDatabases.contains(target)
            || (selectedScopes.get(target) instanceof LockQueue queue
                && queue.hasOverlappingJob(scope))) {
          throw new ApiException(
              ApiException.Kind.CONFLICT,
              "The run has committed a statement for %s in %s, and the retry has another writer of those rows before it. Move that writer after it, or submit the remaining jobs under a new id"
                  .formatted(target, getFileKey(job)));
        }
      }
    }
  }

  private static ApiException createAmbiguityError(JobSpec job) {
    return new ApiException(
        ApiException.Kind.CONFLICT,
        "The run has committed one of several equal statements for %s, and it is ambiguous whether that is the one in %s. Submit the remaining jobs under a new id"
            .formatted(job.name(), getFileKey(job)));
  }

  static String getFileKey(JobSpec job) {
    return requireNonNull(job.origin()).fileKey();
  }

  static long getHash(JobSpec job) {
    return requireNonNull(job.origin()).statementHash();
  }
}
