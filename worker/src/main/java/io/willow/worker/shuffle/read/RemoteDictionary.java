package io.willow.worker.shuffle.read;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.RangeChecksum;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.rpc.data.ConnectionPool;
import io.willow.worker.network.ResponseStream;
import io.willow.worker.shuffle.DictionaryCache;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.ShuffleSource;
import io.willow.worker.shuffle.chunk.DictionaryTransfer;
import io.willow.worker.shuffle.chunk.DictionaryVectors;
import io.willow.worker.shuffle.chunk.StageDictionary;
import io.willow.worker.shuffle.chunk.StageKey;
import org.jspecify.annotations.Nullable;

/** One reader's pin on another worker's stage dictionary, which it fetches unless it is cached. */
final class RemoteDictionary implements AutoCloseable {
  private final ShuffleSource source;
  private final ConnectionPool connections;
  private final DictionaryCache dictionaries;
  private final TaskContext task;
  private final Reservation reservation;
  private DictionaryCache.@Nullable Copy dictionary;
  private int loadedId;

  RemoteDictionary(
      ShuffleSource source,
      ConnectionPool connections,
      DictionaryCache dictionaries,
      TaskContext task,
      Reservation reservation) {
    this.source = source;
    this.connections = connections;
    this.dictionaries = dictionaries;
    this.task = task;
    this.reservation = reservation;
  }

  private StageKey getStage() {
    return new StageKey(source.request().jobId(), source.request().stageId());
  }

  private DictionaryCache.Key getKey(int dictionaryId) {
    return new DictionaryCache.Key(source.worker().id(), getStage(), dictionaryId);
  }

  boolean isCached() {
    return dictionaries.hasCopy(source.worker().id(), getStage());
  }

  /** See {@link SourceStream#loadDictionary}. */
  DictionaryVectors.Entries load(int dictionaryId, int minBytes) {
    DictionaryCache.Copy copy = dictionary;
    if (copy == null || loadedId != dictionaryId || copy.usedBytes() < minBytes) {
      close();
      copy = dictionaries.tryPinCopy(getKey(dictionaryId), minBytes, reservation);
      if (copy == null) {
        copy = fetchDictionary(dictionaryId, minBytes);
        dictionaries.addCopy(getKey(dictionaryId), copy);
      }
      dictionary = copy;
      loadedId = dictionaryId;
    }
    return new DictionaryVectors.Entries(copy.page().address(), copy.usedBytes());
  }

  /** Reads the preamble of {@code stream}, pins its dictionary, and returns the preamble's size. */
  int readPreamble(ResponseStream stream) {
    close();
    int dictionaryId = readInt(stream);
    if (dictionaryId == DictionaryTransfer.NO_ID) {
      return Integer.BYTES;
    }
    DictionaryCache.Copy copy = readCopy(stream);
    dictionaries.addCopy(getKey(dictionaryId), copy);
    dictionary = copy;
    loadedId = dictionaryId;
    return Integer.BYTES + DictionaryTransfer.HEADER_BYTES + copy.usedBytes();
  }

  private DictionaryCache.Copy fetchDictionary(int dictionaryId, int minBytes) {
    try (ResponseStream stream =
        new ResponseStream(
            connections,
            source.worker(),
            skipBytes -> source.createDictionaryRequest(dictionaryId, skipBytes),
            task::await)) {
      DictionaryCache.Copy copy = readCopy(stream);
      try {
        if (source.readResponse(stream, copy.page().address() + copy.usedBytes(), 1) > 0) {
          throw source.createLostException(true, "the dictionary exceeds its length");
        }
        if (copy.usedBytes() < minBytes) {
          throw source.createLostException(
              false, "the dictionary has %d of %d bytes".formatted(copy.usedBytes(), minBytes));
        }
        return copy;
      } catch (RuntimeException | Error e) {
        freeTarget(stream, copy.page());
        throw e;
      }
    } catch (InputLostException e) {
      // A copied dictionary is an output that the driver does not know, and so cannot replace.
      throw source.createLostException(e.getFailure().isUnreachable(), e.getFailure().message());
    }
  }

  /** The copy's page has a spare byte. */
  private DictionaryCache.Copy readCopy(ResponseStream stream) {
    int length = Math.clamp(readInt(stream), 1, StageDictionary.MAX_ENTRY_BYTES);
    int checksum = readInt(stream);
    Page page = reservation.allocate(length + 1);
    try {
      readFully(stream, page.address(), length);
      if (new RangeChecksum().computeChecksum(page.address(), length) != checksum) {
        // The source computed the checksum for this transfer, so its copy is not at fault.
        throw source.createLostException(true, "the dictionary fails its checksum");
      }
      return new DictionaryCache.Copy(page, length);
    } catch (RuntimeException | Error e) {
      freeTarget(stream, page);
      throw e;
    }
  }

  /** A cancelled task leaves a read pending, which must end before its target is freed. */
  private void freeTarget(ResponseStream stream, Page page) {
    stream.close();
    reservation.free(page);
  }

  private int readInt(ResponseStream stream) {
    Page page = reservation.allocate(Integer.BYTES);
    int value;
    try {
      readFully(stream, page.address(), Integer.BYTES);
      value = NativeMemory.getInt(page.address());
    } catch (RuntimeException | Error e) {
      freeTarget(stream, page);
      throw e;
    }
    reservation.free(page);
    return value;
  }

  private void readFully(ResponseStream stream, long address, int length) {
    for (int offset = 0, count; offset < length; offset += count) {
      count = source.readResponse(stream, address + offset, length - offset);
      if (count < 0) {
        throw source.createLostException(true, "the dictionary is truncated");
      }
    }
  }

  @Override
  public void close() {
    if (dictionary != null) {
      reservation.unpinDiscardable(dictionary.page());
      dictionary = null;
    }
  }
}
