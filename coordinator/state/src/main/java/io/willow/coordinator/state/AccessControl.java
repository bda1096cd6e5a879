package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.sql.access.AccessChange;
import io.willow.sql.access.Grant;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The users, roles and grants. Only the event loop writes, and any thread reads. A snapshot is
 * restored into a new instance, so that no reader sees a partial state.
 */
public final class AccessControl {
  /** The grants on one object. A role has an entry even without members. */
  public record Entry(Securable securable, List<Grant> grants) {}

  public record Snapshot(
      UserTable.Snapshot users,
      List<Entry> entries,
      Map<Long, List<Entry>> retainedEntries,
      List<String> backupLocations) {
    public static final Snapshot EMPTY =
        new Snapshot(UserTable.Snapshot.EMPTY, List.of(), Map.of(), List.of());
  }

  private final UserTable users;
  private final NavigableMap<Securable, List<Grant>> grants = new ConcurrentSkipListMap<>();

  /**
   * By running job, the grants of the objects that were dropped or renamed since its admission. Its
   * snapshot still has those objects, and their names may meanwhile belong to another owner.
   */
  private final Map<Long, Map<Securable, List<Grant>>> retainedGrants = new ConcurrentHashMap<>();

  private final Set<String> backupLocations = new ConcurrentSkipListSet<>();

  public AccessControl(Snapshot snapshot) {
    backupLocations.addAll(snapshot.backupLocations());
    users = new UserTable(snapshot.users());
    snapshot.entries().forEach(entry -> grants.put(entry.securable(), entry.grants()));
    snapshot
        .retainedEntries()
        .forEach((jobId, entries) -> entries.forEach(entry -> retainEntry(jobId, entry)));
  }

  public UserTable getUsers() {
    return users;
  }

  /** Returns whether there is no user, role or grant. */
  public boolean isEmpty() {
    return grants.isEmpty() && users.isEmpty();
  }

  public boolean hasRole(String name) {
    return grants.containsKey(Securable.ofRole(name));
  }

  public boolean hasPrincipal(String name) {
    return name.equals(Grant.PUBLIC) || users.hasUser(name) || hasRole(name);
  }

  /** Returns whether a new user or role cannot have {@code name}. */
  public boolean isNameUsed(String name) {
    return users.isNameUsed(name) || hasRole(name);
  }

  /** Returns whether the grants to {@code principal} apply to {@code userName}. */
  public boolean isMember(String userName, String principal) {
    return principal.equals(userName)
        || principal.equals(Grant.PUBLIC)
        || listGrants(Securable.ofRole(principal)).stream()
            .anyMatch(grant -> grant.principal().equals(userName));
  }

  public List<Grant> listGrants(Securable securable) {
    return grants.getOrDefault(securable, List.of());
  }

  /** Returns the grants on the object that has the name in the snapshot of the job. */
  public List<Grant> listGrants(Securable securable, long jobId) {
    // The event loop retains grants before it removes them, so the reads have the reverse order.
    List<Grant> current = listGrants(securable);
    return retainedGrants.getOrDefault(jobId, Map.of()).getOrDefault(securable, current);
  }

  /** Returns the objects with grants, and the roles, whose names start with {@code prefix}. */
  public Collection<Securable> listSecurables(Securable.Kind kind, String prefix) {
    return grants
        .subMap(new Securable(kind, prefix), new Securable(kind, prefix + Character.MAX_VALUE))
        .keySet();
  }

  public Stream<Grant> streamGrants() {
    return grants.values().stream().flatMap(List::stream).filter(grant -> !grant.isBinding());
  }

  /** Returns every location that a backup operation has named. Each may have all managed tables. */
  public List<String> listBackupLocations() {
    return List.copyOf(backupLocations);
  }

  void addBackupLocation(String location) {
    backupLocations.add(location);
  }

  void createUser(String name) {
    if (!isNameUsed(name)) {
      users.addUser(name);
    }
  }

  void dropUser(String name) {
    if (users.hasUser(name)) {
      users.removeUser(name);
      removeGrantsTo(name);
    }
  }

