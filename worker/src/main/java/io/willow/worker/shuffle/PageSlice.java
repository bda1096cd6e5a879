package io.willow.worker.shuffle;

import io.willow.memory.Page;

/** A byte range of an unpinned page. */
public record PageSlice(Page page, int offset, int length) {
  PageSlice skip(int bytes) {
    return new PageSlice(page, offset + bytes, length - bytes);
  }
}
