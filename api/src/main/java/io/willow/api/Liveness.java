package io.willow.api;

/**
 * The answer to a liveness probe.
 *
 * @param address the coordinator's own socket address, which identifies it behind a load balancer
 * @param instanceId changes with each start of the coordinator
 */
public record Liveness(String status, String address, String instanceId) {
  public boolean isRestartOf(Liveness earlier) {
    return address.equals(earlier.address) && !instanceId.equals(earlier.instanceId);
  }
}
