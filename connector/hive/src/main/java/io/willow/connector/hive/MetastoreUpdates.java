package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.EnvironmentContext;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CommitLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one job's changes to the metastore. Each follows its lookups and an entry in the log, so a
 * replaced driver sends nothing that depends on a later job's commit, and the intent tells whether
 * a request may have taken effect.
 *
 * <p>Each change of a table leaves a mark in a parameter, by which the job recognizes its commit,
 * and is conditional on the former version, so that a delayed copy fails.
 */
record MetastoreUpdates(Metastore metastore, CommitLog log) {
  /** The key of an intent with the last request that was not refused. If absent, it is unknown. */
  static final String SENT = "metastore.sent";

  static final String NO_REQUEST = "";

  /** A request that is not an alteration of a table. */
  static final String OTHER_REQUEST = "other";

  /** The key of an intent with the time, in epoch seconds, of the first reply with an error. */
  static final String REJECTED_SINCE = "metastore.rejected-since";

  private static final Duration REJECTION_TIMEOUT = Duration.ofMinutes(30);

  /** Precedes the table's former name, its new name and the mark, which spaces separate. */
  private static final String ALTERATION = "alteration";

  /** A time of the last change that is further ahead than this comes from another clock. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(2);

  /** Returns the value of {@link #SENT} that a repeated attempt must keep. */
  String getSentRequest() {
    Map<String, String> intent = log.readIntent();
    return intent.isEmpty() ? NO_REQUEST : intent.getOrDefault(SENT, OTHER_REQUEST);
  }

  /** Returns once {@code table} exists with its own {@link Metastore#JOB_PARAMETER}. */
  void createTable(Table table) {
    TableKey key = TableKey.fromTable(table);
    String mark = requireNonNull(table.getParameters().get(Metastore.JOB_PARAMETER));
    BooleanSupplier isApplied = () -> Metastore.hasMark(metastore.findTable(key), mark);
    if (!isApplied.getAsBoolean()) {
      applyUpdate(key, thrift -> thrift.createTable(table), isApplied);
    }
  }

  /**
   * Returns once {@code changed}, with {@code mark}, has replaced {@code current}. Metastores
   * 2.3.10 and 4 refuse the request unless the parameter {@code condition} is as in {@code
   * current}.
   */
  void alterTable(Table current, Table changed, String mark, String condition) {
    PendingRequests.checkTable(changed);
    sendAlteration(
        current,
        changed,
        mark,
        condition,
        String.join(
            " ",
            ALTERATION,
            TableKey.fromTable(current).toString(),
            TableKey.fromTable(changed).toString(),
            mark));
  }

  /** The condition is the only parameter that the changes of all engines replace. */
  void alterTable(Table current, Table changed, String mark) {
    alterTable(current, changed, mark, Metastore.DDL_TIME);
  }

  /** Changes {@link PendingRequests#PARAMETER}, which is no part of the job's commit. */
  void savePendingRequests(Table current, Table changed) {
    if (!changed.equals(current)) {
      sendAlteration(
          current, changed, "pending " + UUID.randomUUID(), Metastore.DDL_TIME, getSentRequest());
    }
  }

  private void sendAlteration(
      Table current, Table changed, String mark, String condition, String description) {
    TableKey key = TableKey.fromTable(current);
    long minSeconds = Metastore.parseCount(current.getParameters().get(Metastore.DDL_TIME));
    if (condition.equals(Metastore.DDL_TIME)) {
      awaitSecond(++minSeconds);
      checkUnchanged(current);
    }
    changed.putToParameters(
        Metastore.DDL_TIME, Long.toString(Math.max(minSeconds, Instant.now().getEpochSecond())));
    changed.putToParameters(Metastore.JOB_PARAMETER, mark);
    EnvironmentContext context =
        Metastore.createContext(condition, current.getParameters().get(condition));
    applyUpdate(
        key,
        description,
        thrift ->
            thrift.alterTableWithEnvironmentContext(key.database(), key.table(), changed, context),
        () -> Metastore.hasMark(metastore.findTable(TableKey.fromTable(changed)), mark));
  }

