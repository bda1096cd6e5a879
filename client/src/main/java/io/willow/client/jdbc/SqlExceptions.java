package io.willow.client.jdbc;

import io.willow.api.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;

/** Translates the client's failures to SQLException. */
final class SqlExceptions {
  interface ClientCall<T> {
    T call() throws IOException;
  }

  private SqlExceptions() {}

  static <T> T callClient(ClientCall<T> call) throws SQLException {
    try {
      return call.call();
    } catch (ApiException error) {
      String sqlState =
          switch (error.getKind()) {
            case UNAUTHENTICATED -> "28000";
            case UNAVAILABLE -> "08006";
            case EXPIRED -> "40003";
            case INVALID_REQUEST, FORBIDDEN, NOT_FOUND -> "42000";
            default -> "HY000";
          };
      throw new SQLException(error.getMessage(), sqlState, error);
    } catch (IOException | UncheckedIOException failure) {
      throw new SQLException(failure.getMessage(), "08006", failure);
    }
  }
}
