package io.willow.api;

import org.jspecify.annotations.Nullable;

/** A failed API call. The message is meant for the user. */
public final class ApiException extends RuntimeException {
  /** The cause's category, which determines the HTTP status. */
  public enum Kind {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    /** The request has ended earlier, and its outcome is no longer known. */
    EXPIRED(409),
    TOO_LARGE(413),
    QUEUE_FULL(429),
    INTERNAL(500),
    /** No leader, no quorum or no connection. The call may have taken effect. */
    UNAVAILABLE(503);

    private final int httpStatus;

    Kind(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }
  }

  /** The body of an HTTP error response. */
  public record Body(Kind kind, String error) {}

  private final Kind kind;

  public ApiException(Kind kind, String message) {
    this(kind, message, null);
  }

  public ApiException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  public Body toBody() {
    return new Body(kind, String.valueOf(getMessage()));
  }
}
