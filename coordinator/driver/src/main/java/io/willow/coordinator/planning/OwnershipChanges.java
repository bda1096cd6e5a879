package io.willow.coordinator.planning;

import io.willow.coordinator.access.Privileges;
import io.willow.spi.TableChange;
import io.willow.sql.PlannedStatement;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import java.util.List;

/** Derives what the commit of a job with a {@code target} does to the grants. */
record OwnershipChanges(SnapshotContext context, TableStatements statements, String target) {
  List<AccessChange> listChanges(PlannedStatement statement) {
    if (statement instanceof PlannedStatement.ChangeAccess change) {
      return context
          .createGrantValidator()
          .resolveChanges(change.changes(), statements.isSecurableUnknown());
    }
    if (!hasPrincipals()) {
      return List.of();
    }
    return switch (statement) {
      case PlannedStatement.CreateTable _, PlannedStatement.CreateView _ -> listCreation();
      case PlannedStatement.Drop _ when statements.hasEntry(target) ->
          List.of(new AccessChange.Drop(Securable.ofTable(target)));
      case PlannedStatement.ChangeTable(TableChange.Rename(String name)) ->
          List.of(new AccessChange.RenameTable(target, name));
      case PlannedStatement.CreateDatabase create
          when !isAdministrator() && !context.getCatalogs().hasExternalDatabase(create.name()) ->
          List.of(new AccessChange.Create(Securable.ofDatabase(create.name())));
      // Anyone who could create a missing database may drop it, but that must not erase its grants.
      case PlannedStatement.DropDatabase(String name)
          when context.hasDatabase(name) || isOwner(Securable.ofDatabase(name)) ->
          List.of(new AccessChange.Drop(Securable.ofDatabase(name)));
      default -> List.of();
    };
  }

  /** A replaced table keeps its grants. A hidden one belongs to whoever has stored its rows. */
  List<AccessChange> listCreation() {
    Privileges privileges = context.getAuthorizer().getPrivileges();
    Securable table = Securable.ofTable(target);
    if (isAdministrator() && privileges.control().listGrants(table).isEmpty()) {
      return List.of();
    }
    if (!CacheOwner.isCacheTable(target) && statements.hasEntry(target)) {
      return List.of();
    }
    AccessChange creation = new AccessChange.Create(table);
    return context.findCatalog(target) == null
        ? List.of(creation)
        : List.of(
            creation, new AccessChange.AddGrant(Grant.createBinding(table, context.getJob().id())));
  }

  private boolean isOwner(Securable securable) {
    return context.getAuthorizer().getPrivileges().hasPrivilege(Privilege.OWNERSHIP, securable);
  }

  private boolean isAdministrator() {
    return context.getAuthorizer().getPrivileges().user().isAdministrator();
  }

  /** A cluster without users and grants logs nothing more for a job. */
  private boolean hasPrincipals() {
    return !context.getAuthorizer().getPrivileges().control().isEmpty();
  }
}
