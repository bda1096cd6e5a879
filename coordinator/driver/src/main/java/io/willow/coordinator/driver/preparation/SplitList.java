package io.willow.coordinator.driver.preparation;

import io.willow.coordinator.runtime.Fingerprints;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.sizing.WideRowMinimum;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.SplitPages;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.WeakReference;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The splits of one scan, in a form that takes little heap for any file count. Pages of splits are
 * compressed, and beyond a small size they live in a mapped temporary file. Tasks are sized from a
 * summary of <em>groups</em> of adjacent splits. Immutable.
 */
public final class SplitList {
  private static final int PAGE_SPLIT_COUNT = 16;
  private static final int CACHED_PAGE_COUNT = 8;
  private static final int MAX_HEAP_BYTES = 64 << 10;

  /** Above this count, groups double in size until each is one page. */
  private static final int MAX_GROUP_COUNT = 16_384;

  // What opening a file and reading its footer costs, as the decoded bytes that take as long.
  private static final long LOCAL_OPEN_BYTES = 128 << 10;
  private static final long REMOTE_OPEN_BYTES = 1 << 20;

  /** A smaller stored file is not worth a task boundary. */
  static final long MIN_LARGE_BLOCK_BYTES = 2 << 20;

  /** Bounds the heap of {@link #largeBlockIds}, and the event loop's lookups of their replicas. */
  private static final int MAX_LARGE_BLOCK_IDS = 256;

  /** The largest part of a file that one worker caches. */
  private static final long MAX_RANGE_BYTES = 64 << 20;

  private final MemorySegment content;
  private final boolean hasParquetFiles;
  private final boolean hasStoredFiles;
  private final long[] pageEndOffsets;
  private final int[] pageEncodedBytes;
  private final int splitCount;
  private final int groupSize;
  private final long[] groupCostBytes;
  private final int[] groupRangeIds;
  private final BitSet largeBlockStarts;
  private final SortedMap<Integer, BlockId> largeBlockIds;
  private final long decodedBytes;
  private final long rowCount;
  private final List<ScanSplit> summary;
  private final long fingerprint;

  /** Set by {@link #collect}, since the lookup reads the splits. */
  private GroupHosts groupHosts = GroupHosts.NONE;

  /**
   * By page index modulo its length. Adjacent tasks share a page, and each reads it for its
   * locality and for its assignment. A weak entry takes no heap that anything else needs.
   */
  private final AtomicReferenceArray<@Nullable WeakReference<DecodedPage>> decodedPages =
      new AtomicReferenceArray<>(CACHED_PAGE_COUNT);

  private record DecodedPage(int index, List<ScanSplit> splits) {}

  private SplitList(Builder builder, MemorySegment content) {
    this.content = content;
    hasStoredFiles = builder.hasStoredFiles;
    hasParquetFiles = builder.hasParquetFiles;
    pageEndOffsets = builder.pageEndOffsets.build().toArray();
    pageEncodedBytes = builder.pageEncodedBytes.build().toArray();
    splitCount = builder.splitCount;
    groupSize = builder.groupSize;
    largeBlockStarts = builder.largeBlockStarts;
    largeBlockIds = groupSize == 1 ? builder.largeBlockIds : Collections.emptySortedMap();
    groupCostBytes = Arrays.copyOf(builder.groupCostBytes, Math.ceilDiv(splitCount, groupSize));
    groupRangeIds = Arrays.copyOf(builder.groupRangeIds, groupCostBytes.length);
    decodedBytes = builder.decodedBytes;
    rowCount = builder.rowCount;
    summary = builder.summarizeSplits();
    fingerprint = builder.fingerprint;
  }

  /** Consumes {@code splits}. May write a file, so it must not be called on an event loop. */
  public static SplitList collect(Iterator<ScanSplit> splits) {
    return collect(splits, null);
  }

