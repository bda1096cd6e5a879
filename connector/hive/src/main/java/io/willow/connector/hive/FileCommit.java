package io.willow.connector.hive;

import com.google.gson.Gson;
import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Commits files through the directory connector, and then registers them in the metastore.
 *
 * <p>The commit of the files decides the job's outcome. Its intent also has the metastore's steps,
 * which any driver then completes. So a partition never appears before its files.
 *
 * @param write null if no file changes
 */
record FileCommit(
    Metastore metastore,
    JobContext job,
    @Nullable ExternalTransaction write,
    BiFunction<List<WrittenFile>, CommitLog, Plan> planner)
    implements ExternalTransaction {
  static final String PLAN = "metastore.plan";
  private static final String HAS_FILES = "metastore.has-files";

  /** Present while a request to drop partitions may be in transit. */
  private static final String DROP_SENT = "metastore.drop-sent";

  /** A metastore that keeps rejecting a partition must not make queries wait without end. */
  private static final long MAX_QUERY_WAIT_MILLIS = 30_000;

  private static final Gson GSON = new Gson();

  /**
   * The metastore's steps. The names of the components are stored in the log.
   *
   * @param identity of an existing table; see {@link Metastore#getIdentity}
   * @param createdTable the table to create; see {@link TableEntries#encodeTable}
   * @param hasNewFiles whether each added partition has a file of the job
   * @param emptiedLocations the directories of registered partitions that the commit may delete
   */
  record Plan(
      String table,
      @Nullable String identity,
      @Nullable String createdTable,
      PartitionChanges partitions,
      boolean hasNewFiles,
      @Nullable List<String> emptiedLocations) {
    boolean changesEntries() {
      return createdTable != null || !partitions.equals(PartitionChanges.NONE);
    }
  }

  @Override
  public TableTarget getTarget() {
    return write == null ? TableTarget.STORE : write.getTarget();
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    Plan plan = planner.apply(files, log);
    IntentLog intentLog =
        new IntentLog(
            log,
            Map.of(
                HiveConnector.CATALOG,
                metastore.catalog(),
                PLAN,
                GSON.toJson(plan),
                HAS_FILES,
                Boolean.toString(write != null),
                MetastoreUpdates.SENT,
                MetastoreUpdates.OTHER_REQUEST));
    if (write != null) {
      intentLog.excludesQueries = hasVisibleSteps(plan, files);
      write.commit(files, intentLog);
    } else if (!plan.partitions.added().isEmpty()) {
      // The request is logged as a change of the intent.
      intentLog.saveIntent();
    }
    applyPlan(metastore, plan, intentLog, job);
  }

  /** Returns whether a query between the files' commit and the last request would see a part. */
  private static boolean hasVisibleSteps(Plan plan, List<WrittenFile> files) {
    int addedCount = plan.partitions.added().size();
    if (!plan.partitions.dropped().isEmpty()) {
      return true;
    }
    return addedCount > 0
        && (plan.createdTable != null
            || addedCount > Metastore.BATCH_SIZE
            || addedCount < files.stream().map(WrittenFile::partitionValues).distinct().count());
  }

  @Override
  public void deleteWrittenFiles() {
    if (write != null) {
      write.deleteWrittenFiles();
    }
  }

  static boolean recoverCommit(
      Metastore metastore,
      Connector directories,
      Map<String, String> intent,
      JobContext job,
      CommitLog log) {
    IntentLog intentLog = new IntentLog(log, intent);
    boolean hasFiles = Boolean.parseBoolean(intent.get(HAS_FILES));
    boolean isDropSent = intent.containsKey(DROP_SENT);
    Plan plan = GSON.fromJson(intent.get(PLAN), Plan.class);
    intentLog.defersCancellation = plan.changesEntries();
    if (!isDropSent && !(hasFiles && directories.recoverCommit(intent, job, intentLog))) {
      return false;
    }
    try {
      applyPlan(metastore, plan, intentLog, job);
      return true;
    } catch (WillowException | UncheckedIOException e) {
      // A rejection may be a lost race, but the driver repeats a recovery with an unknown outcome.
      if (e instanceof UncheckedIOException failure
          && !MetastoreClient.isRejectedByDatabase(failure)
          && !log.isCancelled()) {
        throw e;
      }
      throw new WillowException(
          ErrorCode.COMMIT_OUTCOME_UNKNOWN,
          (hasFiles
                  ? "The files of table %s are committed, but its entries in the metastore are incomplete: %s"
                  : "The change of table %s may be incomplete: %s")
              .formatted(plan.table, e.getMessage()),
          e);
    }
  }

  private static void applyPlan(Metastore metastore, Plan plan, IntentLog log, JobContext job) {
    // Hive's input format fails at a partition without a directory.
    if (plan.emptiedLocations != null) {
      ConcurrentIo.callUnchecked(
          () -> {
            ConcurrentIo.forEach(
                plan.emptiedLocations.stream(), metastore.store()::createDirectory);
            return true;
          });
    }
    if (!plan.changesEntries()) {
      return;
    }
    MetastoreUpdates updates = new MetastoreUpdates(metastore, log.delegate);
    if (plan.createdTable != null) {
      updates.createTable(TableEntries.decodeTable(plan.createdTable));
    }
    Table table = metastore.findTable(TableKey.parseName(plan.table));
    if (table == null
        || (plan.identity != null && !plan.identity.equals(Metastore.getIdentity(table)))) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          "Table " + plan.table + " was dropped or renamed during the commit");
    }
    TablePartitions partitions = new TablePartitions(metastore, table);
    partitions.addPartitions(plan.partitions.added(), job, updates);
    for (Partition foreign : partitions.verifyLocations(plan.partitions.added())) {
      if (plan.hasNewFiles) {
        checkHasFiles(partitions, foreign, job);
      }
    }
    dropPartitions(partitions, plan.partitions.dropped(), log, updates);
  }

  /** Spark and Hive empty the directory of a partition that they add. */
  private static void checkHasFiles(
      TablePartitions partitions, Partition partition, JobContext job) {
    Metastore metastore = partitions.metastore();
    String location = metastore.toStoreLocation(partition.getSd().getLocation());
    if (ConcurrentIo.callUnchecked(() -> metastore.store().listDirectory(location))
        .noneMatch(file -> file.getName().contains(job.id()))) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          "Another program has added partition %s at the same time, and deleted this job's files in it"
              .formatted(partitions.formatName(partition.getValues())));
    }
  }

  /**
   * The metastore has no conditional request for partitions, so a delayed copy would drop one that
   * a later job has added again. The job therefore succeeds only once no copy is in transit: after
   * a reply, or once the request's effect shows.
   */
  private static void dropPartitions(
      TablePartitions partitions, List<String> names, IntentLog log, MetastoreUpdates updates) {
    Table table = partitions.table();
    boolean isDropSent = log.intent.containsKey(DROP_SENT);
    if (partitions.findPartitions(names).findAny().isEmpty()) {
      if (isDropSent) {
        updates.savePendingRequests(table, PendingRequests.removePartitions(table, names));
      }
      return;
    }
    if (isDropSent) {
      updates.savePendingRequests(table, PendingRequests.addPartitions(table, names));
      throw new WillowException(
          ErrorCode.COMMIT_OUTCOME_UNKNOWN,
          "The metastore has neither answered nor applied the request to drop partition %s, and may still apply it. %s"
              .formatted(names.getFirst(), PendingRequests.formatAdvice(table)));
    }
    try {
      partitions.dropPartitions(names, () -> log.setDropSent(true));
    } catch (WillowException | UncheckedIOException e) {
      if (partitions.findPartitions(names).findAny().isEmpty()) {
        return;
      }
      if (!(e.getCause() instanceof MetastoreClient.NoReplyException)) {
        log.setDropSent(false);
        updates.checkRejectionTime(e);
      }
      throw e;
    }
  }

  /** Adds the plan to the directory connector's intent, and hides Willow's own catalog from it. */
  private static final class IntentLog extends ForwardingCommitLog {
    private final Map<String, String> intent;

    /** Whether queries wait from before the files' commit until the job has ended. */
    private boolean excludesQueries;

    /** An exclusion outlasts an attempt that loses its version, so the next one awaits no query. */
    private boolean isExclusive;

    /**
     * Keeps the directory connector from abandoning a pending commit. The directory's next user
     * would complete its files, but not the metastore's steps.
     */
    private boolean defersCancellation;

    IntentLog(CommitLog delegate, Map<String, String> intent) {
      super(delegate);
      this.intent = new TreeMap<>(intent);
    }

    @Override
    public void beginAttempt(String connector, Map<String, String> directoryIntent) {
      intent.putAll(directoryIntent);
      if (isExclusive) {
        extendExclusion();
        return;
      }
      intent.remove(EXCLUSION_MILLIS);
      if (excludesQueries) {
        intent.put(VISIBLE_STEPS, "true");
        intent.put(KEEPS_FILES, "true");
      }
      saveIntent();
      if (excludesQueries) {
        delegate.delayQueries();
        extendExclusion();
      }
    }

    @Override
    public void excludeReaders() {
      if (excludesQueries) {
        admitQueries();
      }
      delegate.excludeReaders();
      if (excludesQueries) {
        extendExclusion();
      }
    }

    @Override
    public boolean mayWaitForReaders(boolean removesFiles) {
      // A query that starts before the exclusion may wait for a job that needs the commit lease.
      return (excludesQueries && !isExclusive) || delegate.mayWaitForReaders(removesFiles);
    }

    @Override
    public boolean isCancelled() {
      return !defersCancellation && delegate.isCancelled();
    }

    /** The queries that this job has delayed must run before it waits for them. */
    private void admitQueries() {
      intent.remove(EXCLUSION_MILLIS);
      intent.remove(VISIBLE_STEPS);
      intent.remove(KEEPS_FILES);
      isExclusive = false;
      saveIntent();
    }

    /** Makes new queries wait until the metastore has the partitions too. */
    private void extendExclusion() {
      if (delegate.isCancelled()) {
        String message = "The job was cancelled before its commit";
        throw new UncheckedIOException(message, new InterruptedIOException(message));
      }
      intent.put(EXCLUSION_MILLIS, Long.toString(MAX_QUERY_WAIT_MILLIS));
      intent.put(VISIBLE_STEPS, "true");
      saveIntent();
      isExclusive = true;
    }

    private void saveIntent() {
      delegate.beginAttempt(HiveConnector.NAME, new TreeMap<>(intent));
    }

    void setDropSent(boolean isSent) {
      intent.compute(DROP_SENT, (_, _) -> isSent ? "true" : null);
      saveIntent();
    }

    @Override
    public @Nullable TableRecord readRecord() {
      return null;
    }

    @Override
    public boolean trySwapRecord(
        @Nullable TableRecord expected, @Nullable TableRecord replacement) {
      return true;
    }
  }
}
