package io.willow.sql.syntax;

import io.willow.plan.expression.Expression;
import io.willow.spi.DirectoryMode;
import io.willow.spi.TableChange;
import io.willow.spi.TableSpec;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Securable;
import io.willow.sql.syntax.QueryNode.CommonTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A parsed statement. Table names are lower-case and resolved. */
public sealed interface Statement {
  /** Returns the name that the statement writes. */
  default @Nullable String target() {
    return null;
  }

  /** Returns the query whose rows the statement returns or writes. */
  default @Nullable QueryNode query() {
    return null;
  }

  /** Returns a query with all relations and expressions that the statement evaluates. */
  default @Nullable QueryNode findExpressionRoot() {
    return switch (this) {
      case Explain explain -> explain.explained.findExpressionRoot();
      case ChangeRows change -> change.operands;
      default -> query();
    };
  }

  /** Returns whether the statement is one INSERT clause of {@code FROM source INSERT ...}. */
  default boolean isMultiInsertClause() {
    return query() instanceof QueryNode query
        && query.containsNode(RelationNode.SharedRelation.class::isInstance);
  }

  record Select(QueryNode query) implements Statement {}

  record Explain(Statement explained, boolean analyze) implements Statement {}

  /** With a query, or a location whose files determine it, the schema of {@code spec} is empty. */
  record CreateTable(String target, IfExists ifExists, TableSpec spec, @Nullable QueryNode query)
      implements Statement {}

  /** {@code spec} has the statement's own format, location and properties. */
  record CreateTableLike(String target, IfExists ifExists, String source, TableSpec spec)
      implements Statement {}

  /**
   * @param prefix the SET and USE statements that {@code queryText} needs in later jobs
   * @param columns empty if the view has the query's column names
   * @param mustExist true for ALTER VIEW
   */
  record CreateView(
      String target,
      IfExists ifExists,
      String prefix,
      String queryText,
      List<String> columns,
      boolean mustExist,
      QueryNode query)
      implements Statement {}

  /** {@code columns} is empty if the query supplies every column that has no partition constant. */
  record Insert(
      String target,
      boolean overwrite,
      Map<String, Expression> partitionConstants,
      List<String> partitionColumns,
      List<String> columns,
      boolean byName,
      QueryNode query)
      implements Statement {}

  /**
   * Brings the hidden table {@code target} up to date with the cached view that {@code query}
   * reads.
   */
  record StoreCache(String target, QueryNode query) implements Statement {}

  /** INSERT OVERWRITE DIRECTORY. {@code target} is the name under which queries read the files. */
  record WriteDirectory(String target, TableSpec spec, QueryNode query, DirectoryMode mode)
      implements Statement {}

  /**
   * Deletes the partitions that meet all conditions of any list; an empty list matches every row.
   */
  record DeletePartitions(
      String target, List<List<PartitionCondition>> partitions, boolean isTruncate)
      implements Statement {}

  /** {@code operator} is a comparison; {@code =} is IS_NOT_DISTINCT_FROM, since it matches NULL. */
  record PartitionCondition(String column, Operator operator, Expression value) {}

  /** MSCK REPAIR TABLE or RECOVER PARTITIONS. {@code isSync} stands for SYNC PARTITIONS. */
  record RecoverPartitions(String target, boolean isSync) implements Statement {}

  /** Adds partitions, which the maps name completely. An empty location is the default one. */
  record AddPartitions(
      String target,
      Map<Map<String, Expression>, String> locations,
      TableChange.ExistingPartition ifExists)
      implements Statement {}

  /**
   * MERGE, or a DELETE or UPDATE, which has no source and one clause in {@code matched}.
   *
   * @param qualifier the name by which expressions refer to the target
   * @param operands a query with all parts of the statement, only for finding its inputs
   */
  record ChangeRows(
      String target,
      String qualifier,
      List<CommonTable> commonTables,
      @Nullable MergeSource source,
      List<RowClause> matched,
      List<RowClause> notMatched,
      List<RowClause> notMatchedBySource,
      QueryNode operands)
      implements Statement {}

  /**
   * Without a {@code condition}, as in REPLACE WHERE, all rows are inserted, and the target's are
   * changed as without a source. Their columns are then matched by position, unless {@code byName}.
   */
  record MergeSource(
      RelationNode relation, String qualifier, @Nullable ExpressionNode condition, boolean byName) {
    public MergeSource(
        RelationNode relation, String qualifier, @Nullable ExpressionNode condition) {
      this(relation, qualifier, condition, false);
    }
  }

