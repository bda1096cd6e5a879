package io.willow.coordinator.state;

import static io.willow.coordinator.state.RetrySelection.getFileKey;
import static io.willow.coordinator.state.RetrySelection.getHash;
import static io.willow.coordinator.state.RetrySelection.storesCache;
import static java.util.Objects.requireNonNull;

import io.willow.api.ApiException;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.script.Script;
import io.willow.sql.session.CacheOwner;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a retry's jobs that store cached views have committed. Which of these jobs a
 * file has depends on the catalog, so their occurrence numbers differ between attempts. One has
 * committed if the next statement of its file has, or if an equal job committed after every earlier
 * statement of the file that writes one of its inputs, and a later job has read its rows or written
 * its source. Any other runs again, and so sees a source that was repaired for the retry.
 *
 * <p>A committed job has recorded the locations that it wrote. If the decision depends on one that
 * has not, or on a write that may or may not concern the rows that a view selects, the retry is
 * refused.
 */
final class CacheJobMatcher {
  /** What the locks prove about a committed write and the rows that a cached view selects. */
  private enum WriteEffect {
    DISJOINT,
    UNKNOWN,
    OVERLAPPING
  }

  private final List<FinishedJob> committedJobs;
  private final Map<String, List<FinishedJob>> cacheJobsByFile;
  private final Set<String> earlierCachingFiles;

  /** The committed cache jobs of the files that the retry lacks. */
  private final List<FinishedJob> removedFileJobs;

  private final boolean hasRunCommitted;
  private final List<JobSpec> jobs;
  private final Map<Integer, FinishedJob> statementsByIndex;
  private final Map<Long, Integer> indexesByJobId = new HashMap<>();
  private final Map<String, Long> lastWriterIdsByTarget = new HashMap<>();

  /**
   * {@code statementsByIndex} has the committed job of each of {@code jobs} that stores no cache.
   */
  CacheJobMatcher(
      List<FinishedJob> finishedJobs,
      List<JobSpec> jobs,
      Map<Integer, FinishedJob> statementsByIndex) {
    this.jobs = jobs;
    this.statementsByIndex = statementsByIndex;
    statementsByIndex.forEach((index, job) -> indexesByJobId.put(job.id(), index));
    committedJobs =
        finishedJobs.stream()
            .filter(job -> job.isCommitted() && job.spec().origin() != null)
            .toList();
    for (FinishedJob job : committedJobs) {
      job.spec()
          .listTargets()
          .forEach(target -> lastWriterIdsByTarget.merge(target, job.id(), Math::max));
    }
    cacheJobsByFile =
        committedJobs.stream()
            .filter(job -> storesCache(job.spec()))
            .collect(Collectors.groupingBy(job -> getFileKey(job.spec())));
    earlierCachingFiles =
        finishedJobs.stream()
            .map(FinishedJob::spec)
            .filter(job -> job.origin() != null && storesCache(job))
            .map(RetrySelection::getFileKey)
            .collect(Collectors.toSet());
    Set<String> fileKeys =
        jobs.stream().map(RetrySelection::getFileKey).collect(Collectors.toSet());
    removedFileJobs =
        committedJobs.stream()
            .filter(job -> storesCache(job.spec()) && !fileKeys.contains(getFileKey(job.spec())))
            .toList();
    hasRunCommitted = finishedJobs.stream().allMatch(FinishedJob::isCommitted);
  }

