package io.willow.sql.analysis;

import io.willow.spi.TableChange;
import io.willow.sql.OrderingNames;
import io.willow.sql.TargetFiles;
import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders changes of grants with the statements that rename, drop or create their object.
 *
 * <p>A REVOKE takes effect as early as it can, so it waits only for a rename, which moves grants.
 * Before a drop it has the same result as after it.
 */
final class OrderingRules {
  private OrderingRules() {}

  static OrderingNames findNames(Statement statement, TargetFiles files) {
    return switch (statement) {
      case Statement.ChangeAccess change -> findAccessNames(change);
      case Statement.ChangeTable(String oldName, TableChange.Rename(String newName)) -> {
        List<Securable> tables = List.of(Securable.ofTable(oldName), Securable.ofTable(newName));
        yield new OrderingNames(
            tables.stream().map(OrderingRules::formatObject).toList(),
            tables.stream().map(OrderingRules::formatGrantsOn).toList(),
            /* definesTarget= */ true);
      }
      case Statement.Drop drop ->
          createNames(List.of(), List.of(formatGrantsOn(Securable.ofTable(drop.target()))));
      // Many files start with it, so it must not wait for the grants at the end of another.
      case Statement.CreateDatabase create ->
          createNames(List.of(formatObject(Securable.ofDatabase(create.name()))), List.of());
      case Statement.DropDatabase drop -> {
        Securable database = Securable.ofDatabase(drop.name());
        yield createNames(
            List.of(formatObject(database)),
            List.of(formatGrantsOn(database), formatGrantsIn(drop.name())));
      }
      case Statement.CreateTable _,
          Statement.CreateTableLike _,
          Statement.CreateView _,
          Statement.CreateFunction _ ->
          new OrderingNames(List.of(), List.of(), /* definesTarget= */ true);
      case Statement.WriteDirectory _ -> OrderingNames.NONE;
      default -> new OrderingNames(List.of(), List.of(), !files.locations().isEmpty());
    };
  }

  private static OrderingNames findAccessNames(Statement.ChangeAccess statement) {
    Securable object = statement.securable();
    List<String> held = new ArrayList<>(List.of(formatGrantsOn(object)));
    List<String> awaited = new ArrayList<>();
    if (object.kind() == Securable.Kind.TABLE) {
      held.add(formatGrantsIn(TableScope.getDatabase(object.name())));
      awaited.add(formatObject(object));
    }
    for (AccessChange change : statement.changes()) {
      switch (change) {
        case AccessChange.AddGrant(Grant grant) -> {
          Securable role = Securable.ofRole(grant.principal());
          held.add(formatGrantsTo(role));
          awaited.addAll(List.of(formatObject(object), formatObject(role)));
        }
        // A queued GRANT must not delay DROP ROLE, but it must not reach the next role of the name.
        case AccessChange.Create(Securable role) -> {
          held.add(formatObject(role));
          awaited.add(formatGrantsTo(role));
        }
        case AccessChange.Drop(Securable role) -> held.add(formatObject(role));
        case AccessChange.RemoveGrant _, AccessChange.RenameTable _ -> {}
      }
    }
    return createNames(held, awaited);
  }

  private static OrderingNames createNames(List<String> held, List<String> awaited) {
    return new OrderingNames(
        held.stream().distinct().toList(),
        awaited.stream().distinct().toList(),
        /* definesTarget= */ false);
  }

  private static String formatObject(Securable object) {
    return object.kind() + " " + object.name();
  }

  private static String formatGrantsOn(Securable object) {
    return "grants on " + formatObject(object);
  }

  private static String formatGrantsTo(Securable role) {
    return "grants to " + role.name();
  }

  private static String formatGrantsIn(String database) {
    return "grants in " + database;
  }
}