  /** One WHEN clause. Only {@code ASSIGN} has assignments. */
  record RowClause(@Nullable ExpressionNode condition, Action action, List<SetItem> assignments) {
    public enum Action {
      DELETE,
      ASSIGN,
      /** UPDATE SET * or INSERT *. */
      COPY_SOURCE
    }
  }

  /** {@code path} is an optional qualifier, a column and struct fields. */
  record SetItem(List<String> path, ExpressionNode value) {}

  record ChangeTable(String target, TableChange change) implements Statement {}

  /** DROP COLUMN, which the planner turns into a {@link TableChange} once it knows the columns. */
  record DropColumns(String target, List<List<String>> paths, boolean ifExists)
      implements Statement {}

  /** CALL, with its arguments other than the table by lower-case name. */
  record CallProcedure(String target, Procedure procedure, Map<String, ExpressionNode> arguments)
      implements Statement {}

  /** Iceberg's maintenance procedures, with their parameters after {@code table}. */
  enum Procedure {
    ROLLBACK_TO_SNAPSHOT("snapshot_id"),
    SET_CURRENT_SNAPSHOT("snapshot_id"),
    ROLLBACK_TO_TIMESTAMP("timestamp"),
    REWRITE_DATA_FILES("strategy", "sort_order", "options", "where"),
    REWRITE_POSITION_DELETE_FILES("options", "where"),
    REWRITE_MANIFESTS("use_caching"),
    EXPIRE_SNAPSHOTS(
        "older_than",
        "retain_last",
        "max_concurrent_deletes",
        "stream_results",
        "snapshot_ids",
        "clean_expired_metadata"),
    REMOVE_ORPHAN_FILES(
        "older_than",
        "location",
        "dry_run",
        "max_concurrent_deletes",
        "stream_results",
        "prefix_listing");

    public final List<String> parameters;

    Procedure(String... parameters) {
      this.parameters = List.of(parameters);
    }
  }

  /** {@code text} is the form in which the catalog stores the function. */
  record CreateFunction(String target, IfExists ifExists, String text) implements Statement {}

  record ShowFunctions(
      String database, String pattern, boolean includesUserFunctions, boolean includesBuiltins)
      implements Statement {}

  /** {@code name} is as in a call. */
  record DescribeFunction(String name) implements Statement {}

  /** The catalog stores a function as a {@code view}. */
  record Drop(String target, boolean view, boolean ifExists) implements Statement {}

  /** {@code properties} include the clauses COMMENT and LOCATION. */
  record CreateDatabase(String target, String name, Map<String, String> properties)
      implements Statement {}

  record DropDatabase(String target, String name, boolean cascade) implements Statement {}

  /** GRANT, REVOKE, CREATE ROLE or DROP ROLE. All {@code changes} are about {@code securable}. */
  record ChangeAccess(String target, Securable securable, List<AccessChange> changes)
      implements Statement {}

  /** Each argument that is not null narrows the list. */
  record ShowGrants(@Nullable String principal, @Nullable Securable securable)
      implements Statement {}

  record ShowRoles() implements Statement {}

  /** A statement about the names in the catalog. {@code pattern} is that of LIKE. */
  record InspectCatalog(InspectCatalog.Kind kind, String database, String pattern)
      implements Statement {
    public enum Kind {
      SHOW_DATABASES,
      SHOW_TABLES,
      SHOW_TABLE_EXTENDED,
      SHOW_VIEWS,
      DESCRIBE_DATABASE,
      DESCRIBE_DATABASE_EXTENDED
    }
  }

  /**
   * DESCRIBE or SHOW of one table.
   *
   * @param table null for DESCRIBE of a query or a temporary view
   * @param query has the columns of what is described
   */
  record InspectTable(InspectTable.Kind kind, @Nullable String table, QueryNode query)
      implements Statement {
    public enum Kind {
      DESCRIBE,
      DESCRIBE_EXTENDED,
      SHOW_COLUMNS,
      SHOW_PARTITIONS,
      SHOW_PROPERTIES,
      SHOW_CREATE_TABLE
    }
  }
}
