package io.willow.coordinator.state;

import io.willow.rpc.BlockId;
import java.util.List;
import java.util.Map;

/**
 * The immutable content of a table between two commits.
 *
 * @param id the id of the job that committed this version
 * @param blocks a stored table's files in row order; empty for other tables
 */
public record TableVersion(long id, String name, TableDefinition definition, List<Block> blocks) {
  /** One file of a stored table. */
  public record Block(
      BlockId id, long sizeBytes, long rowCount, Map<String, String> partitionValues) {}

  public long getRowCount() {
    return definition instanceof TableDefinition.Attached attached
        ? attached.rowCount()
        : blocks.stream().mapToLong(Block::rowCount).sum();
  }

  public long getSizeBytes() {
    return definition instanceof TableDefinition.Attached attached
        ? attached.sizeBytes()
        : blocks.stream().mapToLong(Block::sizeBytes).sum();
  }
}
