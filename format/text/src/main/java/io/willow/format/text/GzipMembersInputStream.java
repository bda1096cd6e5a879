package io.willow.format.text;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decodes all members of a gzip file. Only padding may follow them, where the JDK ignores anything.
 */
final class GzipMembersInputStream extends InputStream {
  private final BufferedInputStream input;
  private InputStream member;

  GzipMembersInputStream(InputStream bytes) throws IOException {
    // The decoder leaves a stream that supports marks at the end of its member.
    input = new BufferedInputStream(bytes);
    member = new GzipCompressorInputStream(input);
  }

  @Override
  public int read() throws IOException {
    byte[] next = readNBytes(1);
    return next.length == 0 ? -1 : next[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = member.read(target, offset, length);
    while (count < 0 && hasNextMember()) {
      member = new GzipCompressorInputStream(input);
      count = member.read(target, offset, length);
    }
    return count;
  }

  static boolean isPadding(int value) {
    return value == 0 || value == '\n' || value == '\r';
  }

  private boolean hasNextMember() throws IOException {
    input.mark(1);
    boolean isPadded = false;
    for (int next; (next = input.read()) >= 0; isPadded = true) {
      if (!isPadding(next)) {
        if (isPadded) {
          throw new IOException("Data follows the padding of a member");
        }
        input.reset();
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    member.close();
  }
}
