package io.willow.coordinator.access;

import io.willow.api.ApiException;
import io.willow.api.QueueStatus;
import io.willow.api.UserInfo;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.AccessControl;
import io.willow.filesystem.FileStores;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.Securables;
import io.willow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Resolves the names in statements about grants and roles, and rejects those that would not do what
 * they say.
 *
 * @param hasEntry tells whether a table or view exists
 * @param hasRole tells whether a role exists
 */
public record GrantValidator(
    Privileges privileges, Predicate<String> hasEntry, Predicate<String> hasRole) {
  /**
   * Returns {@code changes} with their locations resolved. With {@code isSecurableUnknown}, their
   * table can only be one of an external catalog.
   */
  public List<AccessChange> resolveChanges(List<AccessChange> changes, boolean isSecurableUnknown) {
    List<AccessChange> resolved = resolveNames(changes, isSecurableUnknown);
    checkRevokeHasEffect(listIneffectiveRevocations(resolved));
    return resolved;
  }

  /** Like {@link #resolveChanges}, but accepts a REVOKE of a privilege that another grant gives. */
  public List<AccessChange> resolveNames(List<AccessChange> changes, boolean isSecurableUnknown) {
    List<AccessChange> resolved = new ArrayList<>();
    for (AccessChange change : changes) {
      switch (change) {
        case AccessChange.AddGrant(Grant grant) -> {
          checkGrantable(grant.securable());
          if (resolved.isEmpty() && grant.securable().kind() == Securable.Kind.TABLE) {
            resolved.addAll(bindGrants(grant.securable()));
          }
          resolved.add(new AccessChange.AddGrant(resolveGrant(grant)));
        }
        case AccessChange.RemoveGrant(Grant grant) ->
            resolved.add(new AccessChange.RemoveGrant(resolveGrant(grant)));
        case AccessChange.Create(Securable role) -> {
          checkNewRole(role.name());
          resolved.add(change);
        }
        case AccessChange.Drop(Securable role) -> {
          checkRoleExists(role.name());
          resolved.add(change);
        }
        case AccessChange.RenameTable _ -> throw new IllegalArgumentException(change.toString());
      }
    }
    List<Grant> ineffective = listIneffectiveRevocations(resolved);
    if (isSecurableUnknown && !ineffective.isEmpty()) {
      checkGrantable(ineffective.getFirst().securable());
    }
    return resolved;
  }

  /** Returns the grants that {@code changes} revoke, or none if any of those exists. */
  private List<Grant> listIneffectiveRevocations(List<AccessChange> changes) {
    List<Grant> revoked =
        changes.stream()
            .filter(AccessChange.RemoveGrant.class::isInstance)
            .map(change -> ((AccessChange.RemoveGrant) change).grant())
            .toList();
    return revoked.stream()
            .anyMatch(grant -> getControl().listGrants(grant.securable()).contains(grant))
        ? List.of()
        : revoked;
  }

  /**
   * Ties the grants on a name in an external catalog to its table, and removes an earlier table's.
   */
  private List<AccessChange> bindGrants(Securable table) {
    if (!(privileges.identityFinder().apply(table.name()) instanceof String identity)) {
      return List.of();
    }
    AccessChange binding = new AccessChange.AddGrant(Grant.createBinding(table, identity));
    return privileges.hasObsoleteGrants(table)
        ? List.of(new AccessChange.Drop(table), binding)
        : List.of(binding);
  }

  /** Returns the rows of SHOW GRANTS. Those of a user include the grants to its roles. */
  public List<Grant> listGrants(Statement.ShowGrants show) {
    Stream<Grant> grants = privileges.listVisibleGrants().stream();
    if (show.principal() instanceof String principal) {
      checkPrincipalExists(principal);
      grants = grants.filter(grant -> getControl().isMember(principal, grant.principal()));
    }
    if (show.securable() instanceof Securable securable) {
      List<Securable> levels = privileges.listLevels(resolveSecurable(securable));
      boolean isObsolete = privileges.hasObsoleteGrants(securable);
      grants =
          grants.filter(
              grant ->
                  levels.contains(grant.securable())
                      && !(isObsolete && grant.securable().equals(securable)));
    }
    return grants.toList();
  }

  private Securable resolveSecurable(Securable securable) {
    if (securable.kind() != Securable.Kind.LOCATION) {
      return securable;
    }
    if (!FileStores.isLocation(securable.name())) {
      throw createInvalid(FileStores.describeInvalidLocation(securable.name()));
    }
    String location = LocationAuthorizer.resolveLocation(privileges.catalogs(), securable.name());
    Securable directory = LocationAuthorizer.getDirectory(location);
    if (!directory.name().equals(location)) {
      throw createInvalid(
          "The location %s has a wildcard. A grant covers everything below its location"
              .formatted(securable.name()));
    }
    return directory;
  }

  private void checkPrincipalExists(String principal) {
    if (!(principal.equals(Grant.PUBLIC)
        || getControl().getUsers().hasUser(principal)
        || hasRole.test(principal))) {
      throw createInvalid(
          principal.equals(UserInfo.ADMINISTRATOR)
              ? "The administrator has every privilege, and no grants"
              : "No user or role has the name " + principal);
    }
  }

  private Grant resolveGrant(Grant grant) {
    checkPrincipalExists(grant.principal());
    if (grant.securable().kind() == Securable.Kind.ROLE) {
      checkRoleExists(grant.securable().name());
      if (!getControl().getUsers().hasUser(grant.principal())) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Nested roles are not supported, and " + grant.principal() + " is a role");
      }
    }
    return new Grant(resolveSecurable(grant.securable()), grant.principal(), grant.privilege());
  }

  /** A database or a queue may get grants first, since it comes to exist through its use. */
  private void checkGrantable(Securable securable) {
    if (securable.kind() == Securable.Kind.TABLE
        && (CacheOwner.isCacheTable(securable.name()) || !hasEntry.test(securable.name()))) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND, Securables.formatSecurable(securable) + " does not exist");
    }
    if (securable.kind() == Securable.Kind.QUEUE) {
      convertError(() -> QueueStatus.checkName(securable.name()));
    }
  }

  private void checkNewRole(String name) {
    convertError(() -> UserInfo.checkName(name));
    if (getControl().getUsers().isNameUsed(name) || hasRole.test(name)) {
      throw new WillowException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "The name " + name + " is built in, or is that of a role, a user or a dropped user");
    }
  }

  private void checkRoleExists(String name) {
    if (!hasRole.test(name)) {
      throw createInvalid("Role " + name + " does not exist");
    }
  }

  /** A REVOKE that removes nothing must not suggest that the principal has lost its access. */
  private void checkRevokeHasEffect(List<Grant> revoked) {
    for (Grant grant : revoked) {
      if (grant.securable().equals(new Securable(Securable.Kind.QUEUE, QueueStatus.DEFAULT_NAME))) {
        throw createInvalid("Every user may use the default queue");
      }
      Privilege privilege = grant.privilege();
      if (privileges.findGrant(grant.principal(), privilege, grant.securable())
          instanceof Grant source) {
        throw createInvalid(
            "%s has no such grant, but has %s through the grant of %s on %s to %s"
                .formatted(
                    grant.principal(),
                    privilege,
                    source.privilege(),
                    Securables.formatSecurable(source.securable()),
                    source.principal()));
      }
    }
  }

  private AccessControl getControl() {
    return privileges.control();
  }

  private static void convertError(Runnable validation) {
    try {
      validation.run();
    } catch (ApiException e) {
      throw new WillowException(ErrorCode.INVALID_QUERY, String.valueOf(e.getMessage()), e);
    }
  }

  private static WillowException createInvalid(String message) {
    return new WillowException(ErrorCode.INVALID_QUERY, message);
  }
}
