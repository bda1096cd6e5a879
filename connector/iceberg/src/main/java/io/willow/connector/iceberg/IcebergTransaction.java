package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job's write to an Iceberg table. {@code update} commits the files through the given operations.
 */
record IcebergTransaction(
    TableHandle handle,
    TableTarget getTarget,
    List<String> listNewDirectories,
    Function<CommitLog, TableOperations> opener,
    BiConsumer<TableOperations, List<WrittenFile>> update)
    implements ExternalTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(IcebergTransaction.class);

  /**
   * The library tries five times in each of these. After them, the driver waits and tries again.
   */
  private static final int MAX_CONFLICT_COUNT = 4;

  @Override
  public void commit(List<WrittenFile> files, CommitLog log) {
    CompletableFuture<List<String>> abandoned =
        mayHaveCommittedFiles()
            ? CompletableFuture.completedFuture(List.of())
            : ConcurrentIo.startCall(() -> listFilesExcept(files));
    if (commitWithRetries(handle, () -> update.accept(opener.apply(log), files))) {
      try {
        deleteAbandonedFiles(abandoned.join());
      } catch (IOException | CompletionException e) {
        LOG.warn("Cannot delete the files of abandoned attempts in {}", getTarget.directory(), e);
      }
    }
  }

  /** Returns false if an earlier driver of the job has committed, possibly other files. */
  static boolean commitWithRetries(TableHandle handle, Runnable update) {
    for (int conflictCount = 1; ; conflictCount++) {
      try {
        update.run();
        return true;
      } catch (FencedOperations.AlreadyCommittedException _) {
        return false;
      } catch (RuntimeException e) {
        if (!(e instanceof CommitFailedException) || conflictCount == MAX_CONFLICT_COUNT) {
          throw IcebergErrors.translate(handle.getName(), e);
        }
      }
    }
  }

  /** A restored record hides the later versions of a stored table, which other engines may read. */
  private boolean mayHaveCommittedFiles() {
    return handle.getJob().mayBeRestored()
        && !(handle instanceof RestTableHandle rest
            && IcebergErrors.call(
                handle.getName(),
                () ->
                    FencedOperations.isUncommitted(
                        rest.findMetadata(),
                        handle.getJob(),
                        requireNonNull(getTarget.directory()).location())));
  }

  private List<String> listFilesExcept(List<WrittenFile> committed) throws IOException {
    Set<String> names =
        committed.stream()
            .map(file -> file.location().substring(file.location().lastIndexOf('/') + 1))
            .collect(Collectors.toSet());
    return handle
        .getIo()
        .getStore()
        .listDirectory(requireNonNull(getTarget.directory()).location())
        .filter(entry -> !names.contains(entry.getName()))
        .map(FileEntry::location)
        .toList();
  }

  private void deleteAbandonedFiles(List<String> locations) throws IOException {
    ConcurrentIo.forEach(locations.stream(), handle.getIo().getStore()::deleteFile);
  }

  @Override
  public void deleteWrittenFiles() {
    String directory = requireNonNull(getTarget.directory()).location();
    if (handle instanceof RestTableHandle rest
        ? !FencedOperations.isUncommitted(rest.findMetadata(), handle.getJob(), directory)
        : mayHaveCommittedFiles()) {
      return;
    }
    try {
      handle.getIo().getStore().deleteDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
