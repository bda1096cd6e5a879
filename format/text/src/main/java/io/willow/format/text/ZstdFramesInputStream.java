package io.willow.format.text;

import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Decodes all frames of a zstd file. The library ignores up to three bytes after a frame, which may
 * start a truncated one. So at its end it gets an empty frame, whose magic number those bytes
 * corrupt.
 */
final class ZstdFramesInputStream extends ProxyInputStream {
  private static final byte[] EMPTY_FRAME = HexFormat.of().parseHex("28b52ffd2000010000");

  private final Source source;

  ZstdFramesInputStream(InputStream bytes) {
    this(new Source(bytes));
  }

  private ZstdFramesInputStream(Source source) {
    super(new ZstdInputStream(source));
    this.source = source;
  }

  @Override
  protected void afterRead(int count) throws IOException {
    if (count < 0 && !source.endsWithPadding) {
      source.suffix = new ByteArrayInputStream(EMPTY_FRAME);
      var _ = in.read();
    }
  }

  /** The compressed bytes, which may continue after their end. */
  private static final class Source extends FilterInputStream {
    InputStream suffix = InputStream.nullInputStream();
    boolean endsWithPadding;

    Source(InputStream bytes) {
      super(bytes);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = in.read(target, offset, length);
      if (count > 0) {
        endsWithPadding = GzipMembersInputStream.isPadding(target[offset + count - 1]);
      }
      return count < 0 ? suffix.read(target, offset, length) : count;
    }
  }
}
