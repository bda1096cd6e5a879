package io.willow.coordinator.driver.preparation;

import io.willow.columnar.Schema;
import io.willow.coordinator.access.LocationClaim;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ExternalUse;
import io.willow.plan.node.FallbackTrigger;
import io.willow.sql.access.AccessChange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A planned job with its input files resolved.
 *
 * @param fingerprint equal for two preparations only if their stages and splits are equal
 * @param stages in dependency order; the last one produces the job's output
 * @param change what the commit does to the job's target
 * @param committer null unless the job writes outside the cluster
 * @param result what a client receives, if the job is a query
 */
public record PreparedJob(
    long fingerprint,
    List<PreparedStage> stages,
    List<Fallback> fallbacks,
    CatalogChange change,
    @Nullable Committer committer,
    ExternalUse externalUse,
    Result result) {
  /** The job's stages once {@code trigger} is observed with more than {@code thresholdBytes}. */
  public record Fallback(FallbackTrigger trigger, long thresholdBytes, List<PreparedStage> stages) {
    public boolean hasStage(int stageId) {
      return stages.stream().anyMatch(stage -> stage.id() == stageId);
    }
  }

  /** The kinds of query result. */
  public sealed interface Result {}

  public record NoResult() implements Result {}

  /** The output of the last stage. */
  public record Rows(Schema schema) implements Result {}

  /** The text of an EXPLAIN. */
  public record PlanText(String text) implements Result {}

  /** The stage statistics of an EXPLAIN ANALYZE. */
  public record Statistics() implements Result {}

  public PreparedJob withFormerSchemas(Map<String, Schema> schemas) {
    ExternalUse use =
        new ExternalUse(
            externalUse.tableVersions(),
            externalUse.outputDirectory(),
            schemas,
            externalUse.accessChanges());
    return withExternalUse(use);
  }

  public PreparedJob withAccessChanges(List<AccessChange> changes) {
    return withExternalUse(
        new ExternalUse(
            externalUse.tableVersions(),
            externalUse.outputDirectory(),
            externalUse.formerSchemas(),
            changes));
  }

  /** See {@link LocationClaim}. */
  public PreparedJob withClaims(List<String> locations) {
    return withExternalUse(LocationClaim.addClaims(externalUse, locations));
  }

  private PreparedJob withExternalUse(ExternalUse use) {
    return new PreparedJob(fingerprint, stages, fallbacks, change, committer, use, result);
  }

  /** Returns a query that runs no task. */
  public static PreparedJob ofResult(Result result) {
    return new PreparedJob(
        0, List.of(), List.of(), new CatalogChange.None(), null, ExternalUse.NONE, result);
  }

  /** Returns a job that runs no task. */
  public static PreparedJob ofChange(CatalogChange change) {
    return new PreparedJob(0, List.of(), List.of(), change, null, ExternalUse.NONE, new NoResult());
  }
}
