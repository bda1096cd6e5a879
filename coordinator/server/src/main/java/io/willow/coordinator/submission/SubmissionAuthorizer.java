package io.willow.coordinator.submission;

import io.willow.api.ApiException;
import io.willow.api.QueueStatus;
import io.willow.api.UserInfo;
import io.willow.columnar.WillowException;
import io.willow.coordinator.access.LocationAuthorizer;
import io.willow.coordinator.access.Privileges;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.state.AccessControl;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.spi.ExternalCatalog;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.TargetFiles;
import io.willow.sql.access.Privilege;
import io.willow.sql.access.Securable;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.Securables;
import io.willow.sql.session.TableScope;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps a job from locking a target or a location that its user cannot write. It would delay the
 * jobs of other users, and its failure would skip them. This check permits nothing: the binder
 * decides.
 */
public record SubmissionAuthorizer(
    EventLoopClient access, ClusterState state, CatalogManager catalogs) {
  private static final int TARGETS_PER_TURN = 4_096;

  private record Requirement(String target, Privilege privilege, Securable securable) {}

  /** Checks the run's id and queue. */
  void checkRun(RunSpec run) {
    checkIdPrefix(run.owner(), run.id());
    String queue = run.scheduling().queue();
    if (!run.owner().isAdministrator() && !queue.equals(QueueStatus.DEFAULT_NAME)) {
      access.commit(new Command.Barrier());
      try {
        getPrivileges(run.owner()).checkQueue(queue);
      } catch (WillowException e) {
        throw JobErrors.toException(e);
      }
    }
  }

  /**
   * An id of the form {@code NAME:...} belongs to that user or role, so nobody else can take it.
   */
  void checkIdPrefix(Identity user, String runId) {
    int separatorIndex = runId.indexOf(':');
    if (separatorIndex <= 0 || user.isAdministrator()) {
      return;
    }
    String prefix = runId.substring(0, separatorIndex);
    AccessControl control = access.readLatest(state::getAccessControl);
    if ((prefix.equals(UserInfo.ADMINISTRATOR) || control.hasPrincipal(prefix))
        && !control.isMember(user.userName(), prefix)) {
      throw new ApiException(
          ApiException.Kind.FORBIDDEN,
          "Permission denied: run ids that start with '%1$s:' are reserved for %1$s"
              .formatted(prefix));
    }
  }

  /** For a request that reads {@code path} outside any job. */
  public void checkReadPath(Identity user, String path) {
    if (!user.isAdministrator()) {
      createLocationAuthorizer(getPrivileges(user)).checkPath(path, Privilege.SELECT);
    }
  }

  private LocationAuthorizer createLocationAuthorizer(Privileges privileges) {
    return new LocationAuthorizer(privileges, access.callOnLoop(state::getAccessState).locations());
  }

  /** Checks a job that is not part of a run. */
  JobSpec checkTargets(Identity user, JobSpec job, TargetFiles files) {
    if (!user.isAdministrator()
        && job.target() instanceof String target
        && CacheOwner.RUN.ownsTable(target)) {
      throw JobErrors.toException(CacheOwner.createReservedNameError(target));
    }
    Map<String, Set<String>> locations =
        job.target() == null
                || (job.statement() instanceof JobSpec.AddFiles source && source.isImport())
            ? Map.of()
            : Map.of(job.target(), Set.copyOf(files.locations()));
    for (WillowException error : findErrors(user, List.of(job), locations).values()) {
      throw JobErrors.toException(error);
    }
    return job;
  }

  /** Such a job fails in the entry that submits it, so it skips only jobs of its own run. */
  List<JobSpec> invalidateDeniedJobs(
      Identity user, List<JobSpec> jobs, Map<String, Set<String>> declaredLocations) {
    Map<String, WillowException> errors = findErrors(user, jobs, declaredLocations);
    return errors.isEmpty() ? jobs : jobs.stream().map(job -> invalidateJob(job, errors)).toList();
  }

  private static JobSpec invalidateJob(JobSpec job, Map<String, WillowException> errors) {
    return job.listTargets().stream()
        .map(errors::get)
        .filter(error -> error != null && !(job.statement() instanceof JobSpec.Invalid))
        .findFirst()
        .map(
            error ->
                job.withStatement(
                    new JobSpec.Invalid(
                        job.describeStatement(), String.valueOf(error.getMessage()))))
        .orElse(job);
  }

  private Map<String, WillowException> findErrors(
      Identity user, List<JobSpec> jobs, Map<String, Set<String>> declaredLocations) {
    if (user.isAdministrator() || findLocalErrors(user, jobs, declaredLocations).isEmpty()) {
      return Map.of();
    }
    // Another coordinator may have confirmed a GRANT or a DROP a moment ago.
    access.commit(new Command.Barrier());
    return findLocalErrors(user, jobs, declaredLocations);
  }

  private Map<String, WillowException> findLocalErrors(
      Identity user, List<JobSpec> jobs, Map<String, Set<String>> declaredLocations) {
    Privileges privileges = getPrivileges(user);
    List<String> targets =
        jobs.stream().flatMap(job -> job.listTargets().stream()).distinct().toList();
    Map<String, WillowException> errors =
        findLocationErrors(privileges, targets, declaredLocations);
    List<Requirement> unmet =
        targets.stream()
            .filter(target -> !isPath(target))
            .map(SubmissionAuthorizer::deriveRequirement)
            .filter(needed -> !privileges.hasPrivilege(needed.privilege, needed.securable))
            .toList();
    Set<String> externalTables = listExternalTables(privileges, unmet);
    List<Boolean> existences =
        access.mapOnLoop(
            unmet,
            TARGETS_PER_TURN,
            needed ->
                exists(needed)
                    || (externalTables.contains(needed.target) && !mayOwn(privileges, needed)));
    for (int index = 0; index < unmet.size(); index++) {
      Requirement needed = unmet.get(index);
      // An earlier job of the user may create the object, whose owner the user then is.
      if (existences.get(index)) {
        errors.put(
            needed.target,
            needed.privilege == Privilege.MODIFY
                ? privileges.createChangeError(needed.securable)
                : privileges.createError(needed.privilege, needed.securable));
      } else if (!privileges.canCreate(needed.securable)) {
        errors.put(
            needed.target, privileges.createMissingError(needed.privilege, needed.securable));
      }
    }
    return errors;
  }

  private Map<String, WillowException> findLocationErrors(
      Privileges privileges, List<String> targets, Map<String, Set<String>> declaredLocations) {
    LocationAuthorizer locations = createLocationAuthorizer(privileges);
    Map<String, WillowException> errors = new HashMap<>();
    for (String target : targets) {
      try {
        for (String location :
            isPath(target) ? Set.of(target) : declaredLocations.getOrDefault(target, Set.of())) {
          locations.checkWriteLock(location, target);
        }
      } catch (WillowException e) {
        errors.put(target, e);
      } catch (UncheckedIOException e) {
        throw createUnavailableError(e);
      }
    }
    return errors;
  }

  /** Lists the external databases in which the user could create a table of {@code unmet}. */
  private Set<String> listExternalTables(Privileges privileges, List<Requirement> unmet) {
    Map<String, ExternalCatalog> catalogsByDatabase = new HashMap<>();
    for (Requirement needed : unmet) {
      if (needed.securable.equals(Securable.ofTable(needed.target))
          && !CacheOwner.isCacheTable(needed.target)
          && privileges.canCreate(needed.securable)
          && catalogs.findCatalog(needed.target) instanceof ExternalCatalog catalog) {
        catalogsByDatabase.put(TableScope.getDatabase(needed.target), catalog);
      }
    }
    Set<String> tables = new HashSet<>();
    catalogsByDatabase.forEach(
        (database, catalog) -> {
          try {
            tables.addAll(catalog.listTables(database));
          } catch (WillowException _) {
            // The database may not exist yet. Otherwise the job reports the error.
          } catch (UncheckedIOException e) {
            throw createUnavailableError(e);
          }
        });
    return tables;
  }

  /** An external catalog lists a new table before the end of its job makes the user its owner. */
  private boolean mayOwn(Privileges privileges, Requirement needed) {
    return privileges.hasPrivilege(needed.privilege, needed.securable)
        || state.getJobs().listUnfinishedWriters(needed.target).stream()
            .anyMatch(job -> job.spec().owner().equals(privileges.user()));
  }

  private static ApiException createUnavailableError(UncheckedIOException cause) {
    return new ApiException(
        ApiException.Kind.UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
  }

  private static boolean isPath(String target) {
    return target.contains("/") && Securables.parseTarget(target) == null;
  }

  private static Requirement deriveRequirement(String target) {
    if (Securables.parseTarget(target) instanceof Securable securable) {
      return new Requirement(target, Privilege.OWNERSHIP, securable);
    }
    Securable database = Securable.ofDatabase(TableScope.getDatabase(target));
    if (DatabaseTargets.isCreateTarget(target)) {
      return new Requirement(target, Privilege.CREATE, database);
    }
    if (DatabaseTargets.isDropTarget(target)) {
      return new Requirement(target, Privilege.OWNERSHIP, database);
    }
    return new Requirement(target, Privilege.MODIFY, Securable.ofTable(target));
  }

  private boolean exists(Requirement needed) {
    String name = needed.securable.name();
    return switch (needed.securable.kind()) {
      case TABLE -> Objects.nonNull(state.getCatalog().findTable(name));
      case DATABASE -> name.isEmpty() || state.getCatalog().hasDatabase(name);
      default -> true;
    };
  }

  /** Returns the privileges in the local state. */
  public Privileges getPrivileges(Identity user) {
    return new Privileges(state.getAccessControl(), catalogs, user);
  }
}
