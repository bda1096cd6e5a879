package io.willow.plan.node;

import java.util.List;
import java.util.Map;

/**
 * How a task of a stage without scans runs once it is divided: as a sequence of phases, whose
 * outputs are the state of its stateful operators. See journal/continuations.md.
 *
 * @param phases the last one writes the stage's output
 * @param producerIndexes by the ID of each exchange that reads earlier phases, their indexes. Its
 *     rows are their outputs in order
 */
public record PhasePlan(List<Phase> phases, Map<Integer, List<Integer>> producerIndexes) {
  /** The partition count of intermediate hash and range outputs. */
  public static final int PARTITION_COUNT = 512;

  /**
   * Returns, for each phase, the indexes of the phases that it reads. A stage with scans has only
   * its last phase, which its scans divide.
   */
  public static List<List<Integer>> listPhaseInputs(Stage stage) {
    if (!stage.findNodes(PlanNode.Scan.class).isEmpty()) {
      return List.of(List.of());
    }
    PhasePlan plan = of(stage);
    return plan.phases.stream()
        .map(
            phase ->
                phase.stage().listExchanges().stream()
                    .flatMap(exchange -> plan.listProducers(exchange).stream())
                    .toList())
        .toList();
  }

  /** Returns no indexes for an exchange that reads another stage. */
  public List<Integer> listProducers(PlanNode.Exchange exchange) {
    return producerIndexes.getOrDefault(exchange.id(), List.of());
  }

  public static PhasePlan of(Stage stage) {
    return new PhasePlanner(stage).planPhases();
  }

  /** See {@link InputRange#getPhaseNumber}. */
  public Phase getPhase(int phaseNumber) {
    return phases.get(phases.size() - 1 + phaseNumber);
  }
}
