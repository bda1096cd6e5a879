package io.willow.connect.service;

import io.willow.columnar.Schema;
import io.willow.spi.TableSpec;
import io.willow.sql.script.CacheScope;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the service needs of its coordinator. Methods block, are thread-safe, and throw {@link
 * io.willow.api.ApiException} or {@link io.willow.columnar.WillowException}.
 */
public interface ConnectBackend {
  /**
   * A statement in the {@link io.willow.connect.plan.ConnectFormat}.
   *
   * @param description what lists of jobs show of it
   * @param startMillis the value of {@code now()}; null for the start of its job
   */
  record Payload(byte[] bytes, String description, @Nullable Long startMillis) {}

  /** {@code rows} are lines of JSON arrays, in which dates, times and intervals are numbers. */
  record Result(Schema schema, InputStream rows) implements Closeable {
    @Override
    public void close() throws IOException {
      rows.close();
    }
  }

  /** {@code state} is null if the session does not exist. */
  record StoredSession(@Nullable String state, long version) {}

  /** Returns whether each coordinator has a release that stores the caches of a session. */
  boolean storesCaches();

  /** Returns the cluster's {@code spark.sql} settings. */
  Map<String, String> getDefaultSettings();

  /** Returns the latest state that any coordinator has saved, and keeps it from expiring. */
  StoredSession readSession(String sessionId);

  /**
   * Replicates {@code state} unless the session has been saved since it had {@code version}. An
   * empty state deletes the session.
   *
   * @return true only if the state was saved; false may also mean that it was saved and replaced
   */
  boolean trySaveSession(String sessionId, long version, String state);

  /** Binds a query against the latest catalog, and runs nothing. */
  Schema describeQuery(Payload query);

  /** See {@link io.willow.spi.FileConnector#encodeListing}. It checks no privilege. */
  @Nullable String encodeListing(TableSpec files);

  /** Returns whether Willow's catalog has the view {@code name}. It checks no privilege. */
  boolean isView(String name);

  /** Returns null unless Willow's catalog has the view {@code name} in today's syntax. */
  @Nullable String findViewText(String name);

  /** Returns whether an unfinished job writes files at {@code location}. */
  boolean hasUnfinishedWriter(String location);

  /** Returns the locations of the files that the job of {@code write} would change. */
  List<String> listWrittenLocations(Payload write);

  /** Returns the locations of the files behind {@code names}, which are tables, views or paths. */
  List<String> listLocations(List<String> names);

  /** Returns a time that precedes the start of each later job. */
  long getLogTimeMillis();

  /** Returns whether a file can be at {@code location} and at one of {@code others}. */
  boolean hasOverlap(String location, List<String> others);

  CacheScope.NameKind findNameKind(String name);

  /** The caller closes the result. One request may run several queries. */
  Result executeQuery(String requestId, Payload query);

  /** Returns once the request's only write has committed, whichever call has submitted it. */
  void executeWrite(String requestId, Payload write);

  /** Returns whether any coordinator has logged a write of the request. */
  boolean isWriteSubmitted(String requestId);

  /** Returns whether this coordinator knows that the request's write has ended. */
  boolean isWriteFinished(String requestId);

  /** Returns whether the request's write has ended, and certainly without a commit. */
  boolean isWriteUncommitted(String requestId);

  /** Like {@link #executeWrite}, for a write that {@link #isWriteSubmitted}. */
  void awaitWrite(String requestId);

  /** Starts to drop the hidden table of a checkpoint or cache, after the jobs that read it. */
  void dropHiddenTable(String table);

  /** Cancels the request's jobs, including any that it has yet to submit. */
  void cancelRequest(String requestId);
}
