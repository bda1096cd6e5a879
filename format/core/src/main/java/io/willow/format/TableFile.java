package io.willow.format;

import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import java.util.Map;

/**
 * One file of a table.
 *
 * @param partitionValues as in {@link io.willow.plan.file.ScanSplit}
 * @param rowCount exact for Parquet, estimated for text
 */
public record TableFile(
    DataFile file, FileFormat format, Map<String, String> partitionValues, long rowCount) {}
