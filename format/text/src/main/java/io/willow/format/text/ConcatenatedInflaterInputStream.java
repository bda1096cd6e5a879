package io.willow.format.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/** Decodes every zlib stream of its input, where the JDK's decoder ends after the first. */
final class ConcatenatedInflaterInputStream extends InflaterInputStream {
  ConcatenatedInflaterInputStream(InputStream input) {
    super(input);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count;
    while ((count = super.read(target, offset, length)) < 0) {
      if (inf.needsDictionary()) {
        throw new ZipException("A preset dictionary is not supported");
      }
      int remainingBytes = inf.getRemaining();
      if (remainingBytes == 0) {
        len = in.read(buf);
        remainingBytes = len;
      }
      if (remainingBytes < 0) {
        return -1;
      }
      inf.reset();
      inf.setInput(buf, len - remainingBytes, remainingBytes);
    }
    return count;
  }
}
