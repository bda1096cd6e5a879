package io.willow.format.parquet.write;

import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.FileSink;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.write.CompressedPageBuffer.BufferedPage;
import io.willow.memory.NativeMemory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;

/**
 * Writes the pages of one primitive column. A chunk of strings starts with a dictionary, and
 * continues as PLAIN once that is full, ineffective or short of memory.
 */
final class LeafWriter {
  private final Leaf leaf;
  private final CompressedPageBuffer buffer;
  private final Runnable memoryReclaimer;
  private final ValueEncoder encoder;
  private final DictionaryEncoder dictionary;

  // One byte per entry.
  private final Buffer definitionLevels;
  private final Buffer repetitionLevels;

  private final List<BufferedPage> pages = new ArrayList<>();
  private final Set<Encoding> encodings = EnumSet.noneOf(Encoding.class);
  private boolean isDictionaryOpen;
  private int pageEntryCount;
  private int pageNullCount;
  private long chunkEntryCount;
  private long chunkNullCount;

  /** Keeps the loads of {@link #prefetchStrings} alive. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** Creates a writer; {@code memoryReclaimer} calls {@link #releaseMemory} on every column. */
  LeafWriter(
      Leaf leaf, CompressedPageBuffer buffer, BufferAllocator allocator, Runnable memoryReclaimer) {
    this.leaf = leaf;
    this.buffer = buffer;
    this.memoryReclaimer = memoryReclaimer;
    PhysicalType type = leaf.type().physicalType();
    isDictionaryOpen = type == PhysicalType.VIEW;
    encoder =
        isDictionaryOpen
            ? new PlainStringEncoder(allocator.newBuffer())
            : new FixedWidthEncoder(type, leaf.storedWidth(), allocator.newBuffer());
    dictionary = new DictionaryEncoder(allocator);
    definitionLevels = allocator.newBuffer();
    repetitionLevels = allocator.newBuffer();
  }

  /**
   * Appends at most a batch's worth of entries.
   *
   * @param indexes the value index in {@code vector} of each of the {@code valueCount} non-null
   *     ones
   * @param definitions a byte per entry
   * @param repetitions a byte per entry; not read unless the leaf is repeated
   */
  void writeEntries(
      Vector vector, long indexes, int valueCount, long definitions, long repetitions, int count) {
    if (vector.isFlat() && vector.physicalType() == PhysicalType.VIEW) {
      prefetchedBits |= prefetchStrings(vector.values(), indexes, valueCount);
    }
    int doneValues = 0;
    for (int done = 0; done < count; ) {
      reserveLevels(count - done);
      long nextIndexes = indexes + 4L * doneValues;
      int remainingValues = valueCount - doneValues;
      int takenValues = appendValues(vector, nextIndexes, remainingValues);
      boolean isPageFull = takenValues < remainingValues;
      int taken = isPageFull ? countEntriesBefore(definitions + done, takenValues) : count - done;
      // A string that not even an empty page takes is compressed from where it is.
      boolean isUnbuffered =
          taken == 0
              && pageEntryCount == 0
              && !isDictionaryOpen
              && encoder instanceof PlainStringEncoder
              && StringView.length(getView(vector, nextIndexes))
                  > CompressedPageBuffer.MAX_VALUE_BYTES / 4;
      if (isUnbuffered) {
        taken = 1;
        takenValues = 1;
      }
      appendLevels(definitions + done, repetitions + done, taken);
      pageNullCount += taken - takenValues;
      done += taken;
      doneValues += takenValues;
      if (isUnbuffered) {
        writeSingleStringPage(getView(vector, nextIndexes));
      } else if (isPageFull) {
        handleFullPage();
      }
    }
  }

  /** After a sort or a join, strings are scattered. This loop lets their cache misses overlap. */
  private static int prefetchStrings(long views, long indexes, int count) {
    int bits = 0;
    for (int position = 0; position < count; position++) {
      long view = views + (long) StringView.BYTES * Selection.get(indexes, position);
      long data = StringView.dataAddress(view);
      bits |= NativeMemory.getByte(data) | NativeMemory.getByte(data + StringView.length(view) - 1);
    }
    return bits;
  }

  private static long getView(Vector vector, long indexes) {
    return vector.values() + (long) StringView.BYTES * Selection.get(indexes, 0);
  }

  private int appendValues(Vector vector, long indexes, int count) {
    return isDictionaryOpen
        ? dictionary.append(vector, indexes, count)
        : encoder.append(vector.values(), indexes, count);
  }

  private void handleFullPage() {
    if (isDictionaryOpen) {
      closeDictionary();
    } else if (pageEntryCount > 0) {
      flushPage();
    } else {
      memoryReclaimer.run();
    }
  }

  private void reserveLevels(int count) {
    if (pageEntryCount + count > CompressedPageBuffer.MAX_ENTRIES || !tryReserveLevels(count)) {
      flushPage();
      while (!tryReserveLevels(count)) {
        memoryReclaimer.run();
      }
    }
  }

  private boolean tryReserveLevels(int count) {
    long bytes = (long) pageEntryCount + count;
    return definitionLevels.tryEnsureCapacity(bytes, pageEntryCount)
        && (leaf.repetitionLevel() == 0
            || repetitionLevels.tryEnsureCapacity(bytes, pageEntryCount));
  }

  /** Returns the number of entries that precede the non-null one with {@code valueIndex}. */
  private int countEntriesBefore(long definitions, int valueIndex) {
    int remainingValues = valueIndex;
    for (int entry = 0; ; entry++) {
      if (NativeMemory.getByte(definitions + entry) == leaf.definitionLevel()
          && remainingValues-- == 0) {
        return entry;
      }
    }
  }

