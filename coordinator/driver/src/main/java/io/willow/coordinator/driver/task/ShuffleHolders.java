package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.WorkerSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the workers on which the readers of a shuffle fetch the fewest bytes. */
final class ShuffleHolders {
  /** Among more workers, each holds too little of the input to be worth a delay. */
  private static final int MAX_HOLDER_COUNT = 16;

  /** A worker with this fraction of the largest holder's bytes is as good a choice. */
  private static final double MIN_RELATIVE_BYTES = 0.75;

  private ShuffleHolders() {}

  /**
   * Returns the workers that hold most of the input of {@code stage}, enough of them to have a slot
   * for each task. Returns none if there are too few, or if the input is spread too widely.
   */
  static List<String> findHolderIds(StageExecution stage) {
    if (Forwarding.hasForwardedInput(stage)
        || stage.producers.stream().anyMatch(producer -> producer.mayBePushed)) {
      return List.of();
    }
    List<Map.Entry<WorkerSession, Double>> sources =
        new ArrayList<>(estimateSourceBytes(stage).entrySet());
    sources.sort(Map.Entry.<WorkerSession, Double>comparingByValue().reversed());
    List<String> holderIds = new ArrayList<>();
    int slotCount = 0;
    for (Map.Entry<WorkerSession, Double> source : sources) {
      if (slotCount < stage.getSliceCount()
          || source.getValue() >= MIN_RELATIVE_BYTES * sources.getFirst().getValue()) {
        holderIds.add(source.getKey().getId());
        slotCount += source.getKey().getSlots().getSlotCount();
      }
    }
    return slotCount < stage.getSliceCount() || holderIds.size() > MAX_HOLDER_COUNT
        ? List.of()
        : holderIds;
  }

  /** Assumes that each map's output is in proportion to its input. */
  private static Map<WorkerSession, Double> estimateSourceBytes(StageExecution stage) {
    Map<WorkerSession, Double> bytesBySource = new LinkedHashMap<>();
    for (StageExecution producer : stage.producers) {
      double outputRatio =
          producer.statistics.encodedBytes
              / (producer.getSliceCount() * (producer.getMeanInputBytes() + 1.0));
      for (Task map : producer.getTasks()) {
        bytesBySource.merge(
            requireNonNull(map.output).worker(),
            outputRatio * map.share * (map.slice.inputBytes() + 1),
            Double::sum);
      }
    }
    return bytesBySource;
  }
}
