package io.willow.sql.parser;

import io.willow.columnar.Field;
import io.willow.plan.Expression;
import io.willow.sql.PlannedStatement.IfExists;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A parsed statement. Table names are lower-case. */
public sealed interface Statement {
  default @Nullable String target() {
    return null;
  }

  default @Nullable ParsedQuery query() {
    return null;
  }

  record Select(ParsedQuery query) implements Statement {}

  record Explain(ParsedQuery query, boolean analyze) implements Statement {}

  /** Has either a query or column definitions. */
  record CreateTable(
      String target,
      IfExists ifExists,
      List<Field> columns,
      List<String> partitionColumns,
      @Nullable ParsedQuery query)
      implements Statement {}

  record CreateView(String target, IfExists ifExists, String text, ParsedQuery query)
      implements Statement {}

  /** {@code columns} is empty if the query supplies every column that has no partition constant. */
  record Insert(
      String target,
      boolean overwrite,
      Map<String, Expression> partitionConstants,
      List<String> columns,
      ParsedQuery query)
      implements Statement {}

  record Drop(String target, boolean view, boolean ifExists) implements Statement {}
}
