package io.willow.api;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * A streamed result.
 *
 * @param rows UTF-8 lines, each a JSON array followed by a line feed; reading throws if the result
 *     is incomplete
 */
public record QueryResult(List<ColumnInfo> columns, InputStream rows) implements Closeable {
  @Override
  public void close() throws IOException {
    rows.close();
  }
}
