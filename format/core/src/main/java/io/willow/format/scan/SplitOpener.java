package io.willow.format.scan;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.WillowException;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher;
import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.filesystem.Prefetcher.Range;
import io.willow.filesystem.TaskInputFile;
import io.willow.format.Format;
import io.willow.format.Formats;
import io.willow.format.MalformedDataException;
import io.willow.format.RemoteReads;
import io.willow.format.ScanContext;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens the files of a task's splits in order. For remote files it keeps requests in flight across
 * columns, row groups and files: first for footers, and then for the chunks that those name.
 */
final class SplitOpener implements AutoCloseable {
  private static final int MAX_LOOKAHEAD_SPLITS = 64;

  /** The wait for a footer that was requested earlier is no safe point, so it is short. */
  private static final long FOOTER_TIMEOUT_MILLIS = 200;

  private final ScanContext context;
  private final FileOpener opener;
  private final List<ScanSplit> splits;
  private final NavigableMap<Integer, PlannedFile> pendingFiles = new TreeMap<>();
  private @Nullable Prefetcher prefetcher;

  /** The splits before this index have all their ranges planned. */
  private int plannedEnd;

  SplitOpener(ScanContext context, FileOpener opener, List<ScanSplit> splits) {
    this.context = context;
    this.opener = opener;
    this.splits = splits;
  }

  /** The indexes of successive calls ascend. */
  InputFile openSplit(int index) throws IOException {
    if (!isRemote(index)) {
      return new TaskInputFile(context.task(), opener, splits.get(index).file());
    }
    while (!pendingFiles.isEmpty() && pendingFiles.firstKey() < index) {
      pendingFiles.pollFirstEntry().getValue().close();
    }
    if (prefetcher == null
        && FooterCache.SHARED.findRequest(splits.get(index).file())
            instanceof CompletableFuture<?> request) {
      context
          .task()
          .awaitUninterruptibly(
              request
                  .thenApply(_ -> true)
                  .completeOnTimeout(false, FOOTER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }
    Prefetcher requests = prefetcher == null ? new Prefetcher(context.task()) : prefetcher;
    prefetcher = requests;
    // The current split then waits for a request anyway, during which the next footers arrive.
    boolean awaitsFooters = plannedEnd <= index;
    int end = pendingFiles.isEmpty() ? index : pendingFiles.lastKey() + 1;
    for (;
        end == index
            || (end < index + MAX_LOOKAHEAD_SPLITS
                && isRemote(end)
                && (end < index + 2 || requests.hasSpareWindow()));
        end++) {
      pendingFiles.put(end, openFile(requests, splits.get(end)));
    }
    requests.startRequests();

    for (plannedEnd = Math.max(plannedEnd, index);
        plannedEnd < end
            && (awaitsFooters || requireNonNull(pendingFiles.get(plannedEnd)).hasMetadata());
        plannedEnd++) {
      planRanges(splits.get(plannedEnd), requireNonNull(pendingFiles.get(plannedEnd)));
      requests.startRequests();
    }
    return requireNonNull(pendingFiles.remove(index));
  }

  private boolean isRemote(int index) {
    return index < splits.size() && FileStores.isRemote(splits.get(index).file().location());
  }

  private PlannedFile openFile(Prefetcher requests, ScanSplit split) throws IOException {
    PlannedFile file = requests.openFile(opener.open(split.file()));
    long length = split.file().length();
    Format format = Formats.getFormat(split.format());
    if (length <= RemoteReads.WHOLE_FILE_BYTES) {
      file.planMetadata(new Range(0, length));
    } else if (format.isColumnar()
        && FooterCache.SHARED.findFooter(split.file()) instanceof byte[] footer) {
      file.setTail(length - footer.length, footer);
    } else {
      format.planFirstReads(split, file);
    }
    return file;
  }

  private void planRanges(ScanSplit split, PlannedFile file) throws IOException {
    if (split.file().length() <= RemoteReads.WHOLE_FILE_BYTES) {
      return;
    }
    try {
      Formats.getFormat(split.format()).planIndexedReads(context, split, file);
    } catch (MalformedDataException | WillowException _) {
      // The scan reports the error if it reaches this split.
    }
  }

  @Override
  public void close() {
    if (prefetcher != null) {
      prefetcher.close();
    }
  }
}
