package io.willow.worker.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A disk failed or was erased. The same write can succeed on another disk or worker. */
public final class DiskFaultException extends IOException {
  private static final long serialVersionUID = 1;

  DiskFaultException(String message, @Nullable IOException cause) {
    super(message, cause);
  }
}
