package io.willow.filesystem;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import org.apache.commons.io.IOUtils;

/**
 * A multipart upload, which is invisible until it is completed. The library's multipart stream is
 * not used because it buffers without bound and commits whatever it was given.
 */
final class S3Upload implements StagedFile {
  /** S3 needs at least 5 MB. Its limit of 10,000 parts allows 78 GB, and files have 128 MB. */
  private static final int PART_BYTES = 8 << 20;

  private final S3Client client;
  private final String location;
  private final String uploadId;
  private final Xml parts = Xml.create("CompleteMultipartUpload");

  S3Upload(S3Client client, String location, String uploadId) {
    this.client = client;
    this.location = location;
    this.uploadId = uploadId;
  }

  void uploadParts(InputStream content, long length) throws IOException {
    for (long offset = 0; offset == 0 || offset < length; offset += PART_BYTES) {
      String partNumber = Long.toString(offset / PART_BYTES + 1);
      byte[] body = IOUtils.readFully(content, (int) Math.min(PART_BYTES, length - offset));
      Request upload = newRequest(HttpMethod.PUT).query("partNumber", partNumber).requestBody(body);
      String tag = client.sendRequest(location, upload).firstHeader("ETag").orElseThrow();
      Xml part = parts.element("Part");
      part.element("PartNumber").content(partNumber);
      part.element("ETag").content(tag);
    }
  }

  @Override
  public void publish() throws IOException {
    client.requestXml(
        location,
        newRequest(HttpMethod.POST)
            .header("Content-Type", "application/xml")
            .requestBody(parts.toString()));
  }

  @Override
  public void discard() throws IOException {
    try {
      client.sendRequest(location, newRequest(HttpMethod.DELETE));
    } catch (NoSuchFileException _) {
      // The upload has been completed or aborted.
    }
  }

  private Request newRequest(HttpMethod method) {
    return client.newRequest(location).query("uploadId", uploadId).method(method);
  }
}
