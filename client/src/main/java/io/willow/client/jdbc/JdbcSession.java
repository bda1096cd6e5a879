package io.willow.client.jdbc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.RunIds;
import io.willow.api.SessionState;
import io.willow.client.ResultRows;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SET, USE and temporary view statements of a connection, which precede each of its scripts.
 */
final class JdbcSession {
  /** Saves a request for the scripts that cannot change the session. */
  private static final Pattern SESSION_KEYWORD =
      Pattern.compile("(?i)\\b(SET|RESET|USE|VIEW|CACHE|UNCACHE)\\b");

  /** A local time is ambiguous while clocks are set back, so instants are sent in UTC. */
  private static final Map<String, String> RESULT_SETTINGS =
      Map.of("willow.result.timeZone", "UTC");

  /**
   * {@code parameters} has the values that {@code statements} refer to. {@code zone} is set on
   * first use.
   */
  private record State(
      String statements, Map<String, String> parameters, AtomicReference<@Nullable ZoneId> zone) {
    State(String statements, Map<String, String> parameters) {
      this(statements, parameters, new AtomicReference<>());
    }
  }

  /** {@code zone} is the session's time zone. */
  record Result(QueryResult rows, ZoneId zone) {}

  private final WillowClient client;
  private final AtomicLong parameterCount = new AtomicLong();
  private volatile State state = new State("", RESULT_SETTINGS);

  JdbcSession(WillowClient client) {
    this.client = client;
  }

  /** Returns a name that no temporary view of this session uses. */
  String allocateParameterName() {
    return "jdbc_" + parameterCount.incrementAndGet();
  }

  /** A script that fails leaves the session unchanged. */
  Result executeScript(String requestId, String sql, Map<String, String> parameters)
      throws IOException {
    State current = state;
    Map<String, String> allParameters = new HashMap<>(current.parameters);
    allParameters.putAll(parameters);
    QueryRequest request = new QueryRequest(requestId, current.statements + sql, allParameters);
    if (!SESSION_KEYWORD.matcher(sql).find()) {
      return createResult(client.executeQuery(request), current);
    }
    SessionState resolved = client.resolveSession(request);
    String statements = resolved.statements();
    // A connection pool may repeat one SET for each checkout.
    State next =
        statements == null || isRepetition(current.statements, statements)
            ? current
            : new State(statements, request.parameters());
    QueryResult rows =
        resolved.hasJobs()
            ? client.executeQuery(request)
            : new QueryResult(List.of(), InputStream.nullInputStream());
    state = next;
    return createResult(rows, next);
  }

  /**
   * The cluster may have a default zone, so only a query can tell. Results without times need none.
   */
  private Result createResult(QueryResult rows, State session) throws IOException {
    if (session.zone.get() == null
        && rows.columns().stream().anyMatch(column -> column.type().matches("TIMESTAMP.*|DATE"))) {
      session.zone.set(ZoneId.of(queryValue(session, "current_timezone()"), ZoneId.SHORT_IDS));
    }
    return new Result(rows, requireNonNullElse(session.zone.get(), ZoneOffset.UTC));
  }

  private static boolean isRepetition(String statements, String extended) {
    if (!extended.startsWith(statements)) {
      return false;
    }
    String added = extended.substring(statements.length());
    return added.isEmpty()
        || (!added.contains("${")
            && added.matches("(?is)(SET|USE)\\s[^;]*;")
            && (";" + statements).endsWith(";" + added));
  }

  String queryValue(String expression) throws IOException {
    return queryValue(state, expression);
  }

  private String queryValue(State session, String expression) throws IOException {
    try (QueryResult result =
        client.executeQuery(
            new QueryRequest(
                RunIds.generateId(),
                session.statements + "SELECT " + expression,
                session.parameters))) {
      return requireNonNull(requireNonNull(new ResultRows(result).readRow())[0]);
    }
  }
}
