package io.willow.connect.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import io.willow.connect.plan.Annotation;
import io.willow.connect.plan.Messages;
import io.willow.connect.plan.PlanIndex;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionRecords;
import io.willow.connect.plan.Sources;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.SessionSettings;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WriteOperation;
import org.jspecify.annotations.Nullable;

/** Records in the session what makes a DataFrame's later actions agree with its first. */
record FrameRecorder(ConnectSession session, ClientCall call) {
  /** Returns {@code queries} with the listings of the paths that {@code plan} reads. */
  SessionQueries recordFrames(SessionQueries queries, Plan plan, SessionSettings settings) {
    Map<String, String> known = SessionRecords.ANNOTATIONS.readRecords(queries.log());
    Map<String, String> added = new LinkedHashMap<>();
    boolean isWrite =
        plan.getCommand().hasWriteOperation()
            || plan.getCommand().hasWriteOperationV2()
            || plan.getCommand().hasMergeIntoTableCommand()
            || plan.getCommand().hasSqlCommand();
    for (Relation relation : listRelations(queries.log(), plan)) {
      String key =
          (relation.hasLimit() ? Annotation.WRITTEN_LIMIT : Annotation.LISTINGS)
              .formatKey(relation);
      if (known.containsKey(key) || added.containsKey(key)) {
        continue;
      }
      if (relation.hasLimit() && isWrite) {
        added.put(key, "");
      } else if (relation.getRead().hasDataSource()
          && encodeListings(queries, relation, settings) instanceof String listings) {
        added.put(key, listings);
      }
    }
    return added.isEmpty() ? queries : queries.withLog(addRecords(queries.log(), added));
  }

  /** Returns null if a later action is to list the paths. The action itself reports an error. */
  private static @Nullable String encodeListings(
      SessionQueries queries, Relation read, SessionSettings settings) {
    ConnectBackend backend = queries.backend();
    try {
      // This checks the user's privileges.
      queries.describeQuery(read);
      List<TableSpec> paths = new Sources(settings).listFiles(read.getRead());
      // A write follows the earlier writers of its inputs, and must read their files.
      if (paths.stream()
          .anyMatch(files -> backend.hasUnfinishedWriter(requireNonNull(files.location())))) {
        return null;
      }
      return String.join(
          ",",
          Lists.map(
              paths,
              files -> requireNonNullElse(backend.encodeListing(files), Annotation.NO_LISTING)));
    } catch (UncheckedIOException _) {
      // A commit may have interrupted the listing, which a job repeats.
      return null;
    } catch (RuntimeException e) {
      if (!RpcException.isStatementError(e)) {
        throw e;
      }
      return null;
    }
  }

  /** Returns {@code log} with the session's records, of which a concurrent request's prevail. */
  SessionLog addRecords(SessionLog log, Map<String, String> added) {
    SequencedMap<String, String> merged = SessionRecords.ANNOTATIONS.readRecords(log);
    changeRecords(
        records -> {
          added.forEach(records::putIfAbsent);
          merged.putAll(records);
        });
    return SessionRecords.ANNOTATIONS.writeRecords(log, merged);
  }

  /** Makes the next action list the paths again that {@code relation} reads. */
  void removeListings(SessionLog log, Relation relation) {
    List<String> keys =
        listRelations(log, SessionQueries.toPlan(relation)).stream()
            .filter(Relation::hasRead)
            .map(Annotation.LISTINGS::formatKey)
            .filter(SessionRecords.ANNOTATIONS.readRecords(log)::containsKey)
            .toList();
    if (!keys.isEmpty()) {
      changeRecords(records -> keys.forEach(records::remove));
    }
  }

  static boolean isRefresh(Relation sql) {
    return StatementTokens.normalizeScript(PlanIndex.getSql(sql).getQuery())
        .matches("(?is)(REFRESH|UNCACHE)\\b.*");
  }

  /** Records which readers belong to a cache, of whose plan the session keeps only a digest. */
  void recordCachedPaths(SessionLog log, Relation cached, String cacheName) {
    Map<String, String> added = new LinkedHashMap<>();
    List<Relation> reads =
        Lists.filter(
            listRelations(log, SessionQueries.toPlan(cached)),
            relation -> relation.getRead().hasDataSource());
    if (reads.isEmpty()) {
      return;
    }
    Sources sources = new Sources(session.replaySettings(log).resolveSettings());
    for (Relation read : reads) {
      added.put(
          Annotation.CACHED_PATHS.formatKey(read) + formatKeySuffix(cacheName),
          String.join(
              "\n",
              Lists.map(
                  sources.listFiles(read.getRead()), files -> requireNonNull(files.location()))));
    }
    addRecords(log, added);
  }

