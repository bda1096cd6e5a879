package io.willow.api;

/**
 * A limit on the memory that a worker grants.
 *
 * @param bytes the limit; a value at or above the pool size removes it
 */
public record MemoryBudget(Long bytes) {
  public MemoryBudget {
    Json.requireField(bytes, "bytes");
    if (bytes < 0) {
      throw new ApiException(ApiException.Kind.INVALID_REQUEST, "bytes=" + bytes + " is negative");
    }
  }
}
