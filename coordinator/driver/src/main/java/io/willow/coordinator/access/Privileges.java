package io.willow.coordinator.access;

import io.willow.api.QueueStatus;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.state.AccessControl;
import io.willow.coordinator.state.Identity;
import io.willow.spi.ExternalCatalog;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.Securables;
import io.willow.sql.session.TableScope;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the grants allow one user, directly, through roles and through enclosing objects.
 *
 * @param jobId the running job whose snapshot gives names their meaning, or 0
 * @param isCreatedByCheck accepts the objects that the user's check would have created so far
 * @param identityFinder asks an external catalog which table has a name now; null if none does
 */
public record Privileges(
    AccessControl control,
    CatalogManager catalogs,
    Identity user,
    long jobId,
    Predicate<Securable> isCreatedByCheck,
    Function<String, @Nullable String> identityFinder) {
  /** Sends no request, so it takes the grants on a name for those of its current table. */
  public Privileges(AccessControl control, CatalogManager catalogs, Identity user) {
    this(control, catalogs, user, 0, _ -> false, _ -> null);
  }

  public boolean hasPrivilege(Privilege privilege, Securable securable) {
    return user.isAdministrator()
        || (control.getUsers().hasUser(user.userName())
            && findGrant(user.userName(), privilege, securable) != null);
  }

  public void checkPrivilege(Privilege privilege, Securable securable) {
    if (!hasPrivilege(privilege, securable)) {
      throw createError(privilege, securable);
    }
  }

  /** Returns a grant that gives {@code principal} the privilege. */
  @Nullable Grant findGrant(String principal, Privilege privilege, Securable securable) {
    Grant grant = findGrantOnName(principal, privilege, securable);
    if (grant == null
        || grant.securable().kind() != Securable.Kind.TABLE
        || findBinding(securable) == null) {
      return grant;
    }
    // An inherited grant saves the request to the catalog.
    if (findParent(securable) instanceof Securable database
        && findGrantOnName(principal, privilege, database) instanceof Grant inherited) {
      return inherited;
    }
    return hasObsoleteGrants(securable) ? null : grant;
  }

  /** Returns whether another engine has given the name of {@code table} to another table. */
  boolean hasObsoleteGrants(Securable table) {
    return findBinding(table) instanceof Grant binding
        && !isCreatedByCheck.test(table)
        && identityFinder.apply(table.name()) instanceof String identity
        && !binding.equals(Grant.createBinding(table, identity));
  }

  private @Nullable Grant findBinding(Securable table) {
    return control.listGrants(table, jobId).stream()
        .filter(Grant::isBinding)
        .findAny()
        .orElse(null);
  }

  private @Nullable Grant findGrantOnName(
      String principal, Privilege privilege, Securable securable) {
    for (Securable level = securable; level != null; level = findParent(level)) {
      if (isCreatedByCheck.test(level)) {
        return new Grant(level, principal, Privilege.OWNERSHIP);
      }
      for (Grant grant : control.listGrants(level, jobId)) {
        if (grant.privilege().includes(privilege)
            && control.isMember(principal, grant.principal())) {
          return grant;
        }
      }
    }
    return null;
  }

  /** Returns {@code securable} and the objects whose grants it inherits. */
  List<Securable> listLevels(Securable securable) {
    return Stream.iterate(securable, Objects::nonNull, this::findParent).toList();
  }

  private @Nullable Securable findParent(Securable securable) {
    String name = securable.name();
    return switch (securable.kind()) {
      // The rows of a cached view are private, although their table is in the default database.
      case TABLE -> CacheOwner.isCacheTable(name) ? null : getDatabase(name);
      case DATABASE -> new Securable(Securable.Kind.CATALOG, getCatalogName(name));
      case LOCATION ->
          name.equals("/") || !name.contains("/")
              ? null
              : new Securable(
                  Securable.Kind.LOCATION, name.substring(0, Math.max(1, name.lastIndexOf('/'))));
      case CATALOG, QUEUE, USER_CODE, ROLE -> null;
    };
  }

  private String getCatalogName(String database) {
    String table = database.isEmpty() ? "t" : database + ".t";
    return catalogs.findCatalog(table) instanceof ExternalCatalog catalog
        ? catalog.getName()
        : TableScope.formatFullName(table).split("\\.", 2)[0];
  }

  static Securable getDatabase(String table) {
    return Securable.ofDatabase(TableScope.getDatabase(table));
  }

  public boolean canRead(String table) {
    return user.isAdministrator() || hasPrivilege(Privilege.SELECT, Securable.ofTable(table));
  }

  /** Like {@link #canRead}, without a request for each name of a listing. */
  public boolean canList(String table) {
    return new Privileges(control, catalogs, user, jobId, isCreatedByCheck, _ -> null)
        .canRead(table);
  }

  /** Returns whether the user may create {@code securable}, a table or a database that is new. */
  public boolean canCreate(Securable securable) {
    return switch (securable.kind()) {
      case TABLE ->
          CacheOwner.isCacheTable(securable.name())
              || hasPrivilege(Privilege.CREATE, getDatabase(securable.name()));
      case DATABASE -> hasPrivilege(Privilege.CREATE, securable);
      default -> user.isAdministrator();
    };
  }

  /** Returns whether the user has a privilege on {@code database}, or on one of its tables. */
  public boolean canSeeDatabase(String database) {
    Securable securable = Securable.ofDatabase(database);
    return hasPrivilege(Privilege.SELECT, securable)
        || hasPrivilege(Privilege.CREATE, securable)
        || control.listSecurables(Securable.Kind.TABLE, database + ".").stream()
            .anyMatch(table -> canList(table.name()));
  }

  public void checkQueue(String queue) {
    if (!queue.equals(QueueStatus.DEFAULT_NAME)) {
      checkPrivilege(Privilege.USAGE, new Securable(Securable.Kind.QUEUE, queue));
    }
  }

  /** Returns the grants that apply to the user, and those on the objects that the user owns. */
  public List<Grant> listVisibleGrants() {
    return control
        .streamGrants()
        .filter(grant -> !CacheOwner.isCacheTable(grant.securable().name()))
        .filter(
            grant ->
                control.isMember(user.userName(), grant.principal())
                    || hasPrivilege(Privilege.OWNERSHIP, grant.securable()))
        .toList();
  }

  /** Returns the error for a statement that may create the object, or expect it to exist. */
  public WillowException createMissingError(Privilege privilege, Securable securable) {
    return findParent(securable) instanceof Securable parent
        ? createError(
            "user %s needs CREATE on %s, or %s on an existing %s"
                .formatted(
                    user.userName(),
                    Securables.formatSecurable(parent),
                    privilege,
                    Securables.formatSecurable(securable)))
        : createError(privilege, securable);
  }

  /** Returns the error for a job that changes {@code table} in a way that is not yet known. */
  public WillowException createChangeError(Securable table) {
    return createError(
        "user %s needs MODIFY on %s to write it, or OWNERSHIP to alter or drop it"
            .formatted(user.userName(), Securables.formatSecurable(table)));
  }

  public WillowException createError(Privilege privilege, Securable securable) {
    String name = Securables.formatSecurable(securable);
    return securable.kind().listPrivileges().contains(privilege)
        ? createError("user %s needs %s on %s".formatted(user.userName(), privilege, name))
        : createError("only the administrator can change the grants on " + name);
  }

  static WillowException createError(String reason) {
    return new WillowException(ErrorCode.PERMISSION_DENIED, "Permission denied: " + reason);
  }
}
