package io.willow.sql;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.function.FunctionDescription;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.node.PlanNode;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableCapability;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.access.Grant;
import io.willow.sql.syntax.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everything besides a statement's text that determines its plan. */
public interface PlanningContext {
  /** Looks up a lower-case name in the job's snapshot of the catalog. */
  Optional<CatalogEntry> findEntry(String name);

  /** Throws {@link io.willow.columnar.WillowException} unless {@code table} is a table. */
  TableSnapshot.Metadata getMetadata(String table);

  /** Returns a name under which this context has an earlier snapshot of {@code table}. */
  String findVersion(String table, SnapshotSelector selector);

  /** Returns a name under which this context has the files at the location of {@code files}. */
  String findFiles(TableSpec files);

  /**
   * Returns whether a write to the directory {@code written} changes the path or pattern {@code
   * read}.
   */
  default boolean changesReadFiles(String written, String read) {
    return written.equals(read);
  }

  TableSnapshot.MetadataRows readMetadataTable(String table, String name);

  /**
   * Returns the names in the catalog, with true for views. Only a statement with the input {@link
   * StatementSummary#CATALOG_LISTING} sees all.
   */
  Map<String, Boolean> listEntries();

  /**
   * Returns the properties of each database in Willow's catalog but the default one, to a statement
   * with the input {@link StatementSummary#CATALOG_LISTING}.
   */
  default Map<String, Map<String, String>> listDatabases() {
    return Map.of();
  }

  /** Like {@link #listEntries}, for the catalog names of the persistent functions. */
  default List<String> listFunctions() {
    return List.of();
  }

  /** Throws unless the cluster runs user code, such as that of the function {@code name}. */
  default void checkUserCodeAllowed(String name) {
    throw UserFunction.createNotAllowedError(name);
  }

  /**
   * Pins the jars of the function {@code name}, and initializes its class in a child process.
   *
   * @param arguments null to skip the initialization, which leaves the result type VOID
   */
  default FunctionDescription describeClass(
      String name,
      UserCode.JavaClass code,
      @Nullable List<Expression> arguments,
      UserFunction.Settings settings) {
    throw new UnsupportedOperationException("This context cannot load " + code.className());
  }

  /**
   * Throws unless the job's user may make the changes of {@code statement}. The methods that look
   * up tables and files check what it reads.
   */
  default void checkStatement(Statement statement) {}

  /** Returns the rows of SHOW GRANTS that the job's user may see. */
  default List<Grant> listGrants(Statement.ShowGrants show) {
    return List.of();
  }

  default List<String> listRoles() {
    return List.of();
  }

  /** Returns the value of {@code current_user()}. */
  String getUserName();

  /** Returns the run's parameters, over the cluster's default settings. */
  Map<String, String> getParameters();

  /** Returns a table name for each of {@link TableSnapshot#listEqualityDeletes}. */
  default List<String> listEqualityDeletes(String table) {
    return List.of();
  }

  /** Returns the tables of a database in an outside catalog; empty for any other database. */
  default List<String> listExternalTables(String database) {
    return List.of();
  }

  /** Like {@link #listExternalTables}, for the views among them. */
  default List<String> listExternalViews(String database) {
    return List.of();
  }

  /** Returns the databases of all outside catalogs. */
  default List<String> listExternalDatabases() {
    return List.of();
  }

  /**
   * Returns the schema that an earlier job logged under {@code key}. It has no fields if there was
   * no table.
   */
  default Optional<Schema> findFormerSchema(String key) {
    return Optional.empty();
  }

  /** Returns {@code names} and the names that they reach through stored views. */
  default Collection<String> expandViews(List<String> names) {
    return names;
  }

  /** Returns the value of {@code now()}. */
  Instant getStartTime();

  /**
   * Returns a value that differs between jobs, and is the same whenever one job is planned again.
   */
  long getRandomSeed();

  /** Returns the default zone of the processes that other engines run on the cluster's hosts. */
  default ZoneId getHostTimeZone() {
    return ZoneOffset.UTC;
  }

  default BroadcastPolicy getBroadcastPolicy() {
    return BroadcastPolicy.DEFAULT;
  }

  /** Returns the fraction of the table's rows that remain after partition and row group pruning. */
  double estimateScannedFraction(PlanNode.Scan scan);

  /** Returns estimates about a column of a table that {@link #findEntry} has returned. */
  ColumnProfile getColumnProfile(String table, Field column);

  /** Adds what the catalog of the new table {@code name} chooses, such as its location. */
  default TableSpec resolveSpec(String name, TableSpec spec) {
    return spec;
  }

  /**
   * Returns the capabilities that the table {@code name} has if it is created with {@code spec}.
   */
  default Set<TableCapability> getCapabilities(String name, TableSpec spec) {
    return Set.of();
  }
}