  /**
   * Returns the committed cache jobs among the {@code indexes} of one file.
   *
   * @throws ApiException if a job would store other rows than those that committed jobs relied on
   */
  List<Integer> listCommittedIndexes(String fileKey, List<Integer> indexes) {
    List<FinishedJob> unmatchedJobs =
        new ArrayList<>(cacheJobsByFile.getOrDefault(fileKey, List.of()));
    List<Integer> statements =
        indexes.stream().filter(index -> !storesCache(jobs.get(index))).toList();
    List<Integer> committedIndexes = new ArrayList<>();
    List<Integer> remainingIndexes = new ArrayList<>();
    int statementCount = 0;
    for (int index : indexes) {
      if (!storesCache(jobs.get(index))) {
        statementCount++;
        continue;
      }
      boolean isNextCommitted =
          statementCount < statements.size()
              ? statementsByIndex.containsKey(statements.get(statementCount))
              : hasRunCommitted;
      boolean isMatched =
          tryRemoveMatch(index, statements.subList(0, statementCount), unmatchedJobs);
      (isMatched || isNextCommitted ? committedIndexes : remainingIndexes).add(index);
    }

    Set<String> keptTables = new HashSet<>();
    committedIndexes.forEach(index -> keptTables.add(jobs.get(index).target()));
    List<FinishedJob> orphanedJobs =
        listOrphanedJobs(fileKey, indexes, committedIndexes, unmatchedJobs);
    for (int index : remainingIndexes) {
      if (isCheck(jobs.get(index))) {
        // A later job that has stored the rows has also resolved the pending writes.
        if (committedIndexes.stream()
            .anyMatch(
                later ->
                    later > index
                        && !isCheck(jobs.get(later))
                        && jobs.get(later).listTargets().equals(jobs.get(index).listTargets()))) {
          committedIndexes.add(index);
        }
        continue;
      }
      List<Integer> committed = statements.stream().filter(statementsByIndex::containsKey).toList();
      long lastCommitId =
          committed.stream().map(statementsByIndex::get).mapToLong(FinishedJob::id).max().orElse(0);
      List<FinishedJob> replacedJobs =
          Stream.concat(
                  unmatchedJobs.stream()
                      // An earlier job for a table that the retry keeps is obsolete, or an orphan.
                      .filter(
                          stored ->
                              stored.id() > lastCommitId
                                  || !keptTables.contains(stored.spec().target()))
                      .filter(stored -> mayStoreSameView(stored.spec(), jobs.get(index))),
                  orphanedJobs.stream().filter(stored -> sharesWrittenSource(stored, index)))
              .filter(stored -> !isCheck(stored.spec()))
              .toList();
      if (committed.stream().anyMatch(statement -> statement > index)
          || replacedJobs.stream().anyMatch(stored -> hasCommittedDependent(stored, index))) {
        throw new ApiException(
            ApiException.Kind.CONFLICT,
            "The retry would store a cached view of %s again, although later statements that read it or write its tables have committed. Restore the statements and settings before those, or submit the remaining jobs under a new id"
                .formatted(fileKey));
      }
      replacedJobs.forEach(stored -> checkWritesKnown(stored, index));
    }
    return committedIndexes;
  }

  /**
   * Returns the committed cache jobs that an edit has removed or changed, and whose rows were still
   * current for their file. A file that had no cache job may be a removed one under a new name.
   */
  private List<FinishedJob> listOrphanedJobs(
      String fileKey,
      List<Integer> indexes,
      List<Integer> keptIndexes,
      List<FinishedJob> unmatchedJobs) {
    if (!earlierCachingFiles.contains(fileKey)) {
      return removedFileJobs;
    }
    Set<Long> hashes =
        indexes.stream().map(index -> getHash(jobs.get(index))).collect(Collectors.toSet());
    return unmatchedJobs.stream()
        .filter(
            stored ->
                !hashes.contains(getHash(stored.spec()))
                    || followsKeptJobs(stored, indexes, keptIndexes))
        .filter(stored -> !isSuperseded(stored))
        .toList();
  }

  /** Returns whether a statement separates the kept jobs of its table from {@code stored}. */
  private boolean followsKeptJobs(
      FinishedJob stored, List<Integer> indexes, List<Integer> keptIndexes) {
    int lastKeptIndex =
        keptIndexes.stream()
            .filter(index -> jobs.get(index).listTargets().equals(stored.spec().listTargets()))
            .max(Integer::compare)
            .orElse(Integer.MAX_VALUE);
    return indexes.stream()
        .filter(index -> index > lastKeptIndex)
        .map(statementsByIndex::get)
        .anyMatch(statement -> statement != null && statement.id() < stored.id());
  }

