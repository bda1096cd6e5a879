package io.willow.coordinator;

import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one worker connection. Its first event must be the registration. */
public final class WorkerConnection implements WorkerChannel {
  private final ControlPlane controlPlane;
  private final Consumer<WorkerCommand> sender;
  private final Runnable closer;
  private @Nullable WorkerSession session;
  private boolean isRegistered;

  /** What the session needs of the events before it: crashes, processors and the last heartbeat. */
  private final List<WorkerEvent> deferredEvents = new ArrayList<>();

  public WorkerConnection(
      ControlPlane controlPlane, Consumer<WorkerCommand> sender, Runnable closer) {
    this.controlPlane = controlPlane;
    this.sender = sender;
    this.closer = closer;
  }

  public void onEvent(WorkerEvent event) {
    if (session != null) {
      controlPlane.onWorkerEvent(session, event);
    } else if (event instanceof WorkerEvent.Register register) {
      isRegistered = true;
      controlPlane.getAdmission().addCandidate(this, register, () -> openSession(register));
    } else if (!isRegistered) {
      close();
    } else if (event instanceof WorkerEvent.BlockList page) {
      controlPlane.getAdmission().onBlockList(this, page);
    } else if (event instanceof WorkerEvent.Heartbeat) {
      controlPlane.getAdmission().onHeartbeat(this);
      deferredEvents.removeIf(WorkerEvent.Heartbeat.class::isInstance);
      deferredEvents.addFirst(event);
    } else if (event instanceof WorkerEvent.OrphanedJobs) {
      controlPlane.getAdmission().onHeartbeat(this);
    } else if (event instanceof WorkerEvent.TaskCrashed
        || event instanceof WorkerEvent.HostProcessors) {
      deferredEvents.add(event);
    }
  }

  private void openSession(WorkerEvent.Register register) {
    session = controlPlane.onWorkerConnected(register, this);
    deferredEvents.forEach(this::onEvent);
    deferredEvents.clear();
  }

  public void onClosed() {
    if (session != null) {
      controlPlane.onWorkerDisconnected(session);
    } else {
      controlPlane.getAdmission().removeCandidate(this);
    }
  }

  @Override
  public void send(WorkerCommand command) {
    sender.accept(command);
  }

  @Override
  public void close() {
    closer.run();
  }
}
