package io.willow.sql.parser;

import io.willow.columnar.Field;
import io.willow.plan.Expression;
import io.willow.sql.PlannedStatement.IfExists;
import io.willow.sql.logical.Lists;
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

  /** Returns the names of the tables and views that the statement reads. */
  default List<String> listInputs() {
    ParsedQuery query = query();
    return query == null ? List.of() : query.listTableNames();
  }

  record Select(ParsedQuery query) implements Statement {}

  record Explain(Statement explained, boolean analyze) implements Statement {
    /** The target of an INSERT is read, for its columns. */
    @Override
    public List<String> listInputs() {
      return explained instanceof Insert insert
          ? Lists.union(insert.listInputs(), List.of(insert.target))
          : explained.listInputs();
    }
  }

  /** Has either a query or column definitions. */
  record CreateTable(
      String target,
      IfExists ifExists,
      List<Field> columns,
      List<String> partitionColumns,
      @Nullable ParsedQuery query)
      implements Statement {}

  record CreateTableLike(String target, IfExists ifExists, String source) implements Statement {
    @Override
    public List<String> listInputs() {
      return List.of(source);
    }
  }

  /** {@code columns} is empty if the files at {@code path} determine them. */
  record AttachTable(String target, IfExists ifExists, List<Field> columns, String path)
      implements Statement {}

  /**
   * Deletes the partitions that have all of {@code partitionConstants}, or every row if it is
   * empty.
   */
  record DeletePartitions(String target, Map<String, Expression> partitionConstants)
      implements Statement {}

  enum InsertMode {
    APPEND,
    /** Replaces the partitions that receive rows, or the one that the constants name completely. */
    DYNAMIC_OVERWRITE,
    /** Replaces every partition that has the statement's partition constants. */
    STATIC_OVERWRITE
  }

  /**
   * @param prefix the SET and USE statements that {@code queryText} needs in later jobs
   * @param columns empty if the view has the query's column names
   */
  record CreateView(
      String target,
      IfExists ifExists,
      String prefix,
      String queryText,
      List<String> columns,
      ParsedQuery query)
      implements Statement {}

  /** {@code columns} is empty if the query supplies every column that has no partition constant. */
  record Insert(
      String target,
      InsertMode mode,
      Map<String, Expression> partitionConstants,
      List<String> columns,
      boolean byName,
      ParsedQuery query)
      implements Statement {}

  record Drop(String target, boolean view, boolean ifExists) implements Statement {}
}
