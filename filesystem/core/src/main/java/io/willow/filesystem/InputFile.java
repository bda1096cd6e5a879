package io.willow.filesystem;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Random access to one version of a file. Used by one thread at a time. */
public interface InputFile extends Closeable {
  /**
   * Fills {@code target}, a heap or direct buffer, from {@code position}. Blocks, so a task calls
   * it through {@code TaskContext.callBlocking}. A network read must time out.
   *
   * @throws io.willow.columnar.WillowException with {@code FILE_CHANGED} if the bytes may belong to
   *     another version of the file
   */
  void read(long position, ByteBuffer target) throws IOException;

  /**
   * Reads {@code length} bytes to {@code address} if that needs no wait for a disk or the network.
   * After false, the target's content is undefined and the caller uses {@link #read}.
   */
  default boolean tryReadCached(long position, long address, int length) throws IOException {
    return false;
  }

  /**
   * Starts a {@link #read} on a thread that the file has anyway, or returns null. After the result
   * false, the target's content is undefined and the caller uses {@link #read}.
   */
  default @Nullable CompletableFuture<Boolean> tryStartRead(long position, ByteBuffer target) {
    return null;
  }

  /**
   * Throws {@code FILE_CHANGED} if the store knows that the listed length may not be the end of the
   * file, because a writer has it open. Blocks like {@link #read}.
   */
  default void checkComplete() throws IOException {}

  /**
   * Returns what tells apart the contents that a file has had under one version, for a store whose
   * version a writer can set, such as a local modification time. Does not block.
   */
  default String getChangeToken() {
    return "";
  }

  /** Returns whether each read waits for a network request. Such reads may be concurrent. */
  default boolean isRemote() {
    return false;
  }

  /** Returns the size below which a read costs no less. */
  default int getMinReadBytes() {
    return 0;
  }

  /** Returns the read size at which the cost per request stops mattering; a power of two. */
  default int getPreferredReadBytes() {
    return 64 << 10;
  }
}
