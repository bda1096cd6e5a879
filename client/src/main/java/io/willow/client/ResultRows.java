package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.willow.api.QueryResult;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Parses a streamed result one row at a time. */
public final class ResultRows {
  private ResultRows() {}

  /** Numbers keep their exact text. Iteration throws UncheckedIOException if the stream breaks. */
  public static Iterator<JsonArray> iterateRows(QueryResult result) {
    return new BufferedReader(new InputStreamReader(result.rows(), UTF_8))
        .lines()
        .map(line -> JsonParser.parseString(line).getAsJsonArray())
        .iterator();
  }

  /** Returns a scalar's text, a nested value's JSON, or null for NULL. */
  public static @Nullable String formatValue(JsonElement value) {
    if (value.isJsonNull()) {
      return null;
    }
    return value.isJsonPrimitive() ? value.getAsString() : value.toString();
  }
}
