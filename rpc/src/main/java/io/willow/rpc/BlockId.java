package io.willow.rpc;

/** An immutable file in the replicated store: the {@code fileIndex}th file of one task attempt. */
public record BlockId(TaskAttemptId writer, int fileIndex) {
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

  public long jobId() {
    return writer.jobId();
  }

  @Override
  public String toString() {
    return writer + "." + fileIndex;
  }
}
