package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;

/** Turns the library's exceptions into users' errors and I/O errors, which are retried. */
final class IcebergErrors {
  private IcebergErrors() {}

  static <T extends @Nullable Object> T call(String table, Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      throw translate(table, e);
    }
  }

  static void run(String table, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      throw translate(table, e);
    }
  }

  /** Returns whether the catalog has rejected a request, other than for a conflicting commit. */
  static boolean isRefusal(RuntimeException error) {
    return switch (error) {
      case AlreadyExistsException _,
          BadRequestException _,
          ForbiddenException _,
          NotAuthorizedException _,
          NoSuchNamespaceException _,
          NoSuchTableException _,
          UnsupportedOperationException _,
          ValidationException _,
          IllegalArgumentException _ ->
          true;
      default -> false;
    };
  }

  static WillowException createUnknownOutcome(String table, String reason) {
    return new WillowException(
        ErrorCode.COMMIT_OUTCOME_UNKNOWN, "Iceberg table " + table + ": " + reason);
  }

  static RuntimeException translate(String table, RuntimeException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof WillowException || cause instanceof CancellationException) {
        return (RuntimeException) cause;
      }
    }
    String message = "Iceberg table " + table + ": " + error.getMessage();
    ErrorCode code =
        switch (error) {
          case NoSuchTableException _, NoSuchNamespaceException _ -> ErrorCode.TABLE_NOT_FOUND;
          case AlreadyExistsException _ -> ErrorCode.TABLE_ALREADY_EXISTS;
          case NotAuthorizedException _, ForbiddenException _ -> ErrorCode.PERMISSION_DENIED;
          case NotFoundException _ -> ErrorCode.FILE_NOT_FOUND;
          case UnsupportedOperationException _ -> ErrorCode.UNSUPPORTED;
          case ValidationException _,
              BadRequestException _,
              NamespaceNotEmptyException _,
              IllegalArgumentException _ ->
              ErrorCode.INVALID_QUERY;
          default -> null;
        };
    if (code != null) {
      return new WillowException(code, message, error);
    }
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException
          || cause instanceof RESTException
          || cause instanceof CommitFailedException
          || cause instanceof CommitStateUnknownException) {
        return new UncheckedIOException(message, new IOException(error));
      }
    }
    return error;
  }

  /** Returns a lazy stream that closes {@code elements}. */
  static <T> Stream<T> openStream(String table, CloseableIterable<T> elements) {
    Iterator<T> source = elements.iterator();
    Iterator<T> translating =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return call(table, source::hasNext);
          }

          @Override
          public T next() {
            return call(table, source::next);
          }
        };
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(translating, Spliterator.ORDERED), false)
        .onClose(
            () -> {
              try {
                elements.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
