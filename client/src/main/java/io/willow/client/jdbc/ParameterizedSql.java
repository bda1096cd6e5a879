package io.willow.client.jdbc;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement with {@code ?} markers, and the values that are set for them. */
final class ParameterizedSql {
  /**
   * Raw strings, strings, quoted names and line comments as Spark's lexer has them, or a delimiter.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\b[rR](?:'[^']*+'|\"[^\"]*+\")|'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*+`|--(?:\\\\\n|[^\r\n])*+|/\\*|\\?",
          Pattern.DOTALL);

  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  /** {@code parameters} has the values of the named parameters of {@code sql}. */
  record BoundSql(String sql, Map<String, String> parameters) {}

  private final List<String> fragments = new ArrayList<>();
  private final Map<Integer, SqlValue> values = new HashMap<>();

  ParameterizedSql(String sql) {
    Matcher token = TOKEN.matcher(sql);
    int fragmentStart = 0;
    for (int offset = 0; token.find(offset); ) {
      offset = token.group().equals("/*") ? findCommentEnd(sql, token.start()) : token.end();
      if (token.group().equals("?")) {
        fragments.add(sql.substring(fragmentStart, token.start()));
        fragmentStart = offset;
      }
    }
    fragments.add(sql.substring(fragmentStart));
  }

  /** Comments nest. */
  private static int findCommentEnd(String sql, int start) {
    Matcher delimiter = COMMENT_DELIMITER.matcher(sql).region(start, sql.length());
    for (int depth = 0; delimiter.find(); ) {
      depth += delimiter.group().equals("/*") ? 1 : -1;
      if (depth == 0) {
        return delimiter.end();
      }
    }
    return sql.length();
  }

  int getParameterCount() {
    return fragments.size() - 1;
  }

  void setValue(int index, SqlValue value) throws SQLException {
    if (index < 1 || index > getParameterCount()) {
      throw new SQLException(
          "parameter " + index + " is outside 1 to " + getParameterCount(), "07009");
    }
    values.put(index, value);
  }

  void clearValues() {
    values.clear();
  }

  BoundSql bindValues(Supplier<String> nameAllocator) throws SQLException {
    StringBuilder sql = new StringBuilder(fragments.get(0));
    Map<String, String> parameters = new HashMap<>();
    for (int index = 1; index < fragments.size(); index++) {
      SqlValue value = values.get(index);
      if (value == null) {
        throw new SQLException("parameter " + index + " has no value", "07001");
      }
      String expression = value.template();
      if (value.text() != null) {
        String name = nameAllocator.get();
        parameters.put(name, value.text());
        expression = expression.replace("?", ":" + name);
      }
      // The spaces keep "1-?" with a negative value from starting a comment.
      sql.append(' ').append(expression).append(' ').append(fragments.get(index));
    }
    return new BoundSql(sql.toString(), parameters);
  }
}
