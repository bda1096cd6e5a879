package io.willow.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.Set;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.CloseableHttpResponse;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.io.entity.BufferedHttpEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/**
 * Keeps Iceberg's REST client from hiding a gateway's failures. After a 503 the client would repeat
 * a change whose first request may still be in flight, so that nothing would fence that request. It
 * would also take a gateway's 404 for a missing table.
 */
final class CatalogTransport extends CloseableHttpClient {
  /** The library reports these statuses like a lost connection, after which a retry may succeed. */
  private static final Set<Integer> UNMAPPED_REFUSALS =
      Set.of(402, 405, 406, 410, 411, 413, 414, 415, 422, 431, 451);

  private final CloseableHttpClient delegate;

  private CatalogTransport(CloseableHttpClient delegate) {
    this.delegate = delegate;
  }

  /** The library has no option for its HTTP client, and rejects {@code max-retries=0}. */
  static HTTPClient installIn(HTTPClient client) {
    try {
      Field field = HTTPClient.class.getDeclaredField("httpClient");
      field.setAccessible(true);
      field.set(client, new CatalogTransport((CloseableHttpClient) field.get(client)));
      return client;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot replace the field httpClient of Iceberg's HTTPClient", e);
    }
  }

  @Override
  protected CloseableHttpResponse doExecute(
      HttpHost target, ClassicHttpRequest request, HttpContext context) throws IOException {
    if (request.getEntity() instanceof HttpEntity body) {
      request.setEntity(
          new HttpEntityWrapper(body) {
            @Override
            public boolean isRepeatable() {
              HttpResponse response = HttpCoreContext.cast(context).getResponse();
              return response == null || response.getCode() < HttpStatus.SC_SERVER_ERROR;
            }
          });
    }
    ClassicHttpResponse response = delegate.executeOpen(target, request, context);
    if (Method.GET.isSame(request.getMethod())
        && response.getCode() == HttpStatus.SC_NOT_FOUND
        && !hasCatalogError(response)) {
      response.setCode(HttpStatus.SC_SERVICE_UNAVAILABLE);
    }
    if (!Method.isSafe(request.getMethod()) && UNMAPPED_REFUSALS.contains(response.getCode())) {
      try (response) {
        throw new BadRequestException("HTTP status %d: %s", response.getCode(), readBody(response));
      }
    }
    return CloseableHttpResponse.adapt(response);
  }

  private static String readBody(ClassicHttpResponse response) throws IOException {
    if (response.getEntity() == null) {
      return "";
    }
    response.setEntity(new BufferedHttpEntity(response.getEntity()));
    return new String(EntityUtils.toByteArray(response.getEntity()), UTF_8);
  }

  private static boolean hasCatalogError(ClassicHttpResponse response) throws IOException {
    try {
      ErrorResponseParser.fromJson(readBody(response));
      return true;
    } catch (UncheckedIOException | IllegalArgumentException _) {
      return false;
    }
  }

  @Override
  public void close(CloseMode mode) {
    delegate.close(mode);
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
