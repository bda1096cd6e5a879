package io.willow.coordinator.access;

import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableLocations;
import io.willow.spi.LinkFinder;
import io.willow.spi.RowScope;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks what a job changes. The tables and paths that it reads are checked when the binder looks
 * them up, so that no view, function or default value can hide one.
 */
public final class StatementAuthorizer {
  /**
   * Excludes internal names, such as those of a table's versions, and second spellings of a name in
   * the default catalog or database. Their owner would get the rows of another table.
   */
  private static final Pattern CREATABLE_NAME =
      Pattern.compile(
          "(?!(spark_catalog|default)\\.)[\\p{L}\\p{N}_ -]+(\\.[\\p{L}\\p{N}_ -]+)*(\\(\\))?");

  private final Privileges privileges;
  private final LocationAuthorizer locations;
  private final Predicate<String> hasEntry;
  private final Predicate<String> hasDatabase;
  private final Set<String> claimedLocations = new TreeSet<>();
  private @Nullable String lastTarget;

  /** The predicates tell whether a table, view or database exists, regardless of privileges. */
  public StatementAuthorizer(
      Privileges privileges,
      TableLocations tableLocations,
      Predicate<String> hasEntry,
      Predicate<String> hasDatabase) {
    this.hasDatabase = hasDatabase;
    this.privileges = privileges;
    this.hasEntry = hasEntry;
    locations = new LocationAuthorizer(privileges, tableLocations);
  }

  public Privileges getPrivileges() {
    return privileges;
  }

  private boolean isAdministrator() {
    return privileges.user().isAdministrator();
  }

  /** A name that does not exist passes, because the binder probes for several meanings. */
  public void checkRead(String table) {
    if (!privileges.canRead(table) && hasEntry.test(table)) {
      throw privileges.createError(Privilege.SELECT, Securable.ofTable(table));
    }
  }

  public void checkReadPath(String location, Map<String, String> options) {
    if (!isAdministrator()) {
      locations.checkPath(location, Privilege.SELECT);
      locations.checkProperties(options, "");
    }
  }

  /**
   * Returns the check of each file that a scan of {@code table} reads.
   *
   * @param record has the directories if it is not null, since nothing outside Willow can change it
   */
  public Consumer<String> createFileCheck(
      String table, @Nullable TableRecord record, TableSnapshot snapshot) {
    return locations.createTableCheck(table, listDirectories(record, snapshot), Privilege.SELECT);
  }

  /** Returns the check that each file of a scan, of a path too, is in no backup without a grant. */
  public Consumer<String> createBackupCheck() {
    return locations.createBackupCheck();
  }

  /** Returns whether any job may have to be kept from the files of another. */
  public boolean needsClaims() {
    return !privileges.control().isEmpty();
  }

  /** Checks and claims the {@code directories} that the job gives {@code table}. */
  public void assignLocations(String table, List<String> directories) {
    for (String directory : needsClaims() ? directories : List.<String>of()) {
      String resolved = LocationAuthorizer.resolveLocation(privileges.catalogs(), directory);
      if (claimedLocations.add(resolved) && !isAdministrator()) {
        locations.checkAssignment(resolved, table, hasEntry.test(table));
      }
    }
  }

  /** Claims {@code directories} that the job's user is known to have the privileges for. */
  public void claimLocations(List<String> directories) {
    directories.stream()
        .map(directory -> LocationAuthorizer.resolveLocation(privileges.catalogs(), directory))
        .forEach(claimedLocations::add);
  }

  /**
   * Logs the job's claims, and repeats its checks of locations. Call when the job is planned.
   *
   * @param claimer logs claims, and then returns those of the other jobs
   * @return the locations that the job claims
   */
  public List<String> confirmLocations(Function<List<String>, List<LocationClaim>> claimer) {
    List<String> claimed = List.copyOf(claimedLocations);
    if (!claimed.isEmpty() || locations.hasUses()) {
      locations.confirmUses(() -> claimer.apply(claimed));
    }
    return claimed;
  }

  /** Checks where the links lead that a write to {@code table} would follow. */
  public void checkWrittenLinks(
      String table, @Nullable TableRecord record, TableSnapshot snapshot) {
    List<String> directories = listDirectories(record, snapshot);
    LinkFinder links = privileges.catalogs().getFileConnector().createLinkFinder();
    directories.stream()
        .map(directory -> LocationAuthorizer.resolveLocation(privileges.catalogs(), directory))
        .flatMap(
            directory -> links.listTargets(directory, RowScope.ALL, /* isWrite= */ true).stream())
        .forEach(locations.createTableCheck(table, directories, Privilege.MODIFY));
  }

  private List<String> listDirectories(@Nullable TableRecord record, TableSnapshot snapshot) {
    return record == null ? snapshot.listDirectories() : locations.listLocations(record);
  }

  public void checkAddFiles(String target, JobSpec.AddFiles files) {
    if (isAdministrator()) {
      return;
    }
    checkCreate(target, files.replace() ? IfExists.REPLACE : IfExists.FAIL);
    if (files.isImport()) {
      checkReadPath(files.path(), files.options());
    } else {
      locations.checkDeclaration(files.path(), target);
      locations.checkProperties(files.options(), target);
    }
  }

  public void checkExport(String table, String directory) {
    if (!isAdministrator()) {
      checkRead(table);
      checkWritePath(directory);
    }
  }

  /** The commit deletes the files that it finds, so no table may get the location meanwhile. */
  private void checkWritePath(String directory) {
    locations.checkPath(directory, Privilege.MODIFY);
    claimLocations(List.of(directory));
  }

  /** The submission has derived {@code target} from its own parse, and the commit changes it. */
  public void checkJobTarget(String target) {
    if (!isAdministrator() && !target.equals(lastTarget)) {
      throw Privileges.createError(
          "the statement was submitted with the target %s, but binds to %s"
              .formatted(target, lastTarget));
    }
  }

