package io.willow.format.table;

import io.willow.columnar.Schema;
import java.util.List;

/**
 * A snapshot of the files at a location.
 *
 * @param schema the columns of all files, then the partition columns that no file has
 */
public record TableListing(Schema schema, List<String> partitionColumns, List<TableFile> files) {}
