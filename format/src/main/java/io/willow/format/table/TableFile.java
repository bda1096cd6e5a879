package io.willow.format.table;

import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import java.util.Map;

/**
 * One file of a table.
 *
 * @param partitionValues as in {@link io.willow.plan.ScanSplit}
 * @param rowCount exact for Parquet, estimated for text
 */
public record TableFile(
    DataFile file, FileFormat format, Map<String, String> partitionValues, long rowCount) {}
