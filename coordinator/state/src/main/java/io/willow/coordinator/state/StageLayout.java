package io.willow.coordinator.state;

import io.willow.scheduler.StageShape;

/**
 * A driver's run-time decisions for one stage. They define what each task index computes, so a
 * later driver may adopt a task's output only under the same layout.
 *
 * @param epoch the epoch of the driver that decided; attempts of earlier epochs are invalid
 */
public record StageLayout(long epoch, StageShape shape) {}
