package io.willow.connector.iceberg;

import io.willow.spi.CompactionSelector;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Selects the files of earlier partition specs that a compaction moves to the current one. That is
 * visible in results, because a dynamic overwrite replaces only files of the current spec. As in
 * Spark, these files are one group, whatever their partitions.
 */
final class EarlierSpecSelector {
  private static final int DEFAULT_MIN_INPUT_FILES = 5;
  private static final double SMALL_FILE_RATIO = 0.75;

  private final CompactionSelector candidates = new CompactionSelector();
  private final int currentSpecId;
  private final boolean rewritesAll;
  private final long minFileCount;
  private final long targetFileBytes;
  private long candidateBytes;

  EarlierSpecSelector(TableMetadata metadata, Map<String, String> options) {
    currentSpecId = metadata.defaultSpecId();
    rewritesAll = Boolean.parseBoolean(options.get("rewrite-all"));
    minFileCount = Math.max(2, parseLong(options, "min-input-files", DEFAULT_MIN_INPUT_FILES));
    targetFileBytes =
        parseLong(
            options,
            "target-file-size-bytes",
            parseLong(
                metadata.properties(),
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT));
  }

  private static long parseLong(Map<String, String> values, String key, long defaultValue) {
    return values.get(key) instanceof String text && text.matches("\\d{1,18}")
        ? Long.parseLong(text)
        : defaultValue;
  }

  void addFile(DataFile file, String location) {
    if (file.specId() != currentSpecId
        && (rewritesAll || file.fileSizeInBytes() < targetFileBytes * SMALL_FILE_RATIO)) {
      candidates.selectFile(location);
      candidateBytes += file.fileSizeInBytes();
    }
  }

  void addSelectionTo(CompactionSelector selector) {
    if (rewritesAll
        || candidates.getLocations().size() >= minFileCount
        || candidateBytes > targetFileBytes) {
      candidates.getLocations().forEach(selector::selectFile);
    }
  }
}
