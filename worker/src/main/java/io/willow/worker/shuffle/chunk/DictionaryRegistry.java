package io.willow.worker.shuffle.chunk;

import io.willow.memory.MemoryManager;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A worker's {@link StageDictionary stage dictionaries}, each alive while a writer, an output or a
 * reader refers to it. They share a fixed number of pinned pages; a stage that gets none writes
 * every string into its chunks. Thread-safe.
 */
public final class DictionaryRegistry implements AutoCloseable {
  /** The pages take 2% of a small pool. */
  private static final long POOL_BYTES_PER_PAGE = 50L * StageDictionary.PAGE_BYTES;

  private static final int MAX_PAGES = 256;

  /** A table takes 33 KB of heap, so a small worker keeps only one for each of its pages. */
  private static final int MAX_RECENT_TABLES = 32;

  private final Reservation reservation;
  private final RecentSymbolTables recentTables;
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private final Map<StageKey, StageDictionary> dictionaries = new HashMap<>();

  public DictionaryRegistry(MemoryManager memory) {
    long pageCount =
        Math.min(memory.getStatistics().grants().poolBytes() / POOL_BYTES_PER_PAGE, MAX_PAGES);
    recentTables = new RecentSymbolTables((int) Math.min(pageCount, MAX_RECENT_TABLES));
    reservation =
        memory.newReservation("shuffle dictionaries", pageCount * StageDictionary.PAGE_BYTES);
    while (freePages.size() < pageCount) {
      freePages.add(reservation.allocate(StageDictionary.PAGE_BYTES));
    }
  }

  RecentSymbolTables getRecentTables() {
    return recentTables;
  }

  public synchronized StageDictionary retainOrCreate(StageKey key) {
    StageDictionary dictionary =
        dictionaries.computeIfAbsent(key, _ -> new StageDictionary(this, key));
    dictionary.referenceCount++;
    return dictionary;
  }

  /** Returns the requested dictionary with one more reference, or null if it does not exist. */
  public synchronized @Nullable StageDictionary tryRetain(DataRequest.FetchDictionary request) {
    StageDictionary dictionary = dictionaries.get(new StageKey(request.jobId(), request.stageId()));
    return dictionary == null
            || dictionary.getId() != request.dictionaryId()
            || dictionary.getPage() == null
        ? null
        : dictionary.retain();
  }

  synchronized void release(StageDictionary dictionary) {
    if (--dictionary.referenceCount == 0) {
      dictionaries.remove(dictionary.getKey());
      Page page = dictionary.getPage();
      if (page != null) {
        freePages.push(page);
      }
    }
  }

  synchronized @Nullable Page pollFreePage() {
    return freePages.poll();
  }

  /** Sends the entries' size, their checksum and the entries. Returns false if there are none. */
  public boolean tryServeFetch(DataRequest.FetchDictionary request, Connection connection)
      throws IOException {
    StageDictionary dictionary = tryRetain(request);
    if (dictionary == null) {
      return false;
    }
    try {
      List<ByteBuffer> response = DictionaryTransfer.createResponse(dictionary);
      DictionaryTransfer.skipBytes(response, request.skipBytes());
      for (ByteBuffer part : response) {
        ChunkStream.writeChunk(connection, part);
      }
      ChunkStream.writeEnd(connection);
      return true;
    } finally {
      dictionary.release();
    }
  }

  @Override
  public synchronized void close() {
    freePages.forEach(reservation::free);
    freePages.clear();
    reservation.close();
  }
}
