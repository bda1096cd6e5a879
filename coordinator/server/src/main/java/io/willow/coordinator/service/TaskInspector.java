package io.willow.coordinator.service;

import io.willow.api.StageStatus;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.List;

/**
 * Asks the workers, on demand, what the unfinished tasks of a job use and wait for. An overloaded
 * worker replies late, so its reply serves the next request instead of delaying this one.
 */
public final class TaskInspector {
  private static final long TIMEOUT_MILLIS = 100;

  private final EventLoopClient access;
  private final EventLoop loop;
  private final WorkerRegistry workers;

  // Confined to the event loop.
  private final RecentTaskLists taskLists = new RecentTaskLists();
  private long lastRequestId;

  public TaskInspector(EventLoopClient access, EventLoop loop, WorkerRegistry workers) {
    this.loop = loop;
    this.workers = workers;
    this.access = access;
  }

  List<StageStatus> addWorkerState(JobProgress progress) {
    List<String> workerIds = progress.busyWorkerIds();
    if (workerIds.isEmpty()) {
      return progress.stages();
    }
    long requestId = access.callOnLoop(() -> requestTaskLists(workerIds));
    access.waitUntil(() -> taskLists.hasReplies(workerIds, requestId), TIMEOUT_MILLIS);
    return access.callOnLoop(
        () ->
            progress.stages().stream()
                .map(stage -> taskLists.addWorkerState(stage, workerIds, progress.jobId()))
                .toList());
  }

  private long requestTaskLists(List<String> workerIds) {
    taskLists.removeExpiredReplies(loop.getElapsedMillis());
    WorkerCommand request = new WorkerCommand.ListTasks(++lastRequestId);
    for (String workerId : workerIds) {
      WorkerSession worker = workers.findAvailable(workerId);
      if (worker != null) {
        worker.send(request);
      }
    }
    // Otherwise the timeout would be noticed only at the next tick.
    loop.schedule(TIMEOUT_MILLIS + TIMEOUT_MILLIS / 10, access::onProgress);
    return lastRequestId;
  }

  public void onTaskList(String workerId, WorkerEvent.TaskList list, long nowMillis) {
    taskLists.addReply(workerId, list, nowMillis);
    access.onProgress();
  }
}
