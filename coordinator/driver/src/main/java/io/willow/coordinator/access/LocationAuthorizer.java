package io.willow.coordinator.access;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.catalog.ExternalTableLocations.Failure;
import io.willow.coordinator.catalog.ExternalTableLocations.Overlaps;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.TableLocations;
import io.willow.filesystem.BackupLocations;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps paths and tables from bypassing each other's privileges. A path needs a privilege on its
 * location, and one on each table whose files it reaches. Thread-safe.
 */
public final class LocationAuthorizer {
  /** Such as Iceberg's {@code write.data.path} and Avro's {@code avro.schema.url}. */
  private static final Pattern LOCATION_PROPERTY = Pattern.compile("(?is).*(path|location|ur[il])");

  /** No file system opens these, so a property such as {@code doc_url} may have one. */
  private static final Pattern SERVICE_URL = Pattern.compile("(?is)(https?|jdbc):.*");

  private static final Pattern READ_PROPERTY =
      Pattern.compile("(?i)avro\\.?schema\\.?url|basepath");

  /** File systems disagree on whether these are resolved before or after links, or at all. */
  private static final Pattern PARENT_SEGMENT = Pattern.compile("(^|/)\\s*\\.\\.\\s*(/|$)");

  /** What a job does with a location. */
  private enum UseKind {
    /** The statement names it. */
    NAMED,
    /** A table gets it, be it from the statement or from its catalog. */
    ASSIGNED
  }

  /**
   * @param location as the user knows it
   * @param privilege needed on each table other than {@code exemptTable} with files at {@code
   *     resolved}
   */
  private record Use(
      UseKind kind, String location, String resolved, Privilege privilege, String exemptTable) {}

  private final Privileges privileges;
  private final LocationOwners owners;

  /** The uses that {@link #confirmUses} checks again. */
  private final Set<Use> uses = ConcurrentHashMap.newKeySet();

  public LocationAuthorizer(Privileges privileges, TableLocations tables) {
    this.privileges = privileges;
    owners = new LocationOwners(privileges.catalogs(), tables);
  }

