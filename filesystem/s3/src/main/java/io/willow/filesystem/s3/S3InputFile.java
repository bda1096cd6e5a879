package io.willow.filesystem.s3;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.InputFile;
import io.willow.plan.file.DataFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import software.amazon.awssdk.http.SdkHttpMethod;

/** One version of an object. Each read is one request, and reads may be concurrent. */
final class S3InputFile implements InputFile {
  private static final int READ_BYTES = 1 << 20;

  private final S3Client client;
  private final DataFile file;
  private final S3Request request;

  S3InputFile(S3Client client, DataFile file) {
    this.client = client;
    this.file = file;
    request = new S3Request(SdkHttpMethod.GET, file.location());
    if (!file.version().isEmpty()) {
      request.headers.put("If-Match", file.version());
    }
  }

  /** A retry requests only the bytes that {@code target} still lacks. */
  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    if (!target.hasRemaining()) {
      return;
    }
    long end = position + target.remaining();
    try {
      client.sendRequest(
          () -> new S3Request(request, end - target.remaining(), end),
          (connection, body) -> {
            checkReply(connection, end - target.remaining());
            copyBody(body, target);
            return target;
          });
    } catch (S3Client.ConditionFailedException e) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          file.location() + " changed or was deleted while the job was running",
          e);
    }
  }

  private static void copyBody(InputStream body, ByteBuffer target) throws IOException {
    byte[] buffer = new byte[Math.min(S3Client.COPY_BYTES, target.remaining())];
    while (target.hasRemaining()) {
      int count = body.read(buffer, 0, Math.min(buffer.length, target.remaining()));
      if (count < 0) {
        throw new EOFException("The reply lacks " + target.remaining() + " bytes");
      }
      target.put(buffer, 0, count);
    }
  }

  private void checkReply(HttpURLConnection connection, long start) throws IOException {
    // Not every server evaluates If-Match.
    String tag = connection.getHeaderField("ETag");
    if (tag != null && !file.version().isEmpty() && !S3Client.isSameTag(tag, file.version())) {
      throw new S3Client.ConditionFailedException("The ETag is " + tag);
    }
    if (start > 0 && connection.getResponseCode() != HttpURLConnection.HTTP_PARTIAL) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "The server of " + file.location() + " ignores header Range");
    }
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public int getPreferredReadBytes() {
    return READ_BYTES;
  }

  @Override
  public void close() {}
}
