package io.willow.connector.hive;

import static java.util.Objects.requireNonNullElse;

import io.trino.hive.thrift.metastore.AlreadyExistsException;
import io.trino.hive.thrift.metastore.InvalidObjectException;
import io.trino.hive.thrift.metastore.InvalidOperationException;
import io.trino.hive.thrift.metastore.NoSuchObjectException;
import io.trino.hive.thrift.metastore.ThriftHiveMetastore;
import io.trino.hive.thrift.metastore.UnknownDBException;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.hive.MetastoreTransport.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Pattern;
import org.apache.thrift.TApplicationException;
import org.apache.thrift.TException;
import org.apache.thrift.transport.TTransportException;

/**
 * Sends requests to a metastore. Thread-safe. A refusal becomes a {@link WillowException}, and any
 * other failure an {@link UncheckedIOException}. Neither proves that a change was not applied.
 */
final class MetastoreClient {
  /** The metastore reports these, like its own outages, as a {@link MetaException}. */
  private static final Pattern PERMISSION_ERROR =
      Pattern.compile(
          "(?i)AccessControlException|permission denied|not authorized|does not have .{0,40}privilege");

  private static final Pattern CONSTRAINT_ERROR =
      Pattern.compile(
          "(?i)could not be made persistent|duplicate (key|entry)|unique constraint|has maximum length of|(data|value) too long|incorrect string value");

  private static final int MAX_IDLE_CONNECTIONS = 8;

  /** One call of the Thrift interface. */
  @FunctionalInterface
  interface Query<T> {
    T send(ThriftHiveMetastore.Client client) throws TException;
  }

  /** A call that changes something. */
  @FunctionalInterface
  interface Update {
    void send(ThriftHiveMetastore.Client client) throws TException;
  }

  /** A request that the server may still apply. */
  static final class NoReplyException extends IOException {
    private static final long serialVersionUID = 1L;

    NoReplyException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private final String catalog;
  private final MetastoreTransport transport;
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

  MetastoreClient(String catalog, Map<String, String> settings) {
    this.catalog = catalog;
    transport = new MetastoreTransport(catalog, settings);
  }

  /** Returns whether the metastore has replied that its database did not accept a new row. */
  static boolean isRejectedByDatabase(UncheckedIOException failure) {
    return CONSTRAINT_ERROR.matcher(String.valueOf(failure.getMessage())).find();
  }

  String getUser() {
    return transport.getUser();
  }

  /**
   * Repeats {@code query} on each server if it gets no reply, since an idle connection may be dead.
   */
  <T> T runQuery(Object subject, Query<T> query) {
    for (int attempt = 0; ; attempt++) {
      Connection connection =
          attempt == 0 && idleConnections.pollFirst() instanceof Connection idle
              ? idle
              : transport.openConnection();
      try {
        return exchange(connection, subject, query);
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof NoReplyException) || attempt == transport.getServerCount()) {
          throw e;
        }
      }
    }
  }

  /** Like {@link #runQuery}, for an object that may not exist. */
  <T> Optional<T> findObject(Object subject, Query<T> query) {
    return runQuery(
        subject,
        client -> {
          try {
            return Optional.of(query.send(client));
          } catch (NoSuchObjectException | UnknownDBException absent) {
            return Optional.empty();
          }
        });
  }

  /** Sends {@code update} at most once. */
  void runUpdate(Object subject, Update update) {
    runUpdate(subject, () -> {}, update);
  }

  /** Runs {@code beforeSending} once a server has accepted a new connection. */
  void runUpdate(Object subject, Runnable beforeSending, Update update) {
    var _ =
        exchange(
            transport.openConnection(),
            subject,
            client -> {
              beforeSending.run();
              update.send(client);
              return true;
            });
  }

  private <T> T exchange(Connection connection, Object subject, Query<T> query) {
    boolean isReusable = false;
    try {
      T result = query.send(connection.client());
      isReusable = idleConnections.size() < MAX_IDLE_CONNECTIONS;
      return result;
    } catch (TException e) {
      if (e instanceof TTransportException) {
        transport.reportFailure(connection);
      }
      throw translateError(subject, e);
    } finally {
      if (isReusable) {
        idleConnections.addFirst(connection);
      } else {
        connection.transport().close();
      }
    }
  }

  private RuntimeException translateError(Object subject, TException error) {
    String reason = requireNonNullElse(error.getMessage(), error.toString());
    String message =
        "The metastore of catalog %s %s a request for %s: %s"
            .formatted(
                catalog,
                error instanceof TTransportException ? "did not answer" : "failed",
                subject,
                reason);
    return switch (error) {
      case TTransportException _ ->
          new UncheckedIOException(message, new NoReplyException(message, error));
      case TException _ when PERMISSION_ERROR.matcher(reason).find() ->
          new WillowException(ErrorCode.PERMISSION_DENIED, message, error);
      case TException _ when reason.contains("not matched by whitelist pattern") ->
          new WillowException(ErrorCode.INVALID_ARGUMENT, message, error);
      case TApplicationException failure
          when failure.getType() == TApplicationException.UNKNOWN_METHOD ->
          new WillowException(ErrorCode.UNSUPPORTED, message, error);
      case NoSuchObjectException _, UnknownDBException _ ->
          new WillowException(ErrorCode.TABLE_NOT_FOUND, message, error);
      case AlreadyExistsException _ ->
          new WillowException(ErrorCode.TABLE_ALREADY_EXISTS, message, error);
      case InvalidObjectException _, InvalidOperationException _ ->
          new WillowException(ErrorCode.INVALID_ARGUMENT, message, error);
      default -> new UncheckedIOException(message, new IOException(message, error));
    };
  }
}
