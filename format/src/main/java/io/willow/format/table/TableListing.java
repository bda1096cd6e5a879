package io.willow.format.table;

import io.willow.columnar.Schema;
import java.util.List;

/**
 * A snapshot of the files at a location.
 *
 * @param schema the columns of all files, then the partition columns that no file has
 * @param warnings describe the columns of text files that may be meant as another type
 */
public record TableListing(
    Schema schema, List<String> partitionColumns, List<TableFile> files, List<String> warnings) {
  /** Returns the same files as a table with the columns {@code declared}. */
  public TableListing withSchema(Schema declared) {
    return new TableListing(
        declared,
        partitionColumns.stream().filter(name -> declared.indexOf(name) >= 0).toList(),
        files,
        warnings);
  }
}
