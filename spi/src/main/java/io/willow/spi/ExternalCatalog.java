package io.willow.spi;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A catalog outside the cluster, from the settings {@code catalog.NAME.*}. Thread-safe.
 *
 * <p>Names are lower-case and resolved: {@code catalog.database.table}, or in the {@link
 * #DEFAULT_NAME default catalog} {@code database.table} and {@code table}.
 */
public interface ExternalCatalog {
  /** The catalog of this name has the names without a catalog that Willow's own catalog lacks. */
  String DEFAULT_NAME = "spark_catalog";

  /** The property of a table or view with the id of the job that has created it. */
  String CREATOR_PROPERTY = "willow.creator";

  String getName();

  /**
   * Returns a text that differs between the table or view {@code name} and a later one of that
   * name, or null if there is none. It is the {@link #CREATOR_PROPERTY}, if the entry has one.
   */
  @Nullable String findIdentity(String name);

  /**
   * Returns null for a view and for a name that does not exist.
   *
   * @param pinnedVersions by table, the version that the job has read; a first load may add it
   */
  @Nullable TableSnapshot loadTable(
      String name, Map<String, String> pinnedVersions, PinnedListings listings, JobContext job);

  /** Throws if {@code sql} may mean another table than the lower-case {@code name}. */
  default void checkSpellings(String name, Supplier<String> sql) {}

  /** Returns true if {@code name} exists although {@link #loadTable} may fail or return null. */
  default boolean hasUnloadedEntry(String name) {
    return false;
  }

  default @Nullable ExternalView findView(String name) {
    return null;
  }

  /** Describes {@code names}, also those that do not exist yet, in few requests. */
  default Map<String, ExternalEntry> describeEntries(Collection<String> names) {
    return Map.of();
  }

  /** Includes the views. */
  List<String> listTables(String database);

  default List<String> listViews(String database) {
    return List.of();
  }

  List<String> listDatabases();

  /** Like {@link #listDatabases}, with the nested ones. */
  default List<String> listAllDatabases() {
    return listDatabases();
  }

  /** Adds what the catalog chooses for a new table, such as its location, to {@code spec}. */
  default TableSpec resolveSpec(String name, TableSpec spec) {
    return spec;
  }

  /** Returns the capabilities of a table that is created with {@code spec}. */
  Set<TableCapability> getCapabilities(TableSpec spec);

  /** {@code spec} is based on a result of {@link #resolveSpec}. */
  Transaction beginCreate(String name, TableSpec spec, boolean mayReplace, JobContext job);

  Transaction beginDrop(String name, JobContext job);

  /** Returns whether the catalog stores the views of its databases. Otherwise Willow's does. */
  default boolean storesViews() {
    return false;
  }

  /** Creates or replaces a view, if the catalog {@link #storesViews}. */
  default Transaction beginCreateView(String name, ExternalView view, JobContext job) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a database exists only after CREATE DATABASE, and not through its tables. */
  default boolean storesDatabases() {
    return false;
  }

  /** Returns the parent of the default directories of new tables, or null if none is known. */
  default @Nullable String findDatabaseLocation(String database) {
    return null;
  }

  /** This and the next two methods need a catalog that {@link #storesDatabases}. */
  default boolean hasDatabase(String database) {
    throw new UnsupportedOperationException();
  }

  /** {@code properties} may have {@code comment} and {@code location}. */
  default Transaction beginCreateDatabase(
      String database, Map<String, String> properties, JobContext job) {
    throw new UnsupportedOperationException();
  }

  /** Refuses a database that has tables. */
  default Transaction beginDropDatabase(String database, JobContext job) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether the entry {@code name} shows the job's commit. */
  boolean isCommitted(String name, JobContext job);

  /** Returns whether the job's output {@code directory} certainly has no committed file. */
  boolean isUncommitted(String name, JobContext job, String directory);
}
