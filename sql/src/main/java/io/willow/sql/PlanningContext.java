package io.willow.sql;

import io.willow.columnar.Field;
import io.willow.plan.ColumnProfile;
import io.willow.plan.PlanNode;
import io.willow.sql.optimizer.BroadcastPolicy;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Everything besides a statement's text that determines its plan. */
public interface PlanningContext {
  /** Looks up a lower-case name in the job's snapshot of the catalog. */
  Optional<CatalogEntry> findEntry(String name);

  Map<String, String> getParameters();

  /** Returns the value of {@code now()}, which also seeds random functions. */
  Instant getStartTime();

  default BroadcastPolicy getBroadcastPolicy() {
    return BroadcastPolicy.DEFAULT;
  }

  /** Returns the fraction of the table's rows that remain after partition and row group pruning. */
  double estimateScannedFraction(PlanNode.Scan scan);

  /** Returns estimates about a column of a table that {@link #findEntry} has returned. */
  ColumnProfile getColumnProfile(String table, Field column);
}
