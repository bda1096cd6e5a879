package io.willow.rpc.control;

import io.willow.plan.file.ScanSplit;
import io.willow.rpc.codec.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.InflaterInputStream;

/**
 * Splits as their coordinator stores them, so that it need not decode them to start a task.
 *
 * @param pages each a deflated {@link Page}
 * @param skippedCount the splits at the start of the first page that are not included
 */
public record SplitPages(List<byte[]> pages, int skippedCount, int splitCount) {
  private static final RecordCodec<Page> PAGE_CODEC = RecordCodec.of(Page.class);

  private record Page(List<ScanSplit> splits) {}

  /** Returns the content of a page before its compression. */
  public static byte[] encodePage(List<ScanSplit> splits) {
    return PAGE_CODEC.encode(new Page(splits));
  }

  public List<ScanSplit> decodeSplits() {
    return pages.stream()
        .flatMap(page -> decodePage(page).stream())
        .skip(skippedCount)
        .limit(splitCount)
        .toList();
  }

  public static List<ScanSplit> decodePage(byte[] page) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(page))) {
      return PAGE_CODEC.decode(input.readAllBytes()).splits();
    } catch (IOException e) {
      throw new UncheckedIOException("A page of splits is corrupt", e);
    }
  }
}
