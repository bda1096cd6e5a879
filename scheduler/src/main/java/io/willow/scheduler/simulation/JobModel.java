package io.willow.scheduler.simulation;

import java.util.List;

/**
 * A measured job.
 *
 * @param predecessorIndexes the earlier jobs of the night whose output it reads
 * @param stages in dependency order
 */
public record JobModel(
    String name, List<Integer> predecessorIndexes, List<StageModel> stages, DataScale scale) {}
