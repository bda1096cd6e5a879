package io.willow.rpc.codec;

/**
 * A value is too large or too deep. The message is a predicate, such as "has more than 9 bytes".
 */
public final class EncodingLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  EncodingLimitException(String message) {
    super(message);
  }
}
