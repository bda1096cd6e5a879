package io.willow.format;

import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import io.willow.plan.sizing.FileMinimums;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * A file format. Each is a module that registers its implementation with {@link ServiceLoader}.
 * Every node creates all implementations, so they have no state and load their decoders and
 * libraries only when a method needs them.
 *
 * <p>Decoders throw {@link MalformedDataException}, to which the caller adds the file's name.
 */
public sealed interface Format permits SelfDescribingFormat, SampledFormat {
  /** Returns the values of the option {@code format} that select this implementation. */
  List<String> getNames();

  /** Returns the names that {@code table attach} accepts. */
  default List<String> getAttachableNames() {
    return getNames();
  }

  /** Returns the name that the extension of {@code location} shows, or null for another format. */
  @Nullable String detectName(String location);

  /** Returns the pattern of the values of each option that only this format has. */
  default Map<String, String> getOptionPatterns() {
    return Map.of();
  }

  /**
   * Returns whether columns are stored apart and indexed at the end of the file. A scan may then
   * name a struct field by its path.
   */
  default boolean isColumnar() {
    return false;
  }

  /** Returns whether a file with these columns is matched by position, for lack of real names. */
  default boolean lacksNames(Schema fileSchema) {
    return false;
  }

  /** Throws if a scan could not apply {@code options} to {@code dataColumns}. */
  default void checkTable(FileOptions options, Schema dataColumns) {}

  /** Returns what a skipped row costs a task that continues within a split; 0 if it can seek. */
  default long getSkipNanosPerRow() {
    return 0;
  }

  /** Plans the reads of a remote file that are known before any byte has arrived. */
  void planFirstReads(ScanSplit split, PlannedFile file);

  /** Plans the reads that the bytes of {@link #planFirstReads} name. */
  default void planIndexedReads(ScanContext context, ScanSplit split, PlannedFile file)
      throws IOException {}

  /**
   * Pushes the matching rows of {@code split} to the context's sink, in file order. It finishes
   * with {@link ScanSplit#workspaceBytes} in the minimum of the context's reservation.
   */
  void scanSplit(ScanContext context, FileOpener opener, ScanSplit split, InputFile file)
      throws IOException;

  /** Returns what tasks need to write files with {@code options}, or throws if they cannot. */
  TableTarget.Encoding createEncoding(FileOptions options, Schema dataColumns);

  /** Returns the extensions that Spark gives a written file. */
  String getSuffix(FileOptions options);

  /** Returns a complete file without rows. Needs no pool. */
  byte[] encodeEmptyFile(FileOptions options, Schema columns) throws IOException;

  /** The writer takes {@link FileMinimums#getWriteBytes} of the task's minimum. */
  RowWriter createWriter(WriteContext context);
}
