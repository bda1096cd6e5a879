package io.willow.scheduler.simulation;

import java.util.List;

/**
 * A measured job.
 *
 * @param predecessorIndexes the earlier jobs of the night whose output it reads
 * @param stages in dependency order
 * @param scale the size of its data, relative to the measured run
 */
public record JobModel(List<Integer> predecessorIndexes, List<StageModel> stages, double scale) {}
