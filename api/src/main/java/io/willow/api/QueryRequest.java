package io.willow.api;

import java.util.Map;

/**
 * One interactive statement.
 *
 * @param id the idempotency key, chosen by the client
 */
public record QueryRequest(String id, String sql, Map<String, String> parameters) {
  public QueryRequest {
    Json.requireField(id, "id");
    Json.requireField(sql, "sql");
    parameters = Json.copyStrings(parameters, "parameters");
  }
}