  private void appendLevels(long definitions, long repetitions, int count) {
    NativeMemory.copy(definitions, definitionLevels.getAddress() + pageEntryCount, count);
    if (leaf.repetitionLevel() > 0) {
      NativeMemory.copy(repetitions, repetitionLevels.getAddress() + pageEntryCount, count);
    }
    pageEntryCount += count;
  }

  private void flushPage() {
    if (pageEntryCount == 0) {
      return;
    }
    boolean hasIndices = dictionary.hasBufferedIndices();
    Encoding encoding = hasIndices ? Encoding.RLE_DICTIONARY : encoder.getEncoding();
    long values = encodePageLevels();
    long end =
        hasIndices
            ? dictionary.encodePage(values)
            : encoder.encodePage(values, buffer.getTemporaryAddress());
    buffer.appendBody(buffer.getBodyAddress(), end - buffer.getBodyAddress());
    finishDataPage(encoding);
  }

  private void writeSingleStringPage(long view) {
    long length = encodePageLevels();
    NativeMemory.putInt(length, StringView.length(view));
    buffer.appendBody(buffer.getBodyAddress(), length + Integer.BYTES - buffer.getBodyAddress());
    buffer.appendBody(StringView.dataAddress(view), StringView.length(view));
    ((PlainStringEncoder) encoder).discardBounds();
    finishDataPage(Encoding.PLAIN);
  }

  /** Starts the page's body, and returns the address for its values. */
  private long encodePageLevels() {
    long position = buffer.getBodyAddress();
    if (leaf.repetitionLevel() > 0) {
      position = encodeLevels(repetitionLevels, leaf.repetitionLevel(), false, position);
    }
    return encodeLevels(definitionLevels, leaf.definitionLevel(), pageNullCount == 0, position);
  }

  private long encodeLevels(Buffer levels, int maxLevel, boolean areAllMaximal, long target) {
    int width = BitPacker.getBitWidth(maxLevel);
    long start = target + Integer.BYTES;
    long end =
        areAllMaximal
            ? BitPacker.encodeRepeatedRun(maxLevel, pageEntryCount, width, start)
            : BitPacker.encodeHybrid(
                widenLevels(levels.getAddress()), pageEntryCount, width, start);
    NativeMemory.putInt(target, (int) (end - start));
    return end;
  }

  private long widenLevels(long levels) {
    long ints = buffer.getTemporaryAddress();
    int count = pageEntryCount;
    for (int index = 0; index < count; index++) {
      Selection.set(ints, index, NativeMemory.getByte(levels + index));
    }
    return ints;
  }

  private void finishDataPage(Encoding encoding) {
    PageHeader header = new PageHeader().setType(PageType.DATA_PAGE);
    header.setData_page_header(
        new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE));
    pages.add(buffer.finishPage(header));
    encodings.add(encoding);
    encodings.add(Encoding.RLE);
    chunkEntryCount += pageEntryCount;
    chunkNullCount += pageNullCount;
    pageEntryCount = 0;
    pageNullCount = 0;
  }

  private void closeDictionary() {
    flushPage();
    if (dictionary.size() > 0) {
      long strings = dictionary.getStringsAddress();
      ((PlainStringEncoder) encoder).updateBounds(strings, dictionary.getStringBytes());
      buffer.appendBody(strings, dictionary.getStringBytes());
      PageHeader header = new PageHeader().setType(PageType.DICTIONARY_PAGE);
      header.setDictionary_page_header(new DictionaryPageHeader(dictionary.size(), Encoding.PLAIN));
      pages.addFirst(buffer.finishPage(header));
      encodings.add(Encoding.PLAIN);
    }
    dictionary.clear();
    isDictionaryOpen = false;
  }

  /**
   * Moves everything to the page buffer and frees the encoding buffers. The chunk can continue
   * afterwards.
   */
  void releaseMemory() {
    closeDictionary();
    dictionary.freeBuffers();
    encoder.freeBuffer();
    definitionLevels.free();
    repetitionLevels.free();
    isDictionaryOpen = encoder instanceof PlainStringEncoder && pages.isEmpty();
  }

  /** Writes the chunk to {@code file}, and starts the next one. */
  ColumnChunk finishChunk(FileSink file, List<String> path) {
    closeDictionary();
    ColumnMetaData metadata = new ColumnMetaData();
    long start = file.getPosition();
    metadata.setData_page_offset(start);
    if (encodings.contains(Encoding.RLE_DICTIONARY)) {
      BufferedPage first = pages.getFirst();
      metadata.setDictionary_page_offset(start);
      metadata.setData_page_offset(start + first.headerBytes() + first.bodyBytes());
    }
    long uncompressedBytes = 0;
    for (BufferedPage page : pages) {
      buffer.copyPage(page, file);
      uncompressedBytes += (long) page.headerBytes() + page.uncompressedBodyBytes();
    }
    Statistics statistics = new Statistics().setNull_count(chunkNullCount);
    encoder.takeBounds(statistics);
    metadata
        .setType(leaf.storedType())
        .setEncodings(List.copyOf(encodings))
        .setPath_in_schema(path)
        .setCodec(CompressionCodec.ZSTD)
        .setNum_values(chunkEntryCount)
        .setTotal_uncompressed_size(uncompressedBytes)
        .setTotal_compressed_size(file.getPosition() - start)
        .setStatistics(statistics);
    pages.clear();
    encodings.clear();
    chunkEntryCount = 0;
    chunkNullCount = 0;
    isDictionaryOpen = encoder instanceof PlainStringEncoder;
    return new ColumnChunk(0).setMeta_data(metadata);
  }
}