  /** Returns whether a later job of the same file has stored the view or written its source. */
  private boolean isSuperseded(FinishedJob stored) {
    JobSpec cache = stored.spec();
    return committedJobs.stream()
        .filter(later -> later.id() > stored.id())
        .map(FinishedJob::spec)
        .filter(later -> getFileKey(later).equals(getFileKey(cache)))
        .anyMatch(
            later ->
                storesCache(later)
                    ? !isCheck(later) && later.listTargets().equals(cache.listTargets())
                    : mayWriteInput(later, cache));
  }

  /** Returns whether one later statement may have written a source of both jobs, by any name. */
  private boolean sharesWrittenSource(FinishedJob stored, int cacheIndex) {
    return streamLaterStatements(stored)
        .anyMatch(
            later ->
                mayHaveWrittenInput(later, stored.spec())
                    && mayHaveWrittenInput(later, jobs.get(cacheIndex)));
  }

  private boolean mayHaveWrittenInput(FinishedJob writer, JobSpec reader) {
    return mayWriteInput(writer.spec(), reader)
        || (findWrittenLocations(writer) instanceof List<String> locations
            && locations.stream()
                .anyMatch(
                    location ->
                        mayReadFiles(reader, new LocationLock("", location, true))
                            || streamSources(reader)
                                .anyMatch(input -> mayPathsOverlap(location, input))));
  }

  /** A check stores no rows, so a retry may add, remove or repeat it. */
  private static boolean isCheck(JobSpec cacheJob) {
    return Script.isCacheCheck(cacheJob.describeStatement());
  }

  /** The stored rows may be outdated, or the only copy of files that have been overwritten. */
  private void checkWritesKnown(FinishedJob stored, int cacheIndex) {
    for (FinishedJob later : streamLaterStatements(stored).toList()) {
      if (isAddedBefore(later, stored, cacheIndex)) {
        continue;
      }
      if (listEffects(later, stored, cacheIndex).contains(WriteEffect.UNKNOWN)) {
        throw new ApiException(
            ApiException.Kind.CONFLICT,
            "The retry cannot tell whether the run's write to %s has changed the rows that a cached view of %s selects, because that statement is missing from the retry or does not restrict the columns of the view's filter. Submit the remaining jobs under a new id, which reads the current rows"
                .formatted(later.spec().target(), getFileKey(stored.spec())));
      }
      if (hasUnknownLocation(later, cacheIndex)) {
        throw new ApiException(
            ApiException.Kind.CONFLICT,
            "The retry cannot tell whether the run's write to %s has changed the files of a cached view of %s, because its job has not recorded its locations: they were too many, or it ended before the upgrade was complete. Submit the remaining jobs under a new id, which reads the current files"
                .formatted(later.spec().target(), getFileKey(stored.spec())));
      }
    }
  }

  private boolean tryRemoveMatch(
      int cacheIndex, List<Integer> earlierStatements, List<FinishedJob> candidates) {
    JobSpec job = jobs.get(cacheIndex);
    return candidates.stream()
        .filter(
            stored ->
                stored.spec().listTargets().equals(job.listTargets())
                    && getHash(stored.spec()) == getHash(job))
        .filter(
            stored ->
                earlierStatements.stream()
                    .allMatch(index -> includesWrite(stored, cacheIndex, index)))
        .filter(
            stored ->
                streamLaterStatements(stored)
                    .noneMatch(
                        later ->
                            isAddedBefore(later, stored, cacheIndex)
                                && (mayWriteSource(later, stored, cacheIndex)
                                    || hasUnknownLocation(later, cacheIndex))))
        .filter(stored -> hasCommittedDependent(stored, cacheIndex))
        .findFirst()
        .map(candidates::remove)
        .orElse(false);
  }

  /** Returns whether the rows of {@code stored} reflect the statement at {@code index}. */
  private boolean includesWrite(FinishedJob stored, int cacheIndex, int index) {
    return (statementsByIndex.get(index) instanceof FinishedJob statement
            && statement.id() < stored.id())
        || !mayWriteSource(jobs.get(index), stored, cacheIndex);
  }

