package io.willow.rpc.data;

import java.io.IOException;

/** The worker is reachable, and answered that it cannot serve the request. */
public final class RemoteFailureException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient RemoteFailure failure;

  public RemoteFailureException(RemoteFailure failure) {
    super(failure.message());
    this.failure = failure;
  }

  public RemoteFailure getFailure() {
    return failure;
  }
}
