package io.willow.coordinator.planning;

import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.WorkCounters;
import io.willow.spi.RowScope;
import io.willow.sql.StatementSummary;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LocationOrderingScaleTest {
  @Test
  void readersOfPartitionPathsAreOrderedWithLinearWork() {
    WorkCounters.assertLinearGrowth(
        50,
        tenantCount -> {
          AtomicLong comparisonCount = new AtomicLong();
          List<JobNode> nodes = new ArrayList<>();
          for (int tenant = 0; tenant < tenantCount; tenant++) {
            addNode(
                nodes,
                "INSERT OVERWRITE facts SELECT 1",
                WorkCounters.createCountingScope(tenant, comparisonCount),
                new LocationLock("facts", "/facts", true));
            String path = "/facts/tenant=" + tenant;
            addNode(
                nodes,
                "CREATE TABLE report_%d AS TABLE parquet.`%s`".formatted(tenant, path),
                RowScope.ALL,
                new LocationLock(path, path, false));
          }

          LocationOrdering.addLocationEdges(nodes);
          return comparisonCount.get();
        });
  }

  private static void addNode(
      List<JobNode> nodes, String sql, RowScope writeScope, LocationLock lock) {
    StatementSummary parsed = SqlPlanner.summarizeStatement(sql, Map.of());
    StatementSummary summary =
        new StatementSummary(
            parsed.target(),
            parsed.inputs(),
            parsed.isDrop(),
            parsed.createsView(),
            parsed.newName(),
            parsed.readScopes(),
            writeScope,
            parsed.keepsRows(),
            parsed.overwrite(),
            parsed.targetFiles(),
            parsed.impliedInputs(),
            parsed.isRefresh(),
            parsed.ordering());
    String name = "file" + nodes.size();
    JobNode node =
        new JobNode(
            new JobNode.SourceFile(name, name, sql, List.of()),
            name,
            new JobSpec.Sql(sql),
            summary);
    node.index = nodes.size();
    node.locationLocks = List.of(lock);
    nodes.add(node);
  }
}
