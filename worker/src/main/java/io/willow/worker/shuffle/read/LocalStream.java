package io.willow.worker.shuffle.read;

import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.PagePinner;
import io.willow.worker.shuffle.ShuffleSource;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.SliceCursor;
import io.willow.worker.shuffle.chunk.DictionaryVectors;
import io.willow.worker.shuffle.chunk.StageDictionary;
import org.jspecify.annotations.Nullable;

/** Output of this worker, read from its pages without a request. */
final class LocalStream implements SourceStream {
  private final ShuffleSource source;
  private final ShuffleStore store;
  private final SliceCursor cursor;
  private final RemoteDictionary copiedDictionary;
  private @Nullable StageDictionary dictionary;

  /** {@code copiedDictionary} serves the outputs that other workers wrote. */
  LocalStream(
      ShuffleSource source,
      RemoteDictionary copiedDictionary,
      ShuffleStore store,
      TaskContext task,
      Reservation reservation) {
    this.copiedDictionary = copiedDictionary;
    this.source = source;
    this.store = store;
    this.cursor =
        new SliceCursor(store, source.request(), new PagePinner(reservation, 1), task::await);
    cursor.fillLookahead();
  }

  @Override
  public InputLostException reportCorruption(String cause) {
    return source.createLostException(false, cause);
  }

  @Override
  public int read(long address, int maxBytes) {
    int total = 0;
    while (total < maxBytes && cursor.fillLookahead() > 0) {
      total += cursor.copySlice(address + total, maxBytes - total);
    }
    return total == 0 ? -1 : total;
  }

  @Override
  public DictionaryVectors.Entries loadDictionary(int dictionaryId, int minBytes) {
    if (dictionary == null) {
      dictionary =
          store.getDictionaries().tryRetain(source.createDictionaryRequest(dictionaryId, 0));
    }
    return dictionary != null && dictionary.getId() == dictionaryId
        ? new DictionaryVectors.Entries(dictionary.getAddress(), dictionary.getUsedBytes())
        : copiedDictionary.load(dictionaryId, minBytes);
  }

  @Override
  public void close() {
    copiedDictionary.close();
    if (dictionary != null) {
      dictionary.release();
    }
  }
}