  /** {@code privilege} is SELECT or MODIFY. */
  public void checkPath(String location, Privilege privilege) {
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

  /**
   * Checks a {@code resolved} location that {@code table} gets. One that its catalog has chosen
   * needs no grant.
   *
   * @param exists whether the table exists, so that it may keep a location whoever shares it
   */
  void checkAssignment(String resolved, String table, boolean exists) {
    if (!exists
        || owners.findOverlaps(resolved).owners().stream()
            .noneMatch(owner -> isOwner(table, owner) && owner.location().equals(resolved))) {
      checkBackups(resolved, resolved, Privilege.MODIFY);
      checkUse(new Use(UseKind.ASSIGNED, resolved, resolved, Privilege.OWNERSHIP, table));
    }
  }

  boolean hasUses() {
    return !uses.isEmpty();
  }

  /**
   * Checks all uses again. Call once the job's files are listed. A table's files appear only after
   * its claim, and the claim lasts until the table is indexed, so no listed file is without its
   * owner.
   *
   * @param claimer logs the job's own claims, and then returns those of the other running jobs
   */
  void confirmUses(Supplier<List<LocationClaim>> claimer) {
    checkClaims(claimer.get());
    if (uses.isEmpty() || privileges.catalogs().listCatalogs().isEmpty()) {
      uses.forEach(this::checkOwners);
      return;
    }
    // A rename that starts meanwhile takes its table out of the index, and only its claim is left.
    List<Job> endedJobs =
        owners
            .tables()
            .collectEndedJobs(
                () -> {
                  uses.forEach(this::checkOwners);
                  checkClaims(claimer.get());
                });
    checkClaims(
        endedJobs.stream()
            .filter(job -> job.spec().listTargets().size() > 1)
            .flatMap(LocationClaim::streamClaims)
            .toList());
  }

  private void checkClaims(List<LocationClaim> claims) {
    uses.forEach(use -> claims.forEach(claim -> checkClaim(use, claim)));
  }

  private void checkClaim(Use use, LocationClaim claim) {
    if (claim.userName().equals(privileges.user().userName())
        || !LocationLock.mayOverlap(use.resolved, claim.location())) {
      return;
    }
    if (claim.isForTable()) {
      Securable table = Securable.ofTable(claim.target());
      if (!permits(table, use)) {
        throw createOverlapError(use, List.of(table));
      }
    } else if (use.kind == UseKind.ASSIGNED) {
      throw Privileges.createError(
          "%s overlaps %s, which a job of user %s is writing"
              .formatted(use.location, claim.location(), claim.userName()));
    }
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
          && owners.findOverlaps(resolved).owners().stream()
              .noneMatch(owner -> isOwner(table, owner) && contains(owner.location(), resolved))) {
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
    checkUse(new Use(UseKind.NAMED, location, resolved, tablePrivilege, exemptTable));
  }

  private void checkUse(Use use) {
    checkOwners(use);
    uses.add(use);
  }

  private void checkOwners(Use use) {
    Overlaps overlaps = owners.findOverlaps(use.resolved);
    if (findBlockingFailure(use, overlaps).isPresent()) {
      privileges.catalogs().getExternalLocations().expireListing();
      overlaps = owners.findOverlaps(use.resolved);
    }
    List<Securable> denied = findDeniedOwners(use, overlaps);
    Set<Securable> reloaded = new HashSet<>();
    // Another engine, or a job under another name of the catalog, may have dropped an owner.
    while (!denied.isEmpty()) {
      if (!reloaded.addAll(denied)) {
        throw createOverlapError(use, denied);
      }
      privileges.catalogs().getExternalLocations().expireOwners(denied);
      overlaps = owners.findOverlaps(use.resolved);
      denied = findDeniedOwners(use, overlaps);
    }
    if (findBlockingFailure(use, overlaps).orElse(null) instanceof Failure failure) {
      throw failure.error();
    }
    for (Map.Entry<Securable, String> refusal : overlaps.refusals().entrySet()) {
      if (use.kind == UseKind.NAMED || isInSameDatabase(refusal.getKey(), use, overlaps)) {
        checkRefusedOwner(use, refusal.getKey(), refusal.getValue());
      }
    }
  }

  /**
   * Returns whether {@code object} is a table of the database in which {@code use} assigns a
   * location. The parent directory identifies that database for a rename from another one, and
   * under a second name of its catalog.
   */
  private static boolean isInSameDatabase(Securable object, Use use, Overlaps overlaps) {
    if (object.kind() != Securable.Kind.TABLE) {
      return false;
    }
    Securable database = Privileges.getDatabase(object.name());
    String parent = use.resolved.substring(0, Math.max(0, use.resolved.lastIndexOf('/')));
    return database.equals(Privileges.getDatabase(use.exemptTable))
        || overlaps.owners().contains(new LocationOwner(database, parent, ""));
  }

  /**
   * A user can aim a path at any table, so it needs current locations. A default location needs
   * those of the objects that jobs have changed. Of the others it needs only the former ones, and
   * while it has no files only those of the tables in its database.
   */
  private Optional<Failure> findBlockingFailure(Use use, Overlaps overlaps) {
    List<Failure> failures =
        overlaps.failures().stream().filter(failure -> !permits(failure.object(), use)).toList();
    return failures.stream()
        .filter(
            failure ->
                use.kind == UseKind.NAMED
                    || failure.isChanged()
                    || (!failure.isIndexed() && isInSameDatabase(failure.object(), use, overlaps)))
        .findFirst()
        .or(
            () ->
                failures.stream()
                    .filter(failure -> !failure.isIndexed())
                    .findFirst()
                    .filter(_ -> !owners.listEntries(use.resolved).isEmpty()));
  }

  /** Returns owners with the same files, none of which permits {@code use}, or an empty list. */
  private List<Securable> findDeniedOwners(Use use, Overlaps overlaps) {
    return overlaps.owners().stream()
        // A database has no files, but its later tables would be in a table at or above it.
        .filter(
            owner ->
                owner.securable().kind() == Securable.Kind.TABLE
                    || (use.kind == UseKind.ASSIGNED && contains(use.resolved, owner.location())))
        .collect(
            Collectors.groupingBy(
                owner -> owner.securable().kind() + owner.location() + "/" + owner.fileSetId(),
                TreeMap::new,
                Collectors.mapping(LocationOwner::securable, Collectors.toList())))
        .values()
        .stream()
        .filter(group -> group.stream().noneMatch(owner -> permits(owner, use)))
        .findFirst()
        .orElse(List.of());
  }

  private boolean permits(Securable owner, Use use) {
    return owner.equals(Securable.ofTable(use.exemptTable))
        || privileges.hasPrivilege(use.privilege, owner);
  }

  private void checkRefusedOwner(Use use, Securable owner, String reason) {
    if (!permits(owner, use)) {
      throw Privileges.createError(
          "%s may have files of %s, which its catalog refuses to describe (%s). Give the cluster access to it, or user %s %s on its database or catalog"
              .formatted(
                  use.location,
                  describeOwner(owner),
                  reason,
                  privileges.user().userName(),
                  use.privilege));
    }
  }

  private WillowException createOverlapError(Use use, List<Securable> denied) {
    // Two catalogs of one metastore index a table at different times. The name in the default
    // catalog is the shorter one, so the message does not depend on that.
    Securable owner =
        Collections.min(
            denied,
            Comparator.comparingInt((Securable candidate) -> candidate.name().length())
                .thenComparing(Comparator.naturalOrder()));
    return Privileges.createError(
        "%s overlaps the files of %s, on which user %s needs %s"
            .formatted(
                use.location, describeOwner(owner), privileges.user().userName(), use.privilege));
  }

  private static String describeOwner(Securable owner) {
    return switch (owner.kind()) {
      case TABLE -> "table " + owner.name();
      case CATALOG -> "catalog " + owner.name();
      default -> "database " + TableScope.formatDatabase(owner.name());
    };
  }

  private static boolean isOwner(String table, LocationOwner owner) {
    return owner.securable().equals(Securable.ofTable(table));
  }

  /** Returns whether {@code inner} may be at or below {@code outer}, which may be a pattern. */
  private static boolean contains(String outer, String inner) {
    return (inner + "/").startsWith(LocationLock.getLiteralPrefix(outer));
  }

  /**
   * Returns a check of each file that a scan reads. It finds the backups that no command has named
   * at their location, such as a copy, and those that have appeared inside a table.
   */
  Consumer<String> createBackupCheck() {
    Set<String> directories = new HashSet<>();
    FileStore store = privileges.catalogs().getStorage();
    return file -> {
      String directory = file.substring(0, file.lastIndexOf('/') + 1);
      if (directories.add(directory)
          && ConcurrentIo.callUnchecked(
                      () ->
                          Optional.ofNullable(
                              BackupLocations.findEnclosingMarker(store, directory)))
                  .orElse(null)
              instanceof FileEntry marker) {
        checkBackup(
            file,
            resolveLocation(privileges.catalogs(), file),
            Privilege.SELECT,
            marker.location().substring(0, marker.location().lastIndexOf('/')));
      }
    };
  }

  private void checkBackups(String location, String resolved, Privilege privilege) {
    privileges
        .control()
        .listBackupLocations()
        .forEach(stored -> checkBackup(location, resolved, privilege, stored));
  }

  /** A backup has the rows of all managed tables, so no grant above its location covers it. */
  private void checkBackup(String location, String resolved, Privilege privilege, String stored) {
    String path = getDirectory(resolved).name();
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

  List<String> listLocations(TableRecord record) {
    return owners.listLocations(record);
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
