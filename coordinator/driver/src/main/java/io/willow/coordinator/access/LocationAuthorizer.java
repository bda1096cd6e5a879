package io.willow.coordinator.access;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.TableLocations;
import io.willow.filesystem.FileStores;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps paths and tables from bypassing each other's privileges. A path needs a privilege on its
 * location, and one on each table whose files it reaches.
 */
public record LocationAuthorizer(Privileges privileges, TableLocations tables) {
  /** Such as Iceberg's {@code write.data.path} and Avro's {@code avro.schema.url}. */
  private static final Pattern LOCATION_PROPERTY = Pattern.compile("(?is).*(path|location|ur[il])");

  /** No file system opens these, so a property such as {@code doc_url} may have one. */
  private static final Pattern SERVICE_URL = Pattern.compile("(?is)(https?|jdbc):.*");

  private static final Pattern READ_PROPERTY =
      Pattern.compile("(?i)avro\\.?schema\\.?url|basepath");

  /** File systems disagree on whether these are resolved before or after links, or at all. */
  private static final Pattern PARENT_SEGMENT = Pattern.compile("(^|/)\\s*\\.\\.\\s*(/|$)");

  /** {@code privilege} is SELECT or MODIFY. */
  void checkPath(String location, Privilege privilege) {
    checkLocation(location, privilege, privilege, "");
  }

  /**
   * Checks the {@code location} that a statement gives {@code table}. The table's owner can write
   * and share those files, so other tables with them must have the same owner.
   */
  void checkDeclaration(String location, String table) {
    if (location.endsWith(".metadata.json")) {
      throw createRegistrationError();
    }
    checkLocation(location, Privilege.MODIFY, Privilege.OWNERSHIP, table);
  }

  /** Checks the locations among the options of {@code table}, which is empty for a path. */
  void checkProperties(Map<String, String> properties, String table) {
    properties.forEach(
        (key, value) -> {
          if (key.equalsIgnoreCase("metadata_location")) {
            throw createRegistrationError();
          } else if (READ_PROPERTY.matcher(key).matches()) {
            // A base path only names partition columns.
            if (!key.equalsIgnoreCase("basepath")) {
              checkPath(value, Privilege.SELECT);
            }
          } else if (LOCATION_PROPERTY.matcher(key).matches()
              && value.contains("/")
              && !SERVICE_URL.matcher(value).matches()) {
            checkDeclaration(value, table);
          }
        });
  }

  private static WillowException createRegistrationError() {
    return Privileges.createError(
        "only the administrator can register an existing Iceberg table, since its metadata can name any file");
  }

  /**
   * Makes the checks of a job's write to {@code location} that need no search for links.
   *
   * @param target the job's table or database, or the path itself
   */
  public void checkWriteLock(String location, String target) {
    checkResolved(
        location,
        resolveChecked(location),
        Privilege.MODIFY,
        target.contains("/") ? Privilege.MODIFY : Privilege.OWNERSHIP,
        target);
  }

  /**
   * Returns a check of each location that a job reaches through {@code table}. A link or Iceberg's
   * metadata can lead outside the table's {@code directories}, and such a location counts as a
   * path.
   */
  Consumer<String> createTableCheck(String table, List<String> directories, Privilege privilege) {
    List<String> prefixes =
        directories.stream()
            .map(directory -> resolveLocation(privileges.catalogs(), directory))
            .map(LocationLock::getLiteralPrefix)
            .toList();
    return location -> {
      String resolved = resolveChecked(location);
      if (prefixes.stream().noneMatch((resolved + "/")::startsWith)
          && listOverlappingTables(resolved, /* isAboveOnly= */ true).stream()
              .noneMatch(names -> names.contains(table))) {
        try {
          checkResolved(resolved, resolved, privilege, privilege, table);
        } catch (WillowException denied) {
          throw new WillowException(
              denied.code(),
              "%s. Table %s uses that location outside its own directories, through a link or its metadata"
                  .formatted(denied.getMessage(), table),
              denied);
        }
      }
    };
  }