  private static String formatKeySuffix(String cacheName) {
    return "/" + Integer.toHexString(cacheName.hashCode());
  }

  /**
   * As in Spark, the refresh of a cache also refreshes its readers in all other DataFrames. {@code
   * changedLocations} is not called unless a cache has a reader with a listing.
   */
  void removeCachedListings(SessionQueries queries, Supplier<List<String>> changedLocations) {
    Map<String, String> records = SessionRecords.ANNOTATIONS.readRecords(queries.log());
    Set<String> suffixes =
        Set.copyOf(
            Lists.map(
                queries.log().getCachedViews().entries(), cache -> formatKeySuffix(cache.view())));
    Map<String, String> pathsByListingKey = new HashMap<>();
    records.forEach(
        (key, paths) -> {
          int suffixIndex = key.lastIndexOf('/');
          if (key.startsWith(Annotation.CACHED_PATHS.name())
              && suffixes.contains(key.substring(suffixIndex))) {
            pathsByListingKey.put(
                Annotation.LISTINGS.name() + key.substring(key.indexOf('/'), suffixIndex), paths);
          }
        });
    pathsByListingKey.keySet().retainAll(records.keySet());
    if (pathsByListingKey.isEmpty()) {
      return;
    }
    List<String> locations = changedLocations.get();
    pathsByListingKey
        .values()
        .removeIf(
            paths ->
                paths.lines().noneMatch(path -> queries.backend().hasOverlap(path, locations)));
    if (!pathsByListingKey.isEmpty()) {
      changeRecords(changed -> changed.keySet().removeAll(pathsByListingKey.keySet()));
    }
  }

  /**
   * Returns {@code log} for the job that fills {@code cache}. As in Spark, the cache has the files
   * of its readers, except that it lists each path again that the session has written or refreshed.
   */
  SessionLog omitChangedListings(
      SessionLog log, Plan plan, CachedViews.Entry cache, ConnectBackend backend) {
    SequencedMap<String, String> records = SessionRecords.ANNOTATIONS.readRecords(log);
    List<String> changedNames =
        Lists.filter(
            Lists.map(cache.changes(), CachedViews.Change::name), CachedViews::isCatalogName);
    List<Relation> reads =
        Lists.filter(
            listRelations(log, plan),
            relation ->
                relation.hasRead() && records.containsKey(Annotation.LISTINGS.formatKey(relation)));
    if (changedNames.isEmpty() || reads.isEmpty()) {
      return log;
    }
    List<String> locations = backend.listLocations(changedNames);
    Sources sources = new Sources(session.replaySettings(log).resolveSettings());
    for (Relation read : reads) {
      if (sources.listFiles(read.getRead()).stream()
          .anyMatch(files -> backend.hasOverlap(requireNonNull(files.location()), locations))) {
        records.remove(Annotation.LISTINGS.formatKey(read));
      }
    }
    return SessionRecords.ANNOTATIONS.writeRecords(log, records);
  }

  /**
   * Returns the listing of the path that {@code plan} writes in the mode ignore. Returns null for
   * any other plan, and if the path has no listing.
   */
  @Nullable String findListingOfIgnoredPath(SessionQueries queries, Plan plan) {
    WriteOperation write = plan.getCommand().getWriteOperation();
    if (write.getMode() != WriteOperation.SaveMode.SAVE_MODE_IGNORE
        || !(WriteResolver.findPath(write) instanceof String path)) {
      return null;
    }
    String listing =
        encodeListings(
            queries,
            WriteResolver.createRecursiveRead(path),
            session.replaySettings(queries.log()).resolveSettings());
    return Annotation.NO_LISTING.equals(listing) ? null : listing;
  }

  private void changeRecords(Consumer<SequencedMap<String, String>> change) {
    session.updateLog(
        call.createInnerCall(),
        log -> {
          SequencedMap<String, String> records = SessionRecords.ANNOTATIONS.readRecords(log);
          change.accept(records);
          return new ConnectSession.Update(
              SessionRecords.ANNOTATIONS.writeRecords(log, records), "");
        });
  }

  /** Lists the DataFrames in {@code plan} and in the views that it may read. */
  private static List<Relation> listRelations(SessionLog log, Plan plan) {
    return (plan.getRoot().hasCatalog()
            ? Stream.<Message>of()
            : Stream.concat(log.listDependencies(plan).stream(), Stream.of(plan)))
        .flatMap(entry -> Messages.listMessages(entry).stream())
        .filter(Relation.class::isInstance)
        .map(Relation.class::cast)
        .filter(relation -> relation.hasRead() || relation.hasLimit())
        .filter(relation -> relation.getCommon().hasPlanId())
        .toList();
  }
}