  /** Also asks {@code store} for the hosts of the splits. */
  public static SplitList collect(Iterator<ScanSplit> splits, @Nullable FileStore store) {
    try (Builder builder = new Builder()) {
      List<ScanSplit> page = new ArrayList<>();
      while (splits.hasNext()) {
        page.add(splits.next());
        if (page.size() == PAGE_SPLIT_COUNT || !splits.hasNext()) {
          builder.addPage(page);
          page.clear();
        }
      }
      SplitList list = new SplitList(builder, builder.finishContent());
      if (store != null && builder.hasFilesToLocate) {
        list.groupHosts = GroupHosts.locateGroups(list, store);
      }
      return list;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int size() {
    return splitCount;
  }

  public ScanSplit readSplit(int index) {
    return getPages(index, index + 1).decodeSplits().getFirst();
  }

  private SplitPages getPages(int first, int end) {
    return new SplitPages(
        first == end
            ? List.of()
            : IntStream.range(first / PAGE_SPLIT_COUNT, Math.ceilDiv(end, PAGE_SPLIT_COUNT))
                .mapToObj(this::readPage)
                .toList(),
        first % PAGE_SPLIT_COUNT,
        end - first);
  }

  private byte[] readPage(int pageIndex) {
    long offset = pageIndex == 0 ? 0 : pageEndOffsets[pageIndex - 1];
    return content
        .asSlice(offset, pageEndOffsets[pageIndex] - offset)
        .toArray(ValueLayout.JAVA_BYTE);
  }

  /** Returns whether any split is in the workers' store, whose replicas a task must be told. */
  public boolean hasStoredFiles() {
    return hasStoredFiles;
  }

  /** Returns a hash that is equal for equal lists in every process. */
  public long getFingerprint() {
    return fingerprint;
  }

  /**
   * Returns, for admission, the split with the widest rows, and one with the totals of the others
   * and the largest workspace.
   */
  public List<ScanSplit> getSummary() {
    return summary;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getDecodedBytes() {
    return decodedBytes;
  }

  public int getGroupCount() {
    return groupCostBytes.length;
  }

  /** Returns the decoded size of the group's splits plus the cost of opening their files. */
  long getCostBytes(int groupIndex) {
    return groupCostBytes[groupIndex];
  }

  /**
   * Returns whether a large stored file starts in the group, and so other workers hold the rest.
   */
  boolean startsLargeBlock(int groupIndex) {
    return !largeBlockStarts.get(groupIndex * groupSize, (groupIndex + 1) * groupSize).isEmpty();
  }

  /** Returns the first large files in the workers' store, by the group in which each starts. */
  SortedMap<Integer, BlockId> getLargeBlockIds() {
    return Collections.unmodifiableSortedMap(largeBlockIds);
  }

  boolean hasParquetFiles() {
    return hasParquetFiles;
  }

  /**
   * Returns a hash of the file range with the group's last split, which is the same in every scan.
   * The ranges of a file have consecutive IDs, so that a modulus distributes them evenly.
   */
  int getRangeId(int groupIndex) {
    return groupRangeIds[groupIndex];
  }

  private static int computeRangeId(ScanSplit split) {
    long length = Math.max(1, split.file().length());
    long rangeBytes = Math.ceilDiv(length, Math.ceilDiv(length, MAX_RANGE_BYTES));
    return new SplittableRandom(split.file().location().hashCode()).nextInt()
        + (int) (split.offset() / rangeBytes);
  }

  /** Returns about how much the group adds to a task's assignment. */
  long getEncodedBytes(int groupIndex) {
    int pageIndex = groupIndex * groupSize / PAGE_SPLIT_COUNT;
    return (long) pageEncodedBytes[pageIndex]
        * groupSize
        / Math.min(PAGE_SPLIT_COUNT, splitCount - pageIndex * PAGE_SPLIT_COUNT);
  }

  /** Returns the splits of those groups in {@code [firstGroup, endGroup)} that exist. */
  public SplitPages readGroups(int firstGroup, int endGroup) {
    return getPages(findFirstSplit(firstGroup), findFirstSplit(endGroup));
  }

  private int findFirstSplit(int groupIndex) {
    return Math.clamp((long) groupIndex * groupSize, 0, splitCount);
  }

  /** Like {@link #readGroups}, but decodes the splits. */
  public List<ScanSplit> decodeGroups(int firstGroup, int endGroup) {
    List<ScanSplit> splits = new ArrayList<>();
    int end = findFirstSplit(endGroup);
    for (int index = findFirstSplit(firstGroup); index < end; ) {
      int offset = index % PAGE_SPLIT_COUNT;
      int count = Math.min(PAGE_SPLIT_COUNT - offset, end - index);
      splits.addAll(decodePage(index / PAGE_SPLIT_COUNT).subList(offset, offset + count));
      index += count;
    }
    return splits;
  }

  private List<ScanSplit> decodePage(int pageIndex) {
    WeakReference<DecodedPage> reference = decodedPages.get(pageIndex % CACHED_PAGE_COUNT);
    DecodedPage page = reference == null ? null : reference.get();
    if (page == null || page.index() != pageIndex) {
      page = new DecodedPage(pageIndex, SplitPages.decodePage(readPage(pageIndex)));
      decodedPages.set(pageIndex % CACHED_PAGE_COUNT, new WeakReference<>(page));
    }
    return page.splits();
  }

  /** Like {@link #readGroups}, but returns only the first split of each group. */
  List<ScanSplit> readFirstSplits(int firstGroup, int endGroup) {
    return decodeGroups(firstGroup, endGroup).stream()
        .gather(Gatherers.windowFixed(groupSize))
        .map(List::getFirst)
        .toList();
  }

  /**
   * Returns the hosts outside the workers' store that have the middle one of those groups in {@code
   * [firstGroup, endGroup)} that exist.
   */
  public List<String> findHosts(int firstGroup, int endGroup) {
    int first = Math.max(0, firstGroup);
    int end = Math.min(endGroup, getGroupCount());
    return first < end ? groupHosts.getHosts((first + end) / 2) : List.of();
  }

  private static final class Builder implements AutoCloseable {
    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final LongStream.Builder pageEndOffsets = LongStream.builder();
    private final IntStream.Builder pageEncodedBytes = IntStream.builder();
    private @Nullable FileChannel file;
    private long fileBytes;
    private long[] groupCostBytes = new long[PAGE_SPLIT_COUNT];
    private int[] groupRangeIds = new int[PAGE_SPLIT_COUNT];
    private final BitSet largeBlockStarts = new BitSet();
    private final SortedMap<Integer, BlockId> largeBlockIds = new TreeMap<>();
    private boolean hasParquetFiles;
    private boolean hasStoredFiles;
    private boolean hasFilesToLocate;
    private int groupSize = 1;
    private int splitCount;
    private long decodedBytes;
    private long rowCount;
    private @Nullable ScanSplit largestWorkspace;
    private @Nullable ScanSplit widestRows;
    private long fingerprint;
    private String lastLocation = "";

    void addPage(List<ScanSplit> splits) throws IOException {
      splits.forEach(this::addCost);
      byte[] encoded = SplitPages.encodePage(splits);
      fingerprint =
          Long.rotateLeft(fingerprint, 1) * 31
              + Fingerprints.computeFingerprint(Stream.of(encoded));
      deflater.reset();
      try (DeflaterOutputStream output = new DeflaterOutputStream(buffer, deflater)) {
        output.write(encoded);
      }
      pageEncodedBytes.add(encoded.length);
      pageEndOffsets.add(fileBytes + buffer.size());
      if (buffer.size() > MAX_HEAP_BYTES) {
        flushBuffer();
      }
    }

    private void addCost(ScanSplit split) {
      if (splitCount / groupSize == groupCostBytes.length) {
        makeRoomForGroups();
      }
      String location = split.file().location();
      BlockId blockId = BlockId.parseLocation(location);
      boolean isStored = blockId != null;
      hasStoredFiles |= isStored;
      boolean isLocated = GroupHosts.isWorthLocating(split.file());
      hasFilesToLocate |= isLocated;
      if ((isStored || isLocated)
          && !location.equals(lastLocation)
          && split.file().length() >= MIN_LARGE_BLOCK_BYTES) {
        largeBlockStarts.set(splitCount);
        if (blockId != null && largeBlockIds.size() < MAX_LARGE_BLOCK_IDS) {
          largeBlockIds.put(splitCount, blockId);
        }
      }
      long openBytes = FileStores.isRemote(location) ? REMOTE_OPEN_BYTES : LOCAL_OPEN_BYTES;
      hasParquetFiles |=
          split.format() instanceof FileFormat.Parquet
              || split.format() instanceof FileFormat.MappedParquet;
      groupRangeIds[splitCount / groupSize] = computeRangeId(split);
      groupCostBytes[splitCount++ / groupSize] +=
          split.estimatedBytes() + (location.equals(lastLocation) ? 0 : openBytes);
      lastLocation = location;
      decodedBytes += split.estimatedBytes();
      rowCount += split.estimatedRowCount();
      if (widestRows == null
          || WideRowMinimum.getMeanRowBytes(split) > WideRowMinimum.getMeanRowBytes(widestRows)) {
        widestRows = split;
      }
      if (largestWorkspace == null || split.workspaceBytes() > largestWorkspace.workspaceBytes()) {
        largestWorkspace = split;
      }
    }

    List<ScanSplit> summarizeSplits() {
      if (largestWorkspace == null || widestRows == null) {
        return List.of();
      }
      return List.of(
          widestRows,
          new ScanSplit(
              largestWorkspace.file(),
              largestWorkspace.format(),
              0,
              0,
              Map.of(),
              rowCount - widestRows.estimatedRowCount(),
              decodedBytes - widestRows.estimatedBytes(),
              largestWorkspace.workspaceBytes()));
    }

    private void makeRoomForGroups() {
      long[] previous = groupCostBytes;
      if (previous.length < MAX_GROUP_COUNT || groupSize == PAGE_SPLIT_COUNT) {
        groupCostBytes = Arrays.copyOf(previous, 2 * previous.length);
        groupRangeIds = Arrays.copyOf(groupRangeIds, groupCostBytes.length);
        return;
      }
      groupCostBytes = new long[previous.length];
      for (int index = 0; index < previous.length; index++) {
        groupCostBytes[index / 2] += previous[index];
        groupRangeIds[index / 2] = groupRangeIds[index];
      }
      groupSize *= 2;
    }

    private void flushBuffer() throws IOException {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("splits", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      buffer.writeTo(Channels.newOutputStream(file));
      fileBytes += buffer.size();
      buffer.reset();
    }

    /** The mapping outlives the deleted file, until the list is garbage. */
    MemorySegment finishContent() throws IOException {
      if (file == null) {
        return MemorySegment.ofArray(buffer.toByteArray());
      }
      flushBuffer();
      return file.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes, Arena.ofAuto());
    }

    @Override
    public void close() throws IOException {
      deflater.close();
      if (file != null) {
        file.close();
      }
    }
  }
}
