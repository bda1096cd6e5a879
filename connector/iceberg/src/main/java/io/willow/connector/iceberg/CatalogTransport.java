package io.willow.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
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
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/**
 * Keeps Iceberg's REST client from hiding a gateway's failures. After a 503 the client would repeat
 * a change whose first request may still be in flight, so that nothing would fence that request. It
 * would also take a gateway's 404 for a missing table.
 */
final class CatalogTransport extends CloseableHttpClient {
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
    return CloseableHttpResponse.adapt(response);
  }

  private static boolean hasCatalogError(ClassicHttpResponse response) throws IOException {
    if (response.getEntity() == null) {
      return false;
    }
    response.setEntity(new BufferedHttpEntity(response.getEntity()));
    try {
      ErrorResponseParser.fromJson(
          new String(EntityUtils.toByteArray(response.getEntity()), UTF_8));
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
