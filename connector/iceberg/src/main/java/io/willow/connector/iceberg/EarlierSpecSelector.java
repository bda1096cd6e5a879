package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.CompactionSelector;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Selects the files of earlier partition specs that a compaction moves to the current one. That is
 * visible in results, because a dynamic overwrite replaces only files of the current spec, so the
 * rules are those of Iceberg's {@code BinPackRewriteFilePlanner}. These files are one group,
 * together with the current files whose partition has only NULL values.
 */
final class EarlierSpecSelector {
  private static final int DEFAULT_MIN_INPUT_FILES = 5;
  private static final long DEFAULT_MAX_GROUP_BYTES = 100L << 30;
  private static final double DEFAULT_DELETE_RATIO = 0.3;
  private static final double SMALL_FILE_RATIO = 0.75;
  private static final double LARGE_FILE_RATIO = 1.8;

  private final CompactionSelector candidates = new CompactionSelector();
  private final Map<String, String> options;
  private final int currentSpecId;
  private final boolean rewritesAll;
  private final long targetFileBytes;
  private final long minFileBytes;
  private final long maxFileBytes;
  private final long deleteFileThreshold;
  private final double deleteRatioThreshold;
  private long groupFileCount;
  private long groupBytes;
  private boolean groupHasManyDeletes;

  EarlierSpecSelector(TableMetadata metadata, Map<String, String> options) {
    this.options = options;
    currentSpecId = metadata.defaultSpecId();
    rewritesAll = Boolean.parseBoolean(options.get("rewrite-all"));
    targetFileBytes =
        parseLong(
            options,
            "target-file-size-bytes",
            parseLong(
                metadata.properties(),
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT));
    minFileBytes =
        parseLong(options, "min-file-size-bytes", (long) (targetFileBytes * SMALL_FILE_RATIO));
    maxFileBytes =
        parseLong(options, "max-file-size-bytes", (long) (targetFileBytes * LARGE_FILE_RATIO));
    deleteFileThreshold = parseLong(options, "delete-file-threshold", Long.MAX_VALUE);
    deleteRatioThreshold =
        options.get("delete-ratio-threshold") instanceof String text
                && text.matches("\\d*\\.?\\d+([eE]-?\\d+)?")
            ? Double.parseDouble(text)
            : DEFAULT_DELETE_RATIO;
    if (parseLong(options, "output-spec-id", currentSpecId) != currentSpecId) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The option output-spec-id must be the id of the current partition spec, %d, got %s"
              .formatted(currentSpecId, options.get("output-spec-id")));
    }
    if (metadata.specs().size() > 1
        && options.containsKey(CompactionSelector.UNEVALUATED_OPTIONS)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The argument options must be map('key', 'value', ...) with literals, because the table has several partition specs");
    }
  }

  private static long parseLong(Map<String, String> values, String key, long defaultValue) {
    return values.get(key) instanceof String text && text.matches("\\d{1,18}")
        ? Long.parseLong(text)
        : defaultValue;
  }

  void addFile(IcebergFiles.Entry entry, String location) {
    DataFile file = entry.file();
    boolean hasEarlierSpec = file.specId() != currentSpecId;
    if (!hasEarlierSpec
        && IntStream.range(0, file.partition().size())
            .anyMatch(index -> file.partition().get(index, Object.class) != null)) {
      return;
    }
    boolean hasManyDeletes = hasManyDeletes(entry);
    long sizeBytes = file.fileSizeInBytes();
    if (rewritesAll || hasManyDeletes || sizeBytes < minFileBytes || sizeBytes > maxFileBytes) {
      groupFileCount++;
      groupBytes += sizeBytes;
      groupHasManyDeletes |= hasManyDeletes;
      if (hasEarlierSpec) {
        candidates.selectFile(location);
      }
    }
  }

  private boolean hasManyDeletes(IcebergFiles.Entry entry) {
    long deletedRowCount =
        entry.deletes().stream()
            .filter(ContentFileUtil::isFileScoped)
            .mapToLong(DeleteFile::recordCount)
            .sum();
    return entry.deletes().size() >= deleteFileThreshold
        || (double) deletedRowCount / entry.file().recordCount() >= deleteRatioThreshold;
  }

  /** If this is false, it is also false for every subset of the added files. */
  boolean movesFiles() {
    return !candidates.getLocations().isEmpty()
        && !options.containsKey(CompactionSelector.KEEP_EARLIER_SPECS)
        && isGroupRewritten();
  }

  void addSelectionTo(CompactionSelector selector) {
    if (!movesFiles()) {
      return;
    }
    if (options.containsKey("max-files-to-rewrite")) {
      throw newUnsupportedError("The option max-files-to-rewrite");
    }
    if (!rewritesAll
        && groupFileCount > parseLong(options, "max-file-group-input-files", Long.MAX_VALUE)) {
      throw newUnsupportedError(
          "Selecting more files than max-file-group-input-files without the option rewrite-all");
    }
    long maxGroupBytes = parseLong(options, "max-file-group-size-bytes", DEFAULT_MAX_GROUP_BYTES);
    if (!rewritesAll && groupBytes > maxGroupBytes) {
      throw newUnsupportedError(
          "Selecting %d bytes, more than max-file-group-size-bytes (%d), without the option rewrite-all"
              .formatted(groupBytes, maxGroupBytes));
    }
    candidates.getLocations().forEach(selector::selectFile);
  }

  private boolean isGroupRewritten() {
    long minFileCount = parseLong(options, "min-input-files", DEFAULT_MIN_INPUT_FILES);
    return rewritesAll
        || groupHasManyDeletes
        || groupBytes > maxFileBytes
        || (groupFileCount > 1 && (groupFileCount >= minFileCount || groupBytes > targetFileBytes));
  }

  private static WillowException newUnsupportedError(String feature) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        feature + " is not supported for the files of an earlier partition spec");
  }
}
