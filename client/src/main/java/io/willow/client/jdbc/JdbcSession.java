package io.willow.client.jdbc;

import static java.util.Objects.requireNonNull;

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
import java.util.regex.Pattern;

/**
 * The SET, USE and temporary view statements of a connection, which precede each of its scripts.
 */
final class JdbcSession {
  /** Saves a request for the scripts that cannot change the session. */
  private static final Pattern SESSION_KEYWORD =
      Pattern.compile("(?i)\\b(SET|RESET|USE|VIEW|CACHE|UNCACHE)\\b");

  private static final Pattern ZONE_KEYWORD = Pattern.compile("(?i)TIME\\s*ZONE");

  /** A local time is ambiguous while clocks are set back, so instants are sent in UTC. */
  private static final Map<String, String> RESULT_SETTINGS =
      Map.of("willow.result.timeZone", "UTC");

  /** {@code parameters} has the values that {@code statements} refer to. */
  private record State(String statements, Map<String, String> parameters, ZoneId zone) {}

  /** {@code zone} is the session's time zone. */
  record Result(QueryResult rows, ZoneId zone) {}

  private final WillowClient client;
  private final AtomicLong parameterCount = new AtomicLong();
  private volatile State state = new State("", RESULT_SETTINGS, ZoneOffset.UTC);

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
      return new Result(client.executeQuery(request), current.zone);
    }
    SessionState resolved = client.resolveSession(request);
    String statements = resolved.statements();
    // A connection pool may repeat one SET for each checkout.
    State next =
        statements == null || isRepetition(current.statements, statements)
            ? current
            : new State(
                statements,
                request.parameters(),
                ZONE_KEYWORD.matcher(statements).find()
                    ? ZoneId.of(
                        queryValue(statements, request.parameters(), "current_timezone()"),
                        ZoneId.SHORT_IDS)
                    : ZoneOffset.UTC);
    QueryResult rows =
        resolved.hasJobs()
            ? client.executeQuery(request)
            : new QueryResult(List.of(), InputStream.nullInputStream());
    state = next;
    return new Result(rows, next.zone);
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
    State current = state;
    return queryValue(current.statements, current.parameters, expression);
  }

  private String queryValue(String statements, Map<String, String> parameters, String expression)
      throws IOException {
    try (QueryResult result =
        client.executeQuery(
            new QueryRequest(
                RunIds.generateId(), statements + "SELECT " + expression, parameters))) {
      return requireNonNull(requireNonNull(new ResultRows(result).readRow())[0]);
    }
  }
}
