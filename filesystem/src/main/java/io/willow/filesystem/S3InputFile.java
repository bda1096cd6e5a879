package io.willow.filesystem;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import org.apache.commons.io.IOUtils;
import software.amazon.awssdk.http.SdkHttpMethod;

/** One version of an object. Each read is one request, and reads may be concurrent. */
final class S3InputFile implements InputFile {
  private static final int READ_BYTES = 1 << 20;

  private final S3Client client;
  private final DataFile file;

  S3InputFile(S3Client client, DataFile file) {
    this.client = client;
    this.file = file;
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
          () -> createRequest(end - target.remaining(), end),
          (connection, body) -> {
            checkReply(connection, end - target.remaining());
            IOUtils.readFully(Channels.newChannel(body), target);
            return target;
          });
    } catch (S3Client.ConditionFailedException e) {
      throw new WillowException(
          ErrorCode.FILE_CHANGED,
          file.location() + " changed or was deleted while the job was running",
          e);
    }
  }

  private S3Request createRequest(long start, long end) {
    S3Request request =
        new S3Request(SdkHttpMethod.GET, file.location())
            .withHeader("Range", "bytes=" + start + "-" + (end - 1));
    return file.version().isEmpty() ? request : request.withHeader("If-Match", file.version());
  }

  private void checkReply(HttpURLConnection connection, long start) throws IOException {
    // Not every server evaluates If-Match.
    String tag = connection.getHeaderField("ETag");
    if (tag != null
        && !file.version().isEmpty()
        && !unquoteTag(tag).equals(unquoteTag(file.version()))) {
      throw new S3Client.ConditionFailedException("The ETag is " + tag);
    }
    if (start > 0 && connection.getResponseCode() != HttpURLConnection.HTTP_PARTIAL) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "The server of " + file.location() + " ignores header Range");
    }
  }

  private static String unquoteTag(String entityTag) {
    return entityTag.replace("W/", "").replace("\"", "");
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
