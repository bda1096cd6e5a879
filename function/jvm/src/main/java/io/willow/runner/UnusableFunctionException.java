package io.willow.runner;

/** A class or a call is not usable. Unlike a failure of the user's code, it needs no stack. */
final class UnusableFunctionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnusableFunctionException(String message) {
    super(message);
  }
}