  /** An edit of any session statement before CACHE TABLE changes the name of the hidden table. */
  private static boolean mayStoreSameView(JobSpec stored, JobSpec job) {
    return stored.listTargets().equals(job.listTargets())
        || streamSources(job).anyMatch(stored.inputs()::contains)
        || (streamSources(job).findAny().isEmpty() && streamSources(stored).findAny().isEmpty());
  }

  private boolean hasCommittedDependent(FinishedJob stored, int cacheIndex) {
    return streamLaterStatements(stored)
        .anyMatch(
            later ->
                later.spec().inputs().containsAll(stored.spec().listTargets())
                    || (!isAddedBefore(later, stored, cacheIndex)
                        && listEffects(later, stored, cacheIndex)
                            .contains(WriteEffect.OVERLAPPING)));
  }

  /** Returns the effects of {@code writer} on each name and location that the view reads. */
  private Set<WriteEffect> listEffects(FinishedJob writer, FinishedJob stored, int cacheIndex) {
    JobSpec reader = jobs.get(cacheIndex);
    List<String> targets = writer.spec().listTargets();
    List<String> locations = findWrittenLocations(writer);
    boolean comparesLocations =
        locations != null && !locations.isEmpty() && !reader.locks().locations().isEmpty();
    // A finished job has no row scope, but it derives from the text, which the retry repeats.
    JobSpec.@Nullable Locks writeLocks =
        findRetryJob(writer) instanceof JobSpec job ? job.locks() : null;
    Set<WriteEffect> effects = EnumSet.noneOf(WriteEffect.class);
    for (String input :
        Stream.concat(streamSources(stored.spec()), streamSources(reader)).toList()) {
      if (targets.contains(input)) {
        effects.add(compareRows(reader.locks().getReadScope(input), writeLocks));
      } else if (targets.contains(DatabaseTargets.findDropTarget(input))
          || (!(comparesLocations && reader.inputs().contains(input))
              && targets.stream().anyMatch(target -> mayPathsOverlap(target, input)))) {
        effects.add(WriteEffect.OVERLAPPING);
      }
    }
    for (LocationLock read : reader.locks().locations()) {
      if (locations != null
          && !(targets.contains(read.name()) && reader.inputs().contains(read.name()))) {
        for (String location : locations) {
          effects.add(
              compareFiles(read, reader.locks().getReadScope(read.name()), location, writeLocks));
        }
      }
    }
    return effects;
  }

  private static WriteEffect compareFiles(
      LocationLock read,
      RowScope readRows,
      String writtenLocation,
      JobSpec.@Nullable Locks writeLocks) {
    if (!(read.findOverlap(new LocationLock("", writtenLocation, true))
            instanceof LocationLock.Overlap overlap)
        || !readRows.mayOverlap(overlap.ownRows())) {
      return WriteEffect.DISJOINT;
    }
    WriteEffect directoryEffect = compareRows(overlap.otherRows(), writeLocks);
    if (directoryEffect != WriteEffect.OVERLAPPING) {
      return directoryEffect;
    }
    // Two tables may have different names for one column, so their scopes prove no disjointness.
    return compareRows(readRows, writeLocks) == WriteEffect.OVERLAPPING
        ? WriteEffect.OVERLAPPING
        : WriteEffect.UNKNOWN;
  }

  /** {@code writeLocks} is null if the retry lacks the writer. */
  private static WriteEffect compareRows(RowScope readRows, JobSpec.@Nullable Locks writeLocks) {
    if (writeLocks == null) {
      return readRows.equals(RowScope.ALL) ? WriteEffect.OVERLAPPING : WriteEffect.UNKNOWN;
    }
    RowScope writtenRows = writeLocks.writeScope();
    if (!readRows.mayOverlap(writtenRows)) {
      return WriteEffect.DISJOINT;
    }
    // An overwrite is no proof, since a dynamic one replaces only the partitions of its rows.
    boolean redefinesTable = writeLocks.ordering() != null && !writeLocks.keepsRows();
    return redefinesTable || writtenRows.ranges().keySet().containsAll(readRows.ranges().keySet())
        ? WriteEffect.OVERLAPPING
        : WriteEffect.UNKNOWN;
  }

