package io.willow.coordinator.driver.stage;

import static java.util.Objects.requireNonNull;

import io.willow.plan.node.InputRange;
import io.willow.rpc.control.PhaseOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The intermediate parts of one divided task. As with stages, a phase runs when its output is
 * missing and a phase that has to run reads it. The first such phase is the current one.
 */
public final class TaskPhases {
  private static final int NO_PHASE = -1;

  /** Ordered by range. They tile the positions of all intermediate phases. */
  final List<Task> parts = new ArrayList<>();

  private final List<List<Integer>> phaseInputs;
  private final BitSet neededPhases = new BitSet();
  private int currentPhase = NO_PHASE;

  TaskPhases(Task task, List<List<Integer>> phaseInputs) {
    this.phaseInputs = phaseInputs;
    for (int number = 1 - phaseInputs.size(); number < 0; number++) {
      parts.add(new Task(task.index, task.slice, InputRange.ofPhase(number), 1));
    }
  }

  private int getPhaseIndex(Task part) {
    return phaseInputs.size() - 1 + part.range.getPhaseNumber();
  }

  /** Call after any change of an output. Returns whether {@link #isCurrent} may have changed. */
  boolean updateCurrentPhase(List<Task> finalParts) {
    BitSet incompletePhases = new BitSet();
    Stream.concat(parts.stream(), finalParts.stream())
        .filter(part -> part.output == null)
        .forEach(part -> incompletePhases.set(getPhaseIndex(part)));
    int previous = currentPhase;
    currentPhase = NO_PHASE;
    neededPhases.clear();
    neededPhases.set(phaseInputs.size() - 1);
    for (int phase = phaseInputs.size() - 1; phase >= 0; phase--) {
      if (neededPhases.get(phase) && incompletePhases.get(phase)) {
        currentPhase = phase;
        phaseInputs.get(phase).forEach(neededPhases::set);
      }
    }
    return currentPhase != previous;
  }

  boolean isCurrent(Task part) {
    return getPhaseIndex(part) == currentPhase;
  }

  /** Returns the parts whose outputs no phase will read, unless a later output is lost. */
  public List<Task> listConsumedParts() {
    return parts.stream().filter(part -> !neededPhases.get(getPhaseIndex(part))).toList();
  }

  /** Returns the outputs that {@code reader}, which is current, reads. */
  public Map<Integer, PhaseOutput> collectInputs(Task reader) {
    List<Integer> inputs = phaseInputs.get(getPhaseIndex(reader));
    return parts.stream()
        .filter(part -> inputs.contains(getPhaseIndex(part)))
        .collect(
            Collectors.groupingBy(
                this::getPhaseIndex,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), TaskPhases::combineOutputs)));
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
