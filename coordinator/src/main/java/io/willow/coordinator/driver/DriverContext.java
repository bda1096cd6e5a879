package io.willow.coordinator.driver;

import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;

/**
 * The arguments from which {@link DriverManager}, {@link JobDriver} and {@link JobExecution} build
 * their parts. Each part gets only the components that it uses. Confined to the event loop.
 */
public record DriverContext(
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
