package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.Database;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A change of the metastore alone. {@code update} is idempotent, and is repeated until it shows.
 *
 * @param subject the table, or the database as {@code name.}
 * @param details further entries of the intent
 */
record EntryCommit(
    Metastore metastore,
    TableKey subject,
    Operation operation,
    Map<String, String> details,
    Consumer<MetastoreUpdates> update)
    implements ExternalTransaction {
  static final String OPERATION = "metastore.operation";
  static final String TABLE = "metastore.table";

  /** The key of an intent with the lines for {@link PendingRequests#addLocations}. */
  static final String LOCATIONS = "metastore.locations";

  /**
   * How a later driver finds out whether the change is complete. The names are stored in the log.
   */
  enum Operation {
    /** The table has the job's mark. */
    MARKED,
    /** It cannot, and plans the job again. */
    REPEATABLE,
    DROP_TABLE,
    DROP_DATABASE,
    CREATE_DATABASE
  }

  @Override
  public TableTarget getTarget() {
    return TableTarget.STORE;
  }

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    Map<String, String> intent = new TreeMap<>(details);
    intent.putAll(
        Map.of(
            HiveConnector.CATALOG,
            metastore.catalog(),
            OPERATION,
            operation.name(),
            TABLE,
            subject.toString(),
            CommitLog.UNFENCED,
            "true",
            CommitLog.ATOMIC,
            "true"));
    MetastoreUpdates updates = new MetastoreUpdates(metastore, log);
    intent.put(MetastoreUpdates.SENT, updates.getSentRequest());
    log.beginAttempt(HiveConnector.NAME, intent);
    try {
      update.accept(updates);
    } catch (WillowException refusal) {
      // A refused repetition proves nothing about an earlier request.
      if (refusal.code() != ErrorCode.COMMIT_OUTCOME_UNKNOWN
          && updates.getSentRequest().equals(MetastoreUpdates.NO_REQUEST)) {
        log.clearAttempt();
      }
      throw refusal;
    }
  }

  @Override
  public void deleteWrittenFiles() {}

  static boolean recoverCommit(
      Metastore metastore, Map<String, String> intent, JobContext job, CommitLog log) {
    TableKey key = TableKey.parseName(requireNonNull(intent.get(TABLE)));
    MetastoreUpdates updates = new MetastoreUpdates(metastore, log);
    updates.checkRepeatable();
    if (intent.get(LOCATIONS) instanceof String lines
        && !updates.getSentRequest().equals(MetastoreUpdates.NO_REQUEST)
        && metastore.findTable(key) instanceof Table current) {
      Table changed = PendingRequests.addLocations(current, lines);
      if (!changed.equals(current)) {
        updates.alterTable(current, changed, "pending " + UUID.randomUUID());
      }
    }
    boolean isCommitted =
        switch (Operation.valueOf(requireNonNull(intent.get(OPERATION)))) {
          case MARKED -> Metastore.hasMark(metastore.findTable(key), job.id());
          case REPEATABLE -> false;
          case DROP_TABLE -> new EntryChanges(metastore, job).recoverDrop(key, intent, updates);
          case DROP_DATABASE -> metastore.findDatabase(key.database()) == null;
          case CREATE_DATABASE ->
              metastore.findDatabase(key.database()) instanceof Database database
                  && job.id().equals(database.getParameters().get(Metastore.JOB_PARAMETER));
        };
    if (!isCommitted && updates.getSentRequest().equals(MetastoreUpdates.NO_REQUEST)) {
      log.clearAttempt();
    }
    return isCommitted;
  }
}
