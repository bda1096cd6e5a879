package io.willow.rpc;

/** A worker's identity, which survives restarts, and the address of its data port. */
public record WorkerAddress(String id, String host, int port) {
  @Override
  public String toString() {
    return id + "@" + host + ":" + port;
  }
}
