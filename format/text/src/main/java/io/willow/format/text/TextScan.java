package io.willow.format.text;

import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.plan.file.FileFormat;
import java.time.ZoneId;

/**
 * What a {@link RecordReader} reads.
 *
 * @param zone the session's time zone
 */
record TextScan(
    FileFormat.Text format,
    FileOptions options,
    Schema columns,
    ZoneId zone,
    boolean usesLegacyPatterns) {
  int[] getFieldIndexes() {
    return format.fieldIndexes().stream().mapToInt(Integer::intValue).toArray();
  }
}