  /** Call when {@code job} commits, before its change of {@code catalog}. */
  void applyChanges(Job job, Catalog catalog, JobTable jobs, int featureLevel) {
    for (AccessChange change : requireNonNull(job.execution()).externalUse().accessChanges()) {
      switch (change) {
        case AccessChange.AddGrant(Grant grant) -> {
          if (featureLevel >= 9 || !grant.isBinding()) {
            addGrant(grant);
          }
        }
        case AccessChange.RemoveGrant(Grant grant) ->
            removeGrants(grant.securable(), grant::equals);
        case AccessChange.Create(Securable securable) -> {
          // CREATE DATABASE does not wait for the earlier job, whose table implies the database.
          if (securable.kind() != Securable.Kind.DATABASE
              || !jobs.hasEarlierCreatorOfOtherUser(job, securable.name())) {
            createSecurable(securable, job.spec().owner(), catalog);
          }
        }
        case AccessChange.Drop(Securable securable) -> dropSecurable(securable, jobs);
        case AccessChange.RenameTable(String oldName, String newName) -> {
          Securable renamed = Securable.ofTable(newName);
          List<Grant> moved = listGrants(Securable.ofTable(oldName));
          dropSecurable(Securable.ofTable(oldName), jobs);
          grants.remove(renamed);
          moved.forEach(
              grant -> addGrant(new Grant(renamed, grant.principal(), grant.privilege())));
        }
      }
    }
  }

  private void addGrant(Grant grant) {
    Securable securable = grant.securable();
    boolean isValid =
        securable.kind() == Securable.Kind.ROLE
            ? hasRole(securable.name()) && users.hasUser(grant.principal())
            : hasPrincipal(grant.principal()) || grant.isBinding();
    if (isValid && !listGrants(securable).contains(grant)) {
      grants.put(
          securable, Stream.concat(listGrants(securable).stream(), Stream.of(grant)).toList());
    }
  }

  private void removeGrants(Securable securable, Predicate<Grant> filter) {
    grants.computeIfPresent(
        securable,
        (_, current) -> {
          List<Grant> kept = current.stream().filter(filter.negate()).toList();
          return kept.isEmpty() && securable.kind() != Securable.Kind.ROLE ? null : kept;
        });
  }

  private void removeGrantsTo(String principal) {
    streamGrants()
        .filter(grant -> grant.principal().equals(principal))
        .forEach(grant -> removeGrants(grant.securable(), grant::equals));
  }

  private void createSecurable(Securable securable, Identity creator, Catalog catalog) {
    Grant ownership = new Grant(securable, creator.userName(), Privilege.OWNERSHIP);
    switch (securable.kind()) {
      case ROLE -> {
        if (!isNameUsed(securable.name())) {
          grants.put(securable, List.of());
        }
      }
      case DATABASE -> {
        if (!grants.containsKey(securable) && !catalog.hasDatabase(securable.name())) {
          addGrant(ownership);
        }
      }
      default -> {
        grants.remove(securable);
        addGrant(ownership);
      }
    }
  }

  private void dropSecurable(Securable securable, JobTable jobs) {
    if (securable.kind() == Securable.Kind.ROLE) {
      if (grants.remove(securable) != null) {
        removeGrantsTo(securable.name());
      }
      return;
    }
    boolean isDatabase = securable.kind() == Securable.Kind.DATABASE;
    Map<String, Securable> objectsByName =
        (isDatabase
                ? listSecurables(Securable.Kind.TABLE, securable.name() + ".").stream()
                    .filter(table -> TableScope.getDatabase(table.name()).equals(securable.name()))
                : Stream.of(securable))
            .collect(Collectors.toMap(Securable::name, object -> object));
    retainedGrants.keySet().removeIf(jobs::hasEnded);
    for (Job job : jobs.listRunningJobs()) {
      if (!job.spec().owner().isAdministrator()) {
        Stream.concat(
                selectUsedNames(job, objectsByName.keySet()).map(objectsByName::get),
                isDatabase ? Stream.of(securable) : Stream.empty())
            .forEach(object -> retainEntry(job.id(), new Entry(object, listGrants(object))));
      }
    }
    objectsByName.values().forEach(grants::remove);
    grants.remove(securable);
  }

  /** Visits only the smaller of {@code names} and the running job's snapshot. May repeat a name. */
  private static Stream<String> selectUsedNames(Job job, Set<String> names) {
    Set<String> pinnedNames = requireNonNull(job.execution()).snapshot().keySet();
    return Stream.concat(
        job.spec().inputs().stream().filter(names::contains),
        names.size() < pinnedNames.size()
            ? names.stream().filter(pinnedNames::contains)
            : pinnedNames.stream().filter(names::contains));
  }

  private void retainEntry(long jobId, Entry entry) {
    retainedGrants
        .computeIfAbsent(jobId, _ -> new ConcurrentSkipListMap<>())
        .putIfAbsent(entry.securable(), entry.grants());
  }

  Snapshot createSnapshot() {
    Map<Long, List<Entry>> retained = new TreeMap<>();
    retainedGrants.forEach((jobId, entries) -> retained.put(jobId, listEntries(entries)));
    return new Snapshot(
        users.createSnapshot(), listEntries(grants), retained, listBackupLocations());
  }

  private static List<Entry> listEntries(Map<Securable, List<Grant>> grants) {
    return grants.entrySet().stream()
        .map(entry -> new Entry(entry.getKey(), entry.getValue()))
        .toList();
  }
}