  private @Nullable JobSpec findRetryJob(FinishedJob job) {
    return indexesByJobId.get(job.id()) instanceof Integer index ? jobs.get(index) : null;
  }

  /**
   * Without a record, the locks of the retry's equal job have the locations, unless a later job of
   * the run may have dropped, moved or replaced the table.
   */
  private @Nullable List<String> findWrittenLocations(FinishedJob writer) {
    if (writer.writtenLocations() != null
        || !(findRetryJob(writer) instanceof JobSpec job)
        || writer.spec().listTargets().stream()
            .flatMap(target -> Stream.of(target, DatabaseTargets.findDropTarget(target)))
            .anyMatch(target -> lastWriterIdsByTarget.getOrDefault(target, 0L) > writer.id())) {
      return writer.writtenLocations();
    }
    return job.locks().locations().stream()
        .filter(LocationLock::isWrite)
        .map(LocationLock::location)
        .toList();
  }

  private Stream<FinishedJob> streamLaterStatements(FinishedJob stored) {
    return committedJobs.stream().filter(job -> job.id() > stored.id() && !storesCache(job.spec()));
  }

  /**
   * Returns whether a later attempt than that of {@code stored} has committed {@code statement},
   * which precedes the cache in the run's order. Its higher id does not make it a dependent.
   */
  private boolean isAddedBefore(FinishedJob statement, FinishedJob stored, int cacheIndex) {
    return indexesByJobId.getOrDefault(statement.id(), cacheIndex) < cacheIndex
        && requireNonNull(statement.spec().origin()).submittedAtMillis()
            != requireNonNull(stored.spec().origin()).submittedAtMillis();
  }

  private boolean mayWriteSource(FinishedJob writer, FinishedJob stored, int cacheIndex) {
    return mayWriteSource(writer.spec(), stored, cacheIndex)
        || (findWrittenLocations(writer) instanceof List<String> locations
            && locations.stream()
                .anyMatch(
                    location ->
                        mayReadFiles(jobs.get(cacheIndex), new LocationLock("", location, true))));
  }

  /** Returns whether the cached view reads files, and it is unknown which {@code writer} wrote. */
  private boolean hasUnknownLocation(FinishedJob writer, int cacheIndex) {
    return findWrittenLocations(writer) == null
        && writer.spec().target() != null
        && !jobs.get(cacheIndex).locks().locations().isEmpty();
  }

  private boolean mayWriteSource(JobSpec writer, FinishedJob stored, int cacheIndex) {
    return mayWriteInput(writer, stored.spec()) || mayWriteInput(writer, jobs.get(cacheIndex));
  }

  private static boolean mayWriteInput(JobSpec writer, JobSpec reader) {
    List<String> targets = writer.listTargets();
    return streamSources(reader)
            .anyMatch(
                input ->
                    targets.contains(input)
                        || targets.contains(DatabaseTargets.findDropTarget(input))
                        || targets.stream().anyMatch(target -> mayPathsOverlap(target, input)))
        || writer.locks().locations().stream()
            .filter(LocationLock::isWrite)
            .anyMatch(write -> mayReadFiles(reader, write));
  }

  private static boolean mayReadFiles(JobSpec reader, LocationLock write) {
    return reader.locks().locations().stream().anyMatch(read -> read.findOverlap(write) != null);
  }

  /** A job has no location locks until it is ordered, but the name of a path is its location. */
  private static boolean mayPathsOverlap(String first, String second) {
    return first.contains("/") && second.contains("/") && LocationLock.mayOverlap(first, second);
  }

  private static Stream<String> streamSources(JobSpec job) {
    return job.inputs().stream().filter(input -> !CacheOwner.isCacheTable(input));
  }
}
