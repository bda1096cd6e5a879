package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.SparkValues;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Divides the text files of one scan into splits, without reading them. */
public final class TextSplitter {
  private static final long MAX_UNSPLIT_BYTES = 32 << 20;
  private static final long SPLIT_BYTES = 8 << 20;

  /** Weights text against decoded Parquet, which takes far less time per byte. */
  private static final long COST_FACTOR = 4;

  private static final long COMPRESSION_RATIO = 5;

  private final FileOptions options;
  private final List<Integer> fieldIndexes;
  private final Set<String> unreadKeys;
  private final double rowsPerByte;

  /** {@code dataColumns} are the table's columns without those of its partitions. */
  public TextSplitter(FileOptions options, Schema dataColumns, Schema scanned, double rowsPerByte) {
    this.options = options;
    this.rowsPerByte = rowsPerByte;
    Schema fields = options.removeCorruptColumn(dataColumns);
    fieldIndexes = scanned.names().stream().map(fields::indexOf).toList();
    unreadKeys =
        fields.names().stream()
            .map(HivePartitions::toKey)
            .collect(Collectors.toCollection(HashSet::new));
    scanned.names().forEach(name -> unreadKeys.remove(HivePartitions.toKey(name)));
  }

  /** Throws if a scan could not apply {@code options} to {@code dataColumns}. */
  public static void checkTable(FileOptions options, Schema dataColumns) {
    var _ = new DeclaredValues(options, ZoneOffset.UTC, /* usesLegacyPatterns= */ false);
    var _ = options.get(TableOptions.HIVE_TEXT_ZONE).map(SparkValues::parseZone);
    String corruptColumn = BadRecords.getTextColumnName(options);
    for (Field column : dataColumns.fields()) {
      boolean mustBeText =
          options.getFormat().matches("text|opencsv")
              || column.name().equalsIgnoreCase(corruptColumn);
      if (mustBeText
          ? !column.type().equals(DataType.VARCHAR)
          : column.type().isNested() && options.getFormat().equals("csv")) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Format %s does not support the column %s".formatted(options.getFormat(), column));
      }
    }
  }

  public List<ScanSplit> splitFile(DataFile file, Map<String, String> partitionValues) {
    TextCodec codec = TextCodec.ofName(file.location());
    boolean readsAllFields = partitionValues.keySet().containsAll(unreadKeys);
    FileFormat format =
        new FileFormat.Text(options.values(), fieldIndexes, readsAllFields, codec.getHeapBytes());
    long length = file.length();
    boolean isCompressed = codec != TextCodec.NONE;
    long splitCount =
        !isCompressed && TextFile.allowsSplitting(options) && length > MAX_UNSPLIT_BYTES
            ? length / SPLIT_BYTES
            : 1;
    List<ScanSplit> splits = new ArrayList<>();
    for (long index = 0; index < splitCount; index++) {
      long start = length * index / splitCount;
      long bytes = length * (index + 1) / splitCount - start;
      splits.add(
          new ScanSplit(
              file,
              format,
              start,
              bytes,
              partitionValues,
              Math.round(bytes * rowsPerByte),
              bytes * COST_FACTOR * (isCompressed ? COMPRESSION_RATIO : 1),
              0));
    }
    return splits;
  }
}
