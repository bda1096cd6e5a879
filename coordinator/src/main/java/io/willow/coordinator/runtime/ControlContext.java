package io.willow.coordinator.runtime;

import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.state.ClusterState;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;

/** What the control components of one coordinator process share. Confined to its event loop. */
public record ControlContext(
    long sessionId,
    EventLoop loop,
    BackgroundQueue background,
    ClusterState state,
    Proposer proposer,
    WorkerRegistry workers,
    BlockLocator locator,
    SizingOptions sizingOptions,
    PushMergePolicy pushMergePolicy,
    DemandPredictor predictor) {}
