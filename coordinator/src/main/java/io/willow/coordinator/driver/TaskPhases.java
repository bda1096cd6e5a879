package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.plan.InputRange;
import io.willow.rpc.control.PhaseOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The intermediate parts of one divided task. A part starts once all earlier phases are complete,
 * and only while the task lacks a part of its own output.
 */
final class TaskPhases {
  private static final int NO_PHASE = Integer.MIN_VALUE;

  /** Ordered by range. They tile the positions of all intermediate phases. */
  final List<Task> parts = new ArrayList<>();

  private int currentPhaseNumber = NO_PHASE;

  TaskPhases(Task task, int intermediatePhaseCount) {
    for (int number = -intermediatePhaseCount; number < 0; number++) {
      parts.add(new Task(task.index, task.slice, InputRange.ofPhase(number), 1));
    }
  }

  /** Call after any change of an output. Returns whether {@link #isCurrent} may have changed. */
  boolean updateCurrentPhase(List<Task> finalParts) {
    int previous = currentPhaseNumber;
    currentPhaseNumber =
        finalParts.stream().allMatch(part -> part.output != null)
            ? NO_PHASE
            : parts.stream()
                .filter(part -> part.output == null)
                .mapToInt(part -> part.range.getPhaseNumber())
                .findFirst()
                .orElse(0);
    return currentPhaseNumber != previous;
  }

  boolean isCurrent(Task part) {
    return part.range.getPhaseNumber() == currentPhaseNumber;
  }

  /** Returns the outputs of the phases before that of {@code reader}, which is current. */
  List<PhaseOutput> listEarlierOutputs(Task reader) {
    return parts.stream()
        .filter(part -> part.range.getPhaseNumber() < reader.range.getPhaseNumber())
        .collect(
            Collectors.groupingBy(
                part -> part.range.getPhaseNumber(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(TaskPhases::combineOutputs)
        .toList();
  }

  private static PhaseOutput combineOutputs(List<Task> phaseParts) {
    long[] partitionBytes = new long[phaseParts.getFirst().outputSizes.partitionCount()];
    for (Task part : phaseParts) {
      for (int index = 0; index < part.outputSizes.bytes().length; index++) {
        partitionBytes[part.outputSizes.partitions()[index]] += part.outputSizes.bytes()[index];
      }
    }
    List<Task.Output> outputs =
        phaseParts.stream().map(part -> requireNonNull(part.output)).toList();
    return new PhaseOutput(
        outputs.stream().map(output -> output.worker().getInfo().address()).toList(),
        outputs.stream().mapToLong(output -> output.id().attempt()).toArray(),
        phaseParts.stream().mapToLong(part -> part.outputRowCount).sum(),
        partitionBytes);
  }
}
