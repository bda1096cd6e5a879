package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.QueryRequest;
import io.willow.columnar.Schema;
import io.willow.connect.plan.ConnectFormat;
import io.willow.connect.service.ConnectBackend;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.leader.CacheExpiry;
import io.willow.coordinator.planning.EncodedStatements;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClientSessions;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.RunSubmitter;
import io.willow.spi.TableSpec;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.migration.SqlMigration;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.script.BranchMarkers;
import io.willow.sql.script.CacheScope;
import io.willow.sql.statement.SqlPlanner;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs the plans of Spark Connect as this cluster's jobs, for one user. */
record ConnectJobs(
    Identity user,
    EventLoopClient access,
    ClusterState state,
    QuerySubmitter submitter,
    RunSubmitter runs,
    QueryRunner queries,
    CheckService checks,
    RequestVariables variables)
    implements ConnectBackend {
  private static final Duration SESSION_RENEWAL_INTERVAL = Duration.ofHours(1);

  /** Sessions share their version registers, or they would evict the fences of other requests. */
  private static final int SESSION_REGISTER_COUNT = 4_096;

  /** {@code parameters} include the queue that the session has set. */
  private record DecodedPayload(JobSpec job, TargetFiles files, Map<String, String> parameters) {}

  @Override
  public boolean storesCaches() {
    return access.callOnLoop(() -> state.getMembers().getFeatureLevel()) >= 9;
  }

  @Override
  public Map<String, String> getDefaultSettings() {
    Map<String, String> settings = new HashMap<>(submitter.getCurrentDefaults());
    settings.putAll(variables.mergeVariables(Map.of(), Map.of()));
    return settings;
  }

  @Override
  public StoredSession readSession(String sessionId) {
    access.commit(new Command.Barrier());
    String id = qualifySessionId(sessionId);
    // A version from before the state can only make the next save fail.
    long version = readVersion(id);
    if (!(access.callOnLoop(() -> state.getClientSessions().findSession(id))
        instanceof ClientSessions.Entry session)) {
      return new StoredSession(null, version);
    }
    if (System.currentTimeMillis() - session.savedAtMillis()
        > SESSION_RENEWAL_INTERVAL.toMillis()) {
      access.commit(new Command.RenewClientSession(id));
    }
    return new StoredSession(session.state(), version);
  }

  @Override
  public boolean trySaveSession(String sessionId, long version, String sessionState) {
    String id = qualifySessionId(sessionId);
    long newVersion = UUID.randomUUID().getLeastSignificantBits();
    access.commit(
        new Command.CompareAndSet(
            Map.of(formatVersionKey(id), version),
            Map.of(formatVersionKey(id), newVersion),
            List.of(new Command.SaveClientSession(id, sessionState))));
    return readVersion(id) == newVersion;
  }

  private long readVersion(String id) {
    return access.callOnLoop(() -> state.getJobs().getFences().getValue(formatVersionKey(id)));
  }

  private static String formatVersionKey(String id) {
    return "session/" + Math.floorMod(id.hashCode(), SESSION_REGISTER_COUNT);
  }

  private String qualifySessionId(String sessionId) {
    return user.isAdministrator() ? sessionId : user.userName() + "/" + sessionId;
  }

  @Override
  public Schema describeQuery(Payload query) {
    return checks.describeQuery(
        user, decodeQuery(query).job(), variables.mergeVariables(Map.of(), Map.of()));
  }

  @Override
  public @Nullable String encodeListing(TableSpec files) {
    return checks.catalogs().getFileConnector().encodeListing(files);
  }

  @Override
  public boolean isView(String name) {
    return access.callOnLoop(() -> state.getCatalog().findTable(name)) instanceof TableVersion table
        && table.definition() instanceof TableDefinition.View;
  }

  @Override
  public @Nullable String findViewText(String name) {
    return access.callOnLoop(() -> state.getCatalog().findTable(name)) instanceof TableVersion table
            && table.definition() instanceof TableDefinition.View view
            && !SqlMigration.needsRewrite(view.sql(), view.semanticsVersion())
        ? view.sql()
        : null;
  }

  @Override
  public boolean hasUnfinishedWriter(String location) {
    LocationLock read = createReadLock(location);
    return access.callOnLoop(state.getJobs()::listUnfinishedJobs).stream()
        .anyMatch(job -> read.isWrittenBy(job.spec().locks().locations()));
  }

  private LocationLock createReadLock(String location) {
    return new LocationLock("", checks.catalogs().resolveLocation(location), false);
  }

  @Override
  public List<String> listWrittenLocations(Payload write) {
    DecodedPayload decoded = decodePayload(write);
    return submitter.addLocks(decoded.job(), decoded.files()).locks().locations().stream()
        .filter(LocationLock::isWrite)
        .map(LocationLock::location)
        .toList();
  }

  @Override
  public List<String> listLocations(List<String> names) {
    JobSpec reader = new JobSpec("", new JobSpec.Sql(""), null, names, 0);
    return submitter.addLocks(reader, TargetFiles.NONE).locks().locations().stream()
        .map(LocationLock::location)
        .toList();
  }

  @Override
  public long getLogTimeMillis() {
    return access.callOnLoop(state::getLastEntryMillis);
  }

  @Override
  public boolean hasOverlap(String location, List<String> others) {
    LocationLock read = createReadLock(location);
    return others.stream().anyMatch(other -> read.findOverlap(createReadLock(other)) != null);
  }

  @Override
  public CacheScope.NameKind findNameKind(String name) {
    return submitter.findNameKind(name);
  }

  @Override
  public Result executeQuery(String requestId, Payload query) {
    DecodedPayload decoded = decodeQuery(query);
    Map<String, String> parameters = new HashMap<>(decoded.parameters());
    parameters.put(SqlPlanner.NUMERIC_TIMES, "true");
    QueryRunner.TypedResult result =
        Caller.callAs(
            user,
            () ->
                queries.executeSelect(new QueryRequest(requestId, "", parameters), decoded.job()));
    return new Result(result.schema(), result.rows());
  }

  @Override
  public void executeWrite(String requestId, Payload write) {
    DecodedPayload decoded = decodePayload(write);
    // The id alone identifies the request, since a second copy may find other pivot values.
    ScopedValue.where(Caller.CURRENT, new Caller(user, requestId, () -> true))
        .run(
            () ->
                submitter.executeJob(
                    submitter.getRequests().openFence(requestId),
                    requestId,
                    requestId,
                    decoded.job(),
                    decoded.files(),
                    decoded.parameters()));
  }

  @Override
  public boolean isWriteSubmitted(String requestId) {
    access.commit(new Command.Barrier());
    return submitter.getRequests().isSubmitted(requestId);
  }

  @Override
  public boolean isWriteFinished(String requestId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(requestId) instanceof Run run
                ? !(state.getJobs().findJob(run.firstJobId()) instanceof Job job)
                    || job.outcome() != null
                : state.getJobs().getRetention().isExpired(requestId));
  }

  @Override
  public boolean isWriteUncommitted(String requestId) {
    return access.callOnLoop(
        () ->
            state.getJobs().findRun(requestId) instanceof Run run
                && state.getJobs().findJob(run.firstJobId()) instanceof Job job
                && job.outcome() instanceof JobOutcome outcome
                && outcome.isUncommitted());
  }

  @Override
  public void awaitWrite(String requestId) {
    submitter.awaitRun(user, requestId);
  }

  @Override
  public void dropHiddenTable(String table) {
    access.commit(CacheExpiry.createDrop(table, user));
  }

  @Override
  public void cancelRequest(String requestId) {
    try {
      ScopedValue.where(Caller.CURRENT, new Caller(user, null, () -> true))
          .run(() -> runs.cancelRun(requestId));
    } catch (ApiException e) {
      // The attempt has also fenced the submissions that are still to come.
      if (e.getKind() != ApiException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }

  private DecodedPayload decodeQuery(Payload query) {
    DecodedPayload decoded = decodePayload(query);
    if (decoded.job().target() instanceof String target) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "A statement that changes " + target + " must be sent as a command");
    }
    return decoded;
  }

  private DecodedPayload decodePayload(Payload payload) {
    JobSpec.Encoded statement = encodeStatement(payload);
    ParsedStatement parsed = EncodedStatements.decodeStatement(statement, getDefaultSettings());
    Map<String, String> parameters = new HashMap<>(variables.mergeVariables(Map.of(), Map.of()));
    parsed
        .session()
        .getSettings()
        .findValue(QueryRequest.QUEUE)
        .ifPresent(queue -> parameters.put(QueryRequest.QUEUE, queue));
    StatementSummary summary = SqlPlanner.summarizeStatement(parsed);
    return new DecodedPayload(
        QuerySubmitter.createJob(statement, summary), summary.targetFiles(), parameters);
  }

  private static JobSpec.Encoded encodeStatement(Payload payload) {
    JobSpec.Encoded statement =
        EncodedStatements.encodeStatement(
            ConnectFormat.NAME, ConnectFormat.VERSION, payload.bytes(), payload.description());
    return payload.startMillis() instanceof Long startMillis
        ? new JobSpec.Encoded(
            statement.format(),
            statement.formatVersion(),
            statement.payload(),
            BranchMarkers.replaceIndexByStart(statement.description(), startMillis))
        : statement;
  }
}
