package io.willow.connect.service;

import com.google.protobuf.Any;
import com.google.rpc.Code;
import com.google.rpc.ErrorInfo;
import com.google.rpc.Status;
import io.willow.api.ApiException;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failed call, with the names from which the client picks the class of its exception. */
final class RpcException extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(RpcException.class);

  /** The message travels twice in the trailers, of which clients accept 8 KB. */
  private static final int MAX_MESSAGE_BYTES = 2_048;

  private static final String GENERAL_ERROR = "org.apache.spark.SparkException";
  private static final String ANALYSIS_ERROR = "org.apache.spark.sql.AnalysisException";

  private final Code code;
  private final String sparkClass;
  private final String condition;

  private RpcException(Code code, String sparkClass, String condition, String message) {
    super(condition.isEmpty() ? message : "[" + condition + "] " + message);
    this.code = code;
    this.sparkClass = sparkClass;
    this.condition = condition;
  }

  RpcException(Code code, String message) {
    this(code, GENERAL_ERROR, "", message);
  }

  /** Returns an error whose {@code condition}, one of Spark's, the client acts on. */
  static RpcException createWithCondition(String condition, String message) {
    return new RpcException(
        Code.INTERNAL,
        condition.equals("SQL_CONF_NOT_FOUND")
            ? "org.apache.spark.SparkNoSuchElementException"
            : GENERAL_ERROR,
        condition,
        message);
  }

  static RpcException fromFailure(Throwable failure) {
    if (failure instanceof RpcException known) {
      return known;
    }
    String message = String.valueOf(failure.getMessage());
    if (findErrorCode(failure) instanceof ErrorCode error) {
      return new RpcException(Code.INTERNAL, getSparkClass(error), getCondition(error), message);
    }
    return switch (failure) {
      case ApiException error ->
          new RpcException(
              error.getKind() == ApiException.Kind.UNAVAILABLE ? Code.UNAVAILABLE : Code.INTERNAL,
              message);
      case StackOverflowError _ -> new RpcException(Code.INTERNAL, "The plan is nested too deeply");
      // The stream of a result wraps the failure of its query.
      case IOException _, UncheckedIOException _ ->
          Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
              .filter(ApiException.class::isInstance)
              .findFirst()
              .map(RpcException::fromFailure)
              .orElseGet(() -> new RpcException(Code.INTERNAL, message));
      default -> {
        LOG.error("A Spark Connect call failed", failure);
        yield new RpcException(Code.INTERNAL, "internal error: " + failure);
      }
    };
  }

  static @Nullable ErrorCode findErrorCode(Throwable failure) {
    return (failure instanceof ApiException ? failure.getCause() : failure)
            instanceof WillowException error
        ? error.code()
        : null;
  }

  /** Returns whether {@code failure} proves that its job has committed nothing. */
  static boolean isStatementError(Throwable failure) {
    return findErrorCode(failure) instanceof ErrorCode code
        && code != ErrorCode.COMMIT_OUTCOME_UNKNOWN;
  }

  private static String getSparkClass(ErrorCode error) {
    return switch (error) {
      case SYNTAX_ERROR -> "org.apache.spark.sql.catalyst.parser.ParseException";
      case INVALID_QUERY, TABLE_NOT_FOUND, TABLE_ALREADY_EXISTS, FILE_NOT_FOUND, DEPENDENCY_CYCLE ->
          ANALYSIS_ERROR;
      case UNSUPPORTED -> "java.lang.UnsupportedOperationException";
      case ARITHMETIC_OVERFLOW, DIVISION_BY_ZERO -> "java.lang.ArithmeticException";
      case INVALID_CAST -> "java.lang.NumberFormatException";
      case INVALID_ARGUMENT, CARDINALITY_VIOLATION -> "org.apache.spark.SparkRuntimeException";
      default -> GENERAL_ERROR;
    };
  }

  /** Programs test for these of Spark's conditions. */
  private static String getCondition(ErrorCode error) {
    return switch (error) {
      case TABLE_NOT_FOUND -> "TABLE_OR_VIEW_NOT_FOUND";
      case FILE_NOT_FOUND -> "PATH_NOT_FOUND";
      case SYNTAX_ERROR -> "PARSE_SYNTAX_ERROR";
      case DIVISION_BY_ZERO -> "DIVIDE_BY_ZERO";
      case INVALID_CAST -> "CAST_INVALID_INPUT";
      case ARITHMETIC_OVERFLOW -> "ARITHMETIC_OVERFLOW";
      default -> "";
    };
  }

  /** The client repeats a call that has failed in this way. */
  boolean isUnavailable() {
    return code == Code.UNAVAILABLE;
  }

  Status toStatus() {
    ErrorInfo.Builder info =
        ErrorInfo.newBuilder()
            .setReason(sparkClass)
            .setDomain("org.apache.spark")
            .putMetadata("classes", "[\"" + sparkClass + "\"]");
    if (!condition.isEmpty()) {
      info.putMetadata("errorClass", condition);
    }
    return Status.newBuilder()
        .setCode(code.getNumber())
        .setMessage(shortenMessage())
        .addDetails(Any.pack(info.build()))
        .build();
  }

  /** Keeps both ends, since a stack trace has its cause last. Escaping triples a byte. */
  private String shortenMessage() {
    String message = String.valueOf(getMessage());
    int maxLength =
        message.chars().allMatch(character -> character < 127)
            ? MAX_MESSAGE_BYTES
            : MAX_MESSAGE_BYTES / 4;
    return message.length() <= maxLength
        ? message
        : message.substring(0, maxLength / 2)
            + " ... "
            + message.substring(message.length() - maxLength / 2);
  }
}
