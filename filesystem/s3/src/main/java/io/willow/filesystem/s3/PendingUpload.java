package io.willow.filesystem.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static software.amazon.awssdk.http.SdkHttpMethod.DELETE;
import static software.amazon.awssdk.http.SdkHttpMethod.POST;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;

/**
 * A multipart upload to {@code location} whose parts are all on the server. The object appears
 * atomically, and at most once, when the upload is completed.
 *
 * @param parts an XML element for each part
 */
record PendingUpload(String location, String id, String parts) {
  byte[] encode() {
    return String.join("\0", location, id, parts).getBytes(UTF_8);
  }

  static PendingUpload decode(byte[] content, String source) {
    String[] fields = new String(content, UTF_8).split("\0", -1);
    if (fields.length != 3) {
      throw new WillowException(ErrorCode.CORRUPT_FILE, source + " does not describe an upload");
    }
    return new PendingUpload(fields[0], fields[1], fields[2]);
  }

  S3Request createCompletion() {
    String body = "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>";
    return new S3Request(POST, location)
        .withParameter("uploadId", id)
        .withBody(body.getBytes(UTF_8));
  }

  S3Request createAbortion() {
    return new S3Request(DELETE, location).withParameter("uploadId", id);
  }
}
