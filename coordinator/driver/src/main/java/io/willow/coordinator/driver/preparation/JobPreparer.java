package io.willow.coordinator.driver.preparation;

import io.willow.columnar.Schema;
import io.willow.coordinator.access.LocationClaim;
import io.willow.coordinator.state.AccessState;
import io.willow.coordinator.state.Database;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Plans jobs off the event loop. The result depends only on the request and on attached files. */
public interface JobPreparer {
  /**
   * @param tables the job's snapshot, by lower-case name
   * @param workerCount counts the registered workers, whether they are up or not
   * @param statementStartMillis the value of {@code now()}, which all jobs of a multi-insert share
   * @param isSecurableUnknown whether the job changes the grants on a table that Willow's catalog
   *     lacks, and that no unfinished job may create
   */
  record Request(
      Job job,
      RunSpec run,
      Map<String, TableVersion> tables,
      int workerCount,
      long minPoolBytes,
      long statementStartMillis,
      Map<String, Schema> formerSchemas,
      Map<String, Database> databases,
      AccessState access,
      boolean isSecurableUnknown,
      LocationClaimer claimer) {
    /** For a job of the administrator that does not list the catalog. */
    public Request(
        Job job,
        RunSpec run,
        Map<String, TableVersion> tables,
        int workerCount,
        long minPoolBytes,
        long statementStartMillis,
        Map<String, Schema> formerSchemas) {
      this(
          job,
          run,
          tables,
          workerCount,
          minPoolBytes,
          statementStartMillis,
          formerSchemas,
          Map.of(),
          AccessState.EMPTY,
          /* isSecurableUnknown= */ false,
          LocationClaimer.UNLOGGED);
    }
  }

  /** Callable from any thread. */
  @FunctionalInterface
  interface LocationClaimer {
    /** For a job that is planned, but never runs. */
    LocationClaimer UNLOGGED = _ -> CompletableFuture.completedFuture(List.of());

    /** Logs the job's claims of {@code locations}, and then returns those of the other jobs. */
    CompletableFuture<List<LocationClaim>> claimLocations(List<String> locations);
  }

  /** No worker with a copy of an input file is reachable now. The driver tries again later. */
  final class InputUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InputUnavailableException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /**
   * The result may complete on any thread; a {@link WillowException} is a user error. Cancelling it
   * frees the planner.
   */
  CompletableFuture<PreparedJob> prepareJob(Request request);

  /** See {@link io.willow.spi.Connector#recoverCommit}. */
  CompletableFuture<Boolean> recoverCommit(Job job, PendingCommit commit, DriverLog log);

  /** Returns whether the job has effects that a restore of the cluster does not undo. */
  default boolean writesOutsideCluster(JobSpec spec) {
    return false;
  }

  /** Returns whether the table {@code name} is in a catalog outside the cluster. */
  default boolean isExternalName(String name) {
    return false;
  }

  /** Starts to delete the output {@code directory} of a job that has ended without a commit. */
  default void deleteOutput(Job job, String directory) {}
}
