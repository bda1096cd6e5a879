package io.willow.plan.node;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a divided task. Its input is a sequence of <em>segments</em>: the maps of a stage, or
 * ranges of the partitions that earlier phases wrote. A part of the phase may end between any two
 * segments, and at any output row of {@code cursorNode}.
 *
 * @param stage what the phase computes and writes
 * @param segmentRoot the subtree that runs once for each segment
 * @param segmentedInputs the leaves of {@code segmentRoot} that read only the current segment. The
 *     rows of the first one estimate those of {@code cursorNode}. With none there is one segment
 * @param cursorNode a node of {@code segmentRoot} whose rows have a reproducible order
 */
public record Phase(
    Stage stage,
    PlanNode segmentRoot,
    List<PlanNode.Exchange> segmentedInputs,
    @Nullable PlanNode cursorNode) {}
