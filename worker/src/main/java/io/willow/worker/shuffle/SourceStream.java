package io.willow.worker.shuffle;

/** The blocks of one {@link ShuffleSource}, as bytes. Failures are {@link InputLostException}. */
interface SourceStream extends AutoCloseable {
  ShuffleSource getSource();

  /** Reads 1 to {@code maxBytes} bytes and returns their number, or -1 at the end. */
  int read(long address, int maxBytes);

  /** Returns the address of the source's dictionary entries, valid until the stream is closed. */
  long loadDictionary(int dictionaryId);

  @Override
  void close();
}
