package io.willow.coordinator.request;

import io.willow.api.ApiException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client for which the current thread serves a request.
 *
 * @param callId the same in all copies of one call, if the client has sent one
 */
public record Caller(@Nullable String callId, BooleanSupplier isConnected) {
  public static final ScopedValue<Caller> CURRENT = ScopedValue.newInstance();

  static Caller getCurrent() {
    return CURRENT.orElse(new Caller(null, () -> true));
  }

  /** A client that has closed its connection may have got an answer to another copy. */
  void checkConnected() {
    if (!isConnected.getAsBoolean()) {
      throw new ApiException(ApiException.Kind.UNAVAILABLE, "The client has closed its connection");
    }
  }
}
