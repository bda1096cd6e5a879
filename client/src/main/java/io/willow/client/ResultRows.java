package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.willow.api.QueryResult;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Iterator;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a streamed result one row at a time. */
public final class ResultRows {
  private static final int CHUNK_CHARACTERS = 16_384;

  private ResultRows() {}

  /** Numbers keep their exact text. Iteration throws UncheckedIOException if the stream breaks. */
  public static Iterator<JsonArray> iterateRows(QueryResult result) {
    Iterator<String> lines =
        new BufferedReader(new InputStreamReader(result.rows(), UTF_8)).lines().iterator();
    return Stream.generate(() -> parseChunk(lines))
        .takeWhile(chunk -> !chunk.isEmpty())
        .flatMap(chunk -> chunk.asList().stream())
        .map(JsonElement::getAsJsonArray)
        .iterator();
  }

  /** Creating a parser costs more than parsing a short row, so one parser reads many. */
  private static JsonArray parseChunk(Iterator<String> lines) {
    StringJoiner chunk = new StringJoiner(",", "[", "]");
    while (chunk.length() < CHUNK_CHARACTERS && lines.hasNext()) {
      chunk.add(lines.next());
    }
    return JsonParser.parseString(chunk.toString()).getAsJsonArray();
  }

  /** Returns a scalar's text, a nested value's JSON, or null for NULL. */
  public static @Nullable String formatValue(JsonElement value) {
    if (value.isJsonNull()) {
      return null;
    }
    return value.isJsonPrimitive() ? value.getAsString() : value.toString();
  }
}
