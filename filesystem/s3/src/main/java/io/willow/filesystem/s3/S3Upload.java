package io.willow.filesystem.s3;

import static java.util.Objects.requireNonNull;
import static software.amazon.awssdk.http.SdkHttpMethod.HEAD;
import static software.amazon.awssdk.http.SdkHttpMethod.POST;
import static software.amazon.awssdk.http.SdkHttpMethod.PUT;

import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.local.LocalOutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A new object, whose parts are uploaded concurrently while the rest is written. S3 needs parts of
 * 5 MB, and a retry needs their bytes again, which is more than a task's minimum reservation. The
 * bytes therefore pass through a temporary file. The server verifies a checksum of each part.
 */
final class S3Upload implements OutputFile {
  static final String CHECKSUM_HEADER = "x-amz-checksum-crc32c";

  /** S3's limit of 10,000 parts allows 48 GB, and files have 128 MB. */
  private static final int PART_BYTES = 5 << 20;

  private static final int COPY_BYTES = S3Client.COPY_BYTES;

  /** Bounds the sockets and copy buffers of this process. */
  private static final Semaphore REQUEST_PERMITS = new Semaphore(64, true);

  private final S3Client client;
  private final String location;
  private final String target;
  private final Path bufferPath;
  private final LocalOutputFile spillableBuffer;
  private final ExecutorService uploads = Executors.newVirtualThreadPerTaskExecutor();
  private final CRC32C partChecksum = new CRC32C();

  /** The XML element of each part. */
  private final List<Future<String>> parts = new ArrayList<>();

  private @Nullable Future<String> uploadId;
  private long partStart;
  private long length;
  private boolean isFinished;

  /**
   * A file with content stays a {@link PendingUpload} unless {@code target} is {@code location}.
   */
  S3Upload(S3Client client, String location, String target) throws IOException {
    this.target = target;
    this.client = client;
    this.location = location;
    bufferPath = Path.of(System.getProperty("java.io.tmpdir"), "upload-" + UUID.randomUUID());
    spillableBuffer = new LocalOutputFile(bufferPath);
  }

  @Override
  public void write(ByteBuffer buffer, int byteCount) throws IOException {
    if (length - partStart >= PART_BYTES) {
      startPart();
    }
    partChecksum.update(buffer.slice(buffer.position(), byteCount));
    spillableBuffer.write(buffer, byteCount);
    length += byteCount;
  }

  private void startPart() {
    if (uploadId == null) {
      S3Request creation =
          new S3Request(POST, target)
              .withParameter("uploads", "")
              .withHeader("x-amz-checksum-algorithm", "CRC32C");
      uploadId = uploads.submit(() -> client.requestDocument(creation).getText("UploadId"));
    }
    Future<String> id = uploadId;
    String number = Integer.toString(parts.size() + 1);
    String checksum = encodeChecksum(partChecksum);
    S3Request request = takePendingBytes(target).withParameter("partNumber", number);
    parts.add(
        uploads.submit(
            () ->
                "<Part><PartNumber>%s</PartNumber><ETag>%s</ETag><ChecksumCRC32C>%s</ChecksumCRC32C></Part>"
                    .formatted(
                        number,
                        sendBytes(request.withParameter("uploadId", awaitResult(id))),
                        checksum)));
  }

  private S3Request takePendingBytes(String key) {
    long start = partStart;
    long end = length;
    S3Request request =
        new S3Request(PUT, key)
            .withHeader(CHECKSUM_HEADER, encodeChecksum(partChecksum))
            .withBody(end - start, output -> copyRange(start, end, output));
    partStart = end;
    partChecksum.reset();
    return request;
  }

  private void copyRange(long start, long end, OutputStream output) throws IOException {
    byte[] buffer = new byte[COPY_BYTES];
    try (InputStream input = Files.newInputStream(bufferPath)) {
      input.skipNBytes(start);
      for (long position = start; position < end; position += COPY_BYTES) {
        int count = input.readNBytes(buffer, 0, (int) Math.min(COPY_BYTES, end - position));
        output.write(buffer, 0, count);
      }
    }
  }

  private String sendBytes(S3Request request) throws IOException {
    try {
      REQUEST_PERMITS.acquire();
    } catch (InterruptedException _) {
      throw new InterruptedIOException("The upload of " + location + " was aborted");
    }
    try {
      return client.sendRequest(request);
    } finally {
      REQUEST_PERMITS.release();
    }
  }

  static String encodeChecksum(CRC32C checksum) {
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }

  @Override
  public void finish(long rowCount) throws IOException {
    if (uploadId == null && (target.equals(location) || length == 0)) {
      sendBytes(takePendingBytes(location));
    } else {
      startPart();
      completeUpload(awaitResult(requireNonNull(uploadId)));
    }
    isFinished = true;
  }

  @Override
  public boolean isPending() {
    return uploadId != null && !target.equals(location);
  }

  private void completeUpload(String id) throws IOException {
    StringBuilder elements = new StringBuilder();
    for (Future<String> part : parts) {
      elements.append(awaitResult(part));
    }
    PendingUpload upload = new PendingUpload(target, id, elements.toString());
    if (isPending()) {
      client.sendRequest(
          new S3Request(PUT, location + FileStore.PENDING_SUFFIX).withBody(upload.encode()));
      return;
    }
    try {
      client.requestDocument(upload.createCompletion());
    } catch (S3Client.ConditionFailedException _) {
      // The upload is unknown. If only the reply to its completion was lost, the object exists.
      client.sendRequest(new S3Request(HEAD, location));
    }
  }

  private <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The upload of " + location + " was aborted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof WillowException error) {
        throw error;
      }
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    uploads.shutdownNow();
    spillableBuffer.close();
    if (!isFinished && uploadId != null && uploadId.state() == Future.State.SUCCESS) {
      S3Request abortion = new PendingUpload(target, uploadId.resultNow(), "").createAbortion();
      // The cause may be an outage, which the task need not wait for.
      Thread.startVirtualThread(new FutureTask<>(() -> client.sendRequest(abortion)));
    }
  }
}
