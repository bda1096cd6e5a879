package io.willow.memory.pool;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An intrusive queue of frames that tracks their total size. Not thread-safe. */
final class FrameQueue {
  private @Nullable Frame head;
  private @Nullable Frame tail;
  private long totalBytes;
  private int frameCount;

  int getFrameCount() {
    return frameCount;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  boolean isEmpty() {
    return head == null;
  }

  Frame getFirst() {
    return Objects.requireNonNull(head);
  }

  void addLast(Frame frame) {
    assert frame.queue == null;
    frame.queue = this;
    frame.previous = tail;
    if (tail == null) {
      head = frame;
    } else {
      tail.next = frame;
    }
    tail = frame;
    totalBytes += frame.sizeBytes();
    frameCount++;
  }

  void addFirst(Frame frame) {
    assert frame.queue == null;
    frame.queue = this;
    frame.next = head;
    if (head == null) {
      tail = frame;
    } else {
      head.previous = frame;
    }
    head = frame;
    totalBytes += frame.sizeBytes();
    frameCount++;
  }

  void remove(Frame frame) {
    if (frame.previous == null) {
      head = frame.next;
    } else {
      frame.previous.next = frame.next;
    }
    if (frame.next == null) {
      tail = frame.previous;
    } else {
      frame.next.previous = frame.previous;
    }
    frame.queue = null;
    frame.previous = null;
    frame.next = null;
    totalBytes -= frame.sizeBytes();
    frameCount--;
  }
}
