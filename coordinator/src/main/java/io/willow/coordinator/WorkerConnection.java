package io.willow.coordinator;

import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one worker connection. Its first event must be the registration. */
public final class WorkerConnection implements WorkerChannel {
  private final ControlPlane controlPlane;
  private final Consumer<WorkerCommand> sender;
  private final Runnable closer;
  private @Nullable WorkerSession session;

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
      session = controlPlane.onWorkerConnected(register, this);
    } else {
      close();
    }
  }

  public void onClosed() {
    if (session != null) {
      controlPlane.onWorkerDisconnected(session);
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
