package io.willow.coordinator.service;

import static java.util.Objects.requireNonNull;

import io.willow.api.StageStatus;
import io.willow.coordinator.ControlPlane;
import io.willow.coordinator.driver.JobDriver;
import io.willow.coordinator.driver.QueryOutput;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobOutcome;
import io.willow.rpc.data.DataClient;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/** A query or export that this coordinator drives. Its snapshot and result last until it closes. */
final class QuerySession implements AutoCloseable {
  private static final int MAX_READ_ATTEMPTS = 5;

  private final ControlAccess access;
  private final long jobId;
  private boolean isDelivered;

  QuerySession(ControlAccess access, long jobId) {
    this.access = access;
    this.jobId = jobId;
  }

  /** Waits until every part of the result exists, or throws the job's error. */
  QueryOutput awaitOutput() {
    return access.waitForValue(
        control -> {
          JobOutcome outcome = control.getState().jobs().getJob(jobId).outcome();
          if (outcome != null) {
            throw JobSubmitter.toException(outcome);
          }
          return findDriver(control).map(JobDriver::findQueryOutput);
        });
  }

  private Optional<JobDriver> findDriver(ControlPlane control) {
    return Optional.ofNullable(control.getDrivers().findDriver(jobId));
  }

  List<StageStatus> getStages() {
    return access.call(
        control -> requireNonNull(control.getDrivers().findProgress(jobId)).stages());
  }

  /**
   * Copies the rows in task order. A part that is lost before its first byte was copied is
   * recomputed. Later the copy fails, because another attempt may order its rows differently.
   */
  void copyRows(DataClient dataClient, OutputStream target) throws IOException {
    List<QueryOutput.Part> parts = awaitOutput().parts();
    int failureCount = 0;
    for (int index = 0; index < parts.size(); ) {
      QueryOutput.Part part = parts.get(index);
      var tracked =
          new FilterOutputStream(target) {
            boolean hasOutput;

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              hasOutput = true;
              target.write(bytes, offset, length);
            }
          };
      try {
        dataClient.readResult(part.worker(), part.attemptId(), tracked);
        index++;
      } catch (IOException e) {
        if (tracked.hasOutput
            || Thread.currentThread().isInterrupted()
            || ++failureCount == MAX_READ_ATTEMPTS) {
          throw e;
        }
        access.execute(
            control -> findDriver(control).ifPresent(driver -> driver.discardQueryPart(part)));
        parts = awaitOutput().parts();
      }
    }
  }

  void markDelivered() {
    isDelivered = true;
  }

  @Override
  public void close() {
    if (isDelivered) {
      access.execute(control -> findDriver(control).ifPresent(JobDriver::completeQuery));
    } else {
      access.execute(
          control ->
              control
                  .getContext()
                  .proposer()
                  .propose(
                      new Command.CancelJob(jobId, "The result was not delivered completely")));
    }
  }
}