  public void checkStatement(Statement statement) {
    if (isAdministrator()) {
      return;
    }
    lastTarget = statement.target();
    switch (statement) {
      // The planner submits the statement of an EXPLAIN too, and listings are filtered.
      case Statement.Select _,
          Statement.Explain _,
          Statement.InspectTable _,
          Statement.InspectCatalog _,
          Statement.ShowFunctions _,
          Statement.DescribeFunction _,
          Statement.ShowGrants _,
          Statement.ShowRoles _ -> {}
      case Statement.CreateTable create ->
          checkCreateTable(create.target(), create.ifExists(), create.spec());
      case Statement.CreateTableLike like ->
          checkCreateTable(like.target(), like.ifExists(), like.spec());
      case Statement.CreateView view -> checkCreate(view.target(), view.ifExists());
      case Statement.CreateFunction create -> checkCreate(create.target(), create.ifExists());
      case Statement.StoreCache cache -> checkCreate(cache.target(), IfExists.REPLACE);
      case Statement.Insert insert -> checkTable(Privilege.MODIFY, insert.target());
      case Statement.ChangeRows change -> checkTable(Privilege.MODIFY, change.target());
      case Statement.DeletePartitions delete -> checkTable(Privilege.MODIFY, delete.target());
      case Statement.RecoverPartitions recover -> checkTable(Privilege.MODIFY, recover.target());
      case Statement.AddPartitions add -> {
        checkTable(Privilege.MODIFY, add.target());
        add.locations().values().stream()
            .filter(location -> !location.isEmpty())
            .forEach(location -> locations.checkDeclaration(location, add.target()));
      }
      case Statement.WriteDirectory write -> {
        checkWritePath(write.target());
        locations.checkProperties(write.spec().properties(), "");
      }
      case Statement.CallProcedure call ->
          checkTable(
              call.procedure() == Statement.Procedure.REWRITE_DATA_FILES
                  ? Privilege.MODIFY
                  : Privilege.OWNERSHIP,
              call.target());
      case Statement.ChangeTable change -> checkChange(change.target(), change.change());
      case Statement.DropColumns drop -> checkTable(Privilege.OWNERSHIP, drop.target());
      case Statement.Drop drop -> checkTable(Privilege.OWNERSHIP, drop.target());
      case Statement.CreateDatabase create -> checkCreateDatabase(create);
      case Statement.DropDatabase drop ->
          checkObject(Privilege.OWNERSHIP, Securable.ofDatabase(drop.name()), hasDatabase);
      case Statement.ChangeAccess change ->
          privileges.checkPrivilege(Privilege.OWNERSHIP, change.securable());
      default ->
          throw Privileges.createError(
              "only the administrator can run a statement of the kind "
                  + statement.getClass().getSimpleName());
    }
  }

  private void checkTable(Privilege privilege, String table) {
    checkObject(privilege, Securable.ofTable(table), hasEntry);
  }

  /** A user who could have created the object gets the usual outcome for a missing one. */
  private void checkObject(Privilege privilege, Securable securable, Predicate<String> exists) {
    if (!privileges.hasPrivilege(privilege, securable)
        && (!privileges.canCreate(securable) || exists.test(securable.name()))) {
      throw privileges.createError(privilege, securable);
    }
  }

  private void checkCreate(String table, IfExists ifExists) {
    Securable securable = Securable.ofTable(table);
    if (hasEntry.test(table)) {
      privileges.checkPrivilege(
          ifExists == IfExists.REPLACE ? Privilege.OWNERSHIP : Privilege.MODIFY, securable);
    } else if (!privileges.canCreate(securable)) {
      throw privileges.createError(Privilege.CREATE, Privileges.getDatabase(table));
    } else if (!CacheOwner.isCacheTable(table)) {
      checkName(table, table);
    }
  }

  private static void checkName(String name, String tableName) {
    if (!CREATABLE_NAME.matcher(tableName).matches()) {
      throw Privileges.createError(
          "only the administrator can create the name "
              + name
              + ". Use letters, digits, underscores, spaces and hyphens");
    }
  }

  private void checkCreateTable(String table, IfExists ifExists, TableSpec spec) {
    checkCreate(table, ifExists);
    locations.checkProperties(spec.properties(), table);
    if (spec.location() instanceof String location) {
      locations.checkDeclaration(location, table);
    }
  }

  private void checkChange(String table, TableChange change) {
    checkTable(Privilege.OWNERSHIP, table);
    switch (change) {
      case TableChange.Rename(String name) -> {
        // A hidden table is private only because its user has created it.
        checkName(name, name);
        checkCreate(name, IfExists.FAIL);
      }
      case TableChange.SetLocation(String location) -> locations.checkDeclaration(location, table);
      case TableChange.AlterProperties alter -> locations.checkProperties(alter.updates(), table);
      case TableChange.AlterColumns alter ->
          locations.checkProperties(alter.properties().updates(), table);
      case TableChange.AlterPartitioning _,
          TableChange.SetReference _,
          TableChange.DropReference _,
          TableChange.Restore _ -> {}
      default ->
          throw Privileges.createError(
              "only the administrator can make a change of the kind "
                  + change.getClass().getSimpleName());
    }
  }

  private void checkCreateDatabase(Statement.CreateDatabase create) {
    Securable database = Securable.ofDatabase(create.name());
    if (!privileges.canCreate(database)) {
      throw privileges.createMissingError(Privilege.CREATE, database);
    }
    if (!create.name().isEmpty()) {
      checkName(create.name(), create.name() + ".t");
    }
    locations.checkProperties(create.properties(), "");
  }
}
