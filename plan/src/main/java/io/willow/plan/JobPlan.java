package io.willow.plan;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;

/**
 * The stages of one query, in dependency order. The last one produces rows of {@code schema}. A
 * stage may have several consumers.
 *
 * @param fallbacks other plans with the same result. A stage that two plans share has one id
 */
public record JobPlan(
    List<Stage> stages, Map<FallbackTrigger, List<Stage>> fallbacks, Schema schema) {
  /** A moving variance takes several times as long per row as the sort below it. */
  private static final int MOMENTS_COST_FACTOR = 8;

  /** Returns how many times the time of a sort the costliest window takes for the same rows. */
  public int estimateWindowCostFactor() {
    boolean hasMoments =
        stages.stream()
            .flatMap(stage -> stage.findNodes(PlanNode.Window.class).stream())
            .flatMap(window -> window.calls().stream())
            .anyMatch(
                call ->
                    call.aggregate() != null
                        && !call.frame().equals(WindowCall.WHOLE_PARTITION)
                        && switch (call.aggregate().function()) {
                          case VAR_POP,
                              VAR_SAMP,
                              STDDEV_POP,
                              STDDEV_SAMP,
                              COVAR_POP,
                              COVAR_SAMP,
                              CORR,
                              APPROX_COUNT_DISTINCT ->
                              true;
                          default -> false;
                        });
    return hasMoments ? MOMENTS_COST_FACTOR : 1;
  }
}
