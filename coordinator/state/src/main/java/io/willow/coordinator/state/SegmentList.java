package io.willow.coordinator.state;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The segments of a table version, which any thread may read while the version is retained. */
public record SegmentList(List<SegmentPage> pages, @Nullable CatalogStore store) {
  public static final SegmentList EMPTY = new SegmentList(List.of(), null);

  public List<Segment> readPage(SegmentPage page) {
    return page.readSegments(Objects.requireNonNull(store));
  }

  /** Returns a list for one thread, which holds one page at a time. */
  List<Segment> createView() {
    int size = pages.stream().mapToInt(SegmentPage::segmentCount).sum();
    return new AbstractList<>() {
      private int pageIndex;
      private int firstIndex;
      private @Nullable List<Segment> segments;

      @Override
      public Segment get(int index) {
        Objects.checkIndex(index, size);
        while (index < firstIndex) {
          firstIndex -= pages.get(--pageIndex).segmentCount();
          segments = null;
        }
        while (index >= firstIndex + pages.get(pageIndex).segmentCount()) {
          firstIndex += pages.get(pageIndex++).segmentCount();
          segments = null;
        }
        if (segments == null) {
          segments = readPage(pages.get(pageIndex));
        }
        return segments.get(index - firstIndex);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
