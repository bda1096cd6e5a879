package io.willow.api;

/** A queue. Queues that have running jobs share the cores in proportion to their weights. */
public record QueueStatus(String name, int weight, int runningJobCount, int queuedJobCount) {
  public static final String DEFAULT_NAME = "default";
  public static final int DEFAULT_WEIGHT = 1;

  /** The body of a request that changes a queue's weight. */
  public record Weight(int weight) {
    private static final int MAX_WEIGHT = 1_000;

    public Weight {
      if (weight < 1 || weight > MAX_WEIGHT) {
        throw new ApiException(
            ApiException.Kind.INVALID_REQUEST,
            "weight must be from 1 to " + MAX_WEIGHT + ", got " + weight);
      }
    }
  }

  public static void checkName(String name) {
    if (!name.matches("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]{0,63}")) {
      throw new ApiException(
          ApiException.Kind.INVALID_REQUEST,
          "queue '" + name + "' must have 1 to 64 letters, digits, underscores, dots or hyphens");
    }
  }
}
