package io.willow.columnar;

/**
 * An error in a job's own SQL or data. It fails the job without a retry, and its message is shown
 * to the user. Any other exception in a task is treated as an infrastructure failure and retried.
 */
public class WillowException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public WillowException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public WillowException(ErrorCode code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }
}
