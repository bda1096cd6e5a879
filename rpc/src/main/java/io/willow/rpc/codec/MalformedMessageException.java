package io.willow.rpc.codec;

import org.jspecify.annotations.Nullable;

/** Bytes that are not a valid encoding of the expected type. */
public final class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MalformedMessageException(String message) {
    super(message);
  }

  MalformedMessageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
