package io.willow.coordinator.state;

import io.willow.rpc.BlockId;
import java.util.List;

/** Observes changes of the {@link ClusterState} while a command is being applied. */
public interface StateListener {
  /** A worker joined, restarted, or started or stopped draining. */
  default void onWorkerChanged(String workerId) {}

  default void onRunSubmitted(Run run) {}

  default void onRunFinished(Run run) {}

  /** A job became ready, got a driver or ended. Readiness may be reported more than once. */
  default void onJobChanged(Job job) {}

  /** A block was committed, or its replica set changed. */
  default void onReplicasChanged(BlockId blockId) {}

  /** No table or running job references the block any longer, and none ever will again. */
  default void onBlockUnreferenced(BlockId blockId, List<String> workerIds) {}

  default void onReachabilityReport(Command.ReportReachableWorkers report) {}
}