  private void checkLocation(
      String location, Privilege privilege, Privilege tablePrivilege, String exemptTable) {
    String resolved = resolveChecked(location);
    // First, so that no directory is searched for links without a privilege.
    checkResolved(location, resolved, privilege, tablePrivilege, exemptTable);
    for (String target :
        privileges
            .catalogs()
            .getFileConnector()
            .createLinkFinder()
            .listTargets(resolved, RowScope.ALL, false)) {
      checkResolved(location, target, privilege, tablePrivilege, exemptTable);
    }
  }

  private String resolveChecked(String location) {
    if (!FileStores.isLocation(location)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, FileStores.describeInvalidLocation(location));
    }
    if (PARENT_SEGMENT.matcher(location).find()) {
      throw Privileges.createError("only the administrator can use '..' in the path " + location);
    }
    return resolveLocation(privileges.catalogs(), location);
  }

  private void checkResolved(
      String location,
      String resolved,
      Privilege privilege,
      Privilege tablePrivilege,
      String exemptTable) {
    privileges.checkPrivilege(privilege, getDirectory(resolved));
    checkBackups(location, resolved, privilege);
    for (List<String> names : listOverlappingTables(resolved, /* isAboveOnly= */ false)) {
      if (names.stream()
          .noneMatch(
              name ->
                  name.equals(exemptTable)
                      || privileges.hasPrivilege(tablePrivilege, Securable.ofTable(name)))) {
        throw Privileges.createError(
            "%s overlaps the files of table %s, on which user %s needs %s"
                .formatted(
                    location,
                    Collections.min(names),
                    privileges.user().userName(),
                    tablePrivilege));
      }
    }
  }

  /** A backup has the rows of all managed tables, so no grant above its location covers it. */
  private void checkBackups(String location, String resolved, Privilege privilege) {
    String path = getDirectory(resolved).name();
    for (String stored : privileges.control().listBackupLocations()) {
      String backup = resolveLocation(privileges.catalogs(), stored);
      Securable inner =
          new Securable(Securable.Kind.LOCATION, path.length() > backup.length() ? path : backup);
      if (LocationLock.mayOverlap(resolved, backup)
          && !(privileges.findGrant(privileges.user().userName(), privilege, inner)
                  instanceof Grant grant
              && grant.securable().name().length() >= backup.length())) {
        throw Privileges.createError(
            "%s overlaps the backups in %s, which only a grant on that location or below it covers"
                .formatted(location, stored));
      }
    }
  }

  /** Groups the tables with one location. Each gives access to the same files, so one suffices. */
  private Collection<List<String>> listOverlappingTables(String location, boolean isAboveOnly) {
    return Stream.concat(
            tables.listOverlappingTables(location, this::listLocations).stream(),
            privileges
                .catalogs()
                .getExternalLocations()
                .listOverlappingTables(location, tables)
                .stream())
        .filter(
            table ->
                !isAboveOnly
                    || (location + "/").startsWith(LocationLock.getLiteralPrefix(table.location())))
        .collect(
            Collectors.groupingBy(
                LocationLock::location,
                TreeMap::new,
                Collectors.mapping(LocationLock::name, Collectors.toList())))
        .values();
  }

  List<String> listLocations(TableRecord record) {
    return Stream.concat(
            privileges.catalogs().getFileConnector().listLocations(record).stream(),
            TableRecord.listDirectories(record.properties()).stream())
        .distinct()
        .map(location -> resolveLocation(privileges.catalogs(), location))
        .toList();
  }

  /** Returns the same text for all spellings of {@code location}. */
  public static String resolveLocation(CatalogManager catalogs, String location) {
    return catalogs.resolveLocation(TableScope.formatPathName(location));
  }

  /** Returns the location that contains every match of the pattern {@code resolved}. */
  public static Securable getDirectory(String resolved) {
    return new Securable(
        Securable.Kind.LOCATION,
        TableScope.formatPathName(LocationLock.getLiteralPrefix(resolved)));
  }
}
