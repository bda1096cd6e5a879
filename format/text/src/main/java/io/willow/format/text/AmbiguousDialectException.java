package io.willow.format.text;

import io.willow.format.MalformedDataException;

/** A CSV file has two readings, between which another file of its table may decide. */
final class AmbiguousDialectException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  AmbiguousDialectException(String message) {
    super(message);
  }
}
