package io.willow.connect.service;

import com.google.rpc.Code;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * One copy of a client's request.
 *
 * @param observedId empty until the client has had a response in its session
 * @param id equal in all copies of an operation. Other calls have none in the protocol, so theirs
 *     is random
 */
record ClientCall(String observedId, String id, BooleanSupplier isConnected) {
  static ClientCall create(String observedId, BooleanSupplier isConnected) {
    return new ClientCall(observedId, UUID.randomUUID().toString(), isConnected);
  }

  /** Returns the call for a change that must happen whether or not the client still waits. */
  ClientCall createInnerCall() {
    return create(observedId, () -> true);
  }

  /** Returns the call for a change that is part of this one, but may be repeated. */
  ClientCall createRepeatableCall() {
    return create(observedId, isConnected);
  }

  /** A client that has left may have had an answer to another copy, and have gone on since. */
  void checkConnected() {
    if (!isConnected.getAsBoolean()) {
      throw new RpcException(Code.UNAVAILABLE, "The client has closed its connection");
    }
  }
}
