package io.willow.format;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;

/** A decoder met bytes that violate their format. The caller adds the file's name. */
public class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }

  public static void checkDecompressedLength(long actualBytes, long expectedBytes) {
    if (actualBytes != expectedBytes) {
      throw new MalformedDataException(
          "a page decompresses to " + actualBytes + " bytes, but its header says " + expectedBytes);
    }
  }

  public WillowException toUserError(DataFile file) {
    return new WillowException(
        ErrorCode.CORRUPT_FILE, "Cannot read " + file.location() + ": " + getMessage(), this);
  }
}
