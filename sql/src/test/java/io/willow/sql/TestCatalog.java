package io.willow.sql;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PlanNode;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.statement.SqlPlanner;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A star schema with fixed statistics. Column names determine types and distinct counts. */
public class TestCatalog implements PlanningContext {
  private static final Map<String, CatalogEntry.Table> TABLES =
      Map.of(
          "events",
              createTable(
                  100_000_000, "event_id", "user_id", "page_id", "duration", "score", "url"),
          "users", createTable(5_000_000, "user_id", "country_id", "tier", "email"),
          "pages", createTable(10_000, "page_id", "category"),
          "countries", createTable(200, "country_id", "region"));

  private static final Map<String, Integer> DISTINCT_COUNTS =
      Map.of(
          "user_id",
          5_000_000,
          "page_id",
          10_000,
          "country_id",
          200,
          "duration",
          1_000,
          "tier",
          4,
          "category",
          100,
          "region",
          5);

  static JobPlan planQuery(String query) {
    return ((PlannedStatement.Query) SqlPlanner.planStatement(query, new TestCatalog())).plan();
  }

  private static CatalogEntry.Table createTable(long rowCount, String... columns) {
    return new CatalogEntry.Table(
        new Schema(Stream.of(columns).map(name -> new Field(name, getType(name))).toList()),
        List.of(),
        rowCount,
        rowCount * 30,
        true);
  }

  private static DataType getType(String column) {
    return switch (column) {
      case "url", "email" -> DataType.VARCHAR;
      case "score" -> DataType.DOUBLE;
      default -> DataType.INTEGER;
    };
  }

  @Override
  public Optional<CatalogEntry> findEntry(String name) {
    return Optional.ofNullable(TABLES.get(name));
  }

  @Override
  public TableSnapshot.Metadata getMetadata(String name) {
    if (!(findEntry(name).orElse(null) instanceof CatalogEntry.Table table)) {
      throw new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
    }
    return new TableSnapshot.Metadata(
        table.schema(), List.of(), table.rowCount(), table.sizeBytes(), true, Map.of());
  }

  @Override
  public String findVersion(String table, SnapshotSelector selector) {
    return table;
  }

  @Override
  public String findFiles(TableSpec files) {
    return "events";
  }

  @Override
  public TableSnapshot.MetadataRows readMetadataTable(String table, String name) {
    return new TableSnapshot.MetadataRows(Schema.of(), List.of());
  }

  @Override
  public Map<String, Boolean> listEntries() {
    return TABLES.keySet().stream().collect(Collectors.toMap(name -> name, _ -> false));
  }

  @Override
  public Map<String, String> getParameters() {
    return Map.of();
  }

  @Override
  public String getUserName() {
    return "tester";
  }

  @Override
  public long getRandomSeed() {
    return 0;
  }

  @Override
  public Instant getStartTime() {
    return Instant.EPOCH;
  }

  @Override
  public double estimateScannedFraction(PlanNode.Scan scan) {
    return 1;
  }

  @Override
  public ColumnProfile getColumnProfile(String table, Field column) {
    int distinctCount = DISTINCT_COUNTS.getOrDefault(column.name(), Integer.MAX_VALUE);
    boolean hasNulls = table.equals("events") && column.name().equals("user_id");
    return new ColumnProfile(distinctCount, hasNulls ? 0.03 : 0, 1, distinctCount, 50);
  }
}