  /** The time has whole seconds, so it identifies a version only once its second has passed. */
  private void awaitSecond(long epochSeconds) {
    Duration remaining = Duration.ofMillis(1000 * epochSeconds - System.currentTimeMillis());
    if (!remaining.isPositive() || remaining.compareTo(MAX_CLOCK_WAIT) > 0) {
      return;
    }
    while (Instant.now().getEpochSecond() < epochSeconds) {
      LockSupport.parkNanos(remaining.toNanos());
    }
  }

  /** On a metastore that ignores conditions, only this protects another program's change. */
  private void checkUnchanged(Table current) {
    TableKey key = TableKey.fromTable(current);
    if (!current.equals(metastore.findTable(key))) {
      String message = "Another program has just changed table " + key;
      throw new UncheckedIOException(message, new IOException(message));
    }
  }

  /** An error may answer a request that was applied, or a repetition of it. */
  void applyUpdate(Object subject, MetastoreClient.Update update, BooleanSupplier isApplied) {
    applyUpdate(subject, OTHER_REQUEST, update, isApplied);
  }

  private void applyUpdate(
      Object subject,
      String description,
      MetastoreClient.Update update,
      BooleanSupplier isApplied) {
    String former = getSentRequest();
    try {
      metastore.client().runUpdate(subject, () -> logRequest(description), update);
    } catch (WillowException | UncheckedIOException e) {
      if (isApplied.getAsBoolean()) {
        return;
      }
      if (!(e.getCause() instanceof MetastoreClient.NoReplyException)) {
        logRequest(former);
        checkRejectionTime(e);
      }
      throw e;
    }
  }

  /**
   * Turns {@code failure} into a refusal once the metastore has long failed the job's changes while
   * it answers lookups. It reports a permanent error like an outage of its file system.
   */
  void checkRejectionTime(RuntimeException failure) {
    Map<String, String> intent = new TreeMap<>(log.readIntent());
    if (failure instanceof WillowException || intent.isEmpty()) {
      return;
    }
    long nowSeconds = Instant.now().getEpochSecond();
    if (!(intent.putIfAbsent(REJECTED_SINCE, Long.toString(nowSeconds)) instanceof String since)) {
      log.beginAttempt(HiveConnector.NAME, intent);
    } else if (nowSeconds - Metastore.parseCount(since) > REJECTION_TIMEOUT.toSeconds()) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "%s. It has done so for %d minutes"
              .formatted(failure.getMessage(), REJECTION_TIMEOUT.toMinutes()),
          failure);
    }
  }

  /** Also confirms that this is still the job's driver. */
  private void logRequest(String description) {
    Map<String, String> intent = new TreeMap<>(log.readIntent());
    if (description.equals(intent.put(SENT, description))) {
      var _ = log.readRecord();
    } else {
      log.beginAttempt(HiveConnector.NAME, intent);
    }
  }

  /** Like {@link #checkRepeatable(BiPredicate)}, for an alteration whose mark stays. */
  void checkRepeatable() {
    checkRepeatable((newKey, mark) -> Metastore.hasMark(metastore.findTable(newKey), mark));
  }

  /**
   * Ends the job if its last alteration may still arrive at a metastore that ignores conditions. A
   * repetition would succeed, and the original could then undo later commits.
   *
   * @param isApplied gets the table's new name and the alteration's mark
   */
  void checkRepeatable(BiPredicate<TableKey, String> isApplied) {
    List<String> parts = List.of(getSentRequest().split(" ", 4));
    if (parts.getFirst().equals(ALTERATION)
        && findUnaltered(parts, isApplied) instanceof Table probed
        && !metastore.checksConditions(probed)
        && findUnaltered(parts, isApplied) instanceof Table current) {
      savePendingRequests(current, PendingRequests.addAlteration(current));
      throw new WillowException(
          ErrorCode.COMMIT_OUTCOME_UNKNOWN,
          "The metastore has neither answered nor applied the request to change table %s, and may still apply it, since this version has no conditional requests. %s"
              .formatted(parts.get(1), PendingRequests.formatAdvice(current)));
    }
  }

  private @Nullable Table findUnaltered(
      List<String> parts, BiPredicate<TableKey, String> isApplied) {
    Table current = metastore.findTable(TableKey.parseName(parts.get(1)));
    return isApplied.test(TableKey.parseName(parts.get(2)), parts.get(3)) ? null : current;
  }
}
