package io.willow.filesystem.s3;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** A request for the bucket or object at {@code location}, which can be sent repeatedly. */
final class S3Request {
  /** Writes the content of one attempt. */
  @FunctionalInterface
  interface Body {
    void writeTo(OutputStream output) throws IOException;
  }

  /** {@code start} is a time of the server's clock. */
  record Validity(Instant start, Duration duration) {}

  final SdkHttpMethod method;
  final String location;
  final Map<String, String> parameters = new LinkedHashMap<>();
  final Map<String, String> headers = new LinkedHashMap<>();
  final AtomicReference<S3Client.@Nullable Signature> signature;
  final @Nullable String range;

  /** If set, the server rejects the request after this period. */
  @Nullable Validity validity;

  long bodyLength;
  Body body = _ -> {};

  S3Request(SdkHttpMethod method, String location) {
    this.method = method;
    this.location = location;
    signature = new AtomicReference<>();
    range = null;
  }

  /** Requests the bytes from {@code start} to {@code end}, under the signature of {@code whole}. */
  S3Request(S3Request whole, long start, long end) {
    method = whole.method;
    location = whole.location;
    headers.putAll(whole.headers);
    signature = whole.signature;
    range = "bytes=" + start + "-" + (end - 1);
  }

  S3Request withParameter(String name, String value) {
    parameters.put(name, value);
    return this;
  }

  S3Request withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  S3Request withValidity(Instant start, Duration duration) {
    validity = new Validity(start, duration);
    return this;
  }

  S3Request withBody(long length, Body content) {
    bodyLength = length;
    body = content;
    return this;
  }

  S3Request withBody(byte[] content) {
    return withBody(content.length, output -> output.write(content));
  }

  /** Returns {@code /bucket/key}, encoded for a URL. */
  static String encodePath(String location) {
    return "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(location.split("://", 2)[1]);
  }
}
