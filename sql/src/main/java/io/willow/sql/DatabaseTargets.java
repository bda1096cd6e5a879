package io.willow.sql;

import org.jspecify.annotations.Nullable;

/**
 * The targets of the jobs that create and drop a database. Each is a name in that database that no
 * table can have. A drop conflicts with every job that names anything in its database.
 */
public final class DatabaseTargets {
  private static final String CREATE_SUFFIX = ".$create_database";
  private static final String DROP_SUFFIX = ".$drop_database";

  private DatabaseTargets() {}

  public static String formatCreateTarget(String database) {
    return database + CREATE_SUFFIX;
  }

  public static String formatDropTarget(String database) {
    return database + DROP_SUFFIX;
  }

  public static boolean isCreateTarget(@Nullable String name) {
    return name != null && name.endsWith(CREATE_SUFFIX);
  }

  public static boolean isDropTarget(@Nullable String name) {
    return name != null && name.endsWith(DROP_SUFFIX);
  }

  /** Returns the target of the jobs that create the database of the table {@code name}. */
  public static String findCreateTarget(String name) {
    return formatCreateTarget(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
  }

  /** Returns the target of the jobs that would drop the table {@code name} with its database. */
  public static String findDropTarget(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.'))) + DROP_SUFFIX;
  }
}
