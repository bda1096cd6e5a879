package io.willow.coordinator.planning;

import io.willow.coordinator.state.TableDefinition;
import io.willow.spi.TableRecord;
import io.willow.sql.StatementSummary.Overwrite;
import io.willow.sql.statement.InsertPlanner;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides at submission whether an overwrite may keep the partitions that receive no rows. */
final class OverwriteModes {
  private OverwriteModes() {}

  static boolean mayBeDynamic(Overwrite overwrite, @Nullable TableDefinition table) {
    if (table instanceof TableDefinition.Managed managed) {
      return mayBeDynamic(overwrite, managed.partitionColumns(), managed.properties());
    }
    if (table != null && table.findRecord() instanceof TableRecord record && record.isDirectory()) {
      return mayBeDynamic(overwrite, record.partitionColumns(), record.properties());
    }
    // The partitions and properties of an Iceberg table, or of a future table, are unknown.
    return overwrite.mode() instanceof String mode
        ? !mode.equalsIgnoreCase("static")
        : overwrite.constantCount() == 0 || overwrite.hasDynamicColumns();
  }

  private static boolean mayBeDynamic(
      Overwrite overwrite, List<String> partitionColumns, Map<String, String> properties) {
    // Without a mode, the default of the job's future driver applies.
    return overwrite.constantCount() < partitionColumns.size()
        && !"static"
            .equalsIgnoreCase(InsertPlanner.findOverwriteMode(properties).orElse(overwrite.mode()));
  }
}
