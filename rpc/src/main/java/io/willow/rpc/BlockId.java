package io.willow.rpc;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An immutable file in the replicated store: the {@code fileIndex}th file of one task attempt. */
public record BlockId(TaskAttemptId writer, int fileIndex) {
  private static final String LOCATION_PREFIX = "block:";

  public BlockId {
    requireNonNull(writer, "writer");
  }

  /** Parses the result of {@link #toString()}. */
  public static BlockId parse(String text) {
    String[] parts = text.split("\\.", -1);
    if (parts.length != 5) {
      throw new IllegalArgumentException(
          "Block ID '" + text + "' is not job.stage.task.attempt.file");
    }
    return new BlockId(
        new TaskAttemptId(
            Long.parseLong(parts[0]),
            Integer.parseInt(parts[1]),
            Integer.parseInt(parts[2]),
            Long.parseLong(parts[3])),
        Integer.parseInt(parts[4]));
  }

  /** Returns the block that a file location names, or null if it names an external file. */
  public static @Nullable BlockId parseLocation(String location) {
    return location.startsWith(LOCATION_PREFIX)
        ? parse(location.substring(LOCATION_PREFIX.length()))
        : null;
  }

  /** Returns this block's {@link io.willow.plan.file.DataFile#location()}. */
  public String toLocation() {
    return LOCATION_PREFIX + this;
  }

  public long getJobId() {
    return writer.jobId();
  }

  @Override
  public String toString() {
    return writer + "." + fileIndex;
  }
}
