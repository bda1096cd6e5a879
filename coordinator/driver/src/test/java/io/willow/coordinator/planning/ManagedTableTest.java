package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SplitPlanner;
import io.willow.plan.file.ColumnProfile;
import io.willow.spi.ScanRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ManagedTableTest {
  private static final Field VALUE = new Field("value", DataType.BIGINT);
  private static final Field TENANT = new Field("Tenant", DataType.INTEGER);

  private final StateBuilder builder = new StateBuilder();

  /** Each of the tenants 0 to 99 has one row. */
  @BeforeEach
  void createTable() {
    builder.commitChange(
        "t",
        new CatalogChange.Put(
            new TableDefinition.Managed(Schema.of(VALUE, TENANT), List.of(TENANT.name()))),
        100);
  }

  @Test
  void rowsOfPartitionsAreCountedWithoutFooters() {
    FileCatalog footers =
        new FileCatalog(
            file -> {
              throw new AssertionError("Opened " + file);
            });
    ManagedTable table = new ManagedTable(getVersion(), Map.of(), new SplitPlanner(footers));
    ScanRequest request =
        new ScanRequest(
            Schema.of(TENANT),
            List.of(),
            values -> Integer.parseInt(requireNonNull(values.get("tenant"))) < 7,
            ScanRequest.ALL_FILES,
            1 << 20);

    assertThat(table.countScannedRows(request)).isEqualTo(7);
  }

  @Test
  void columnIsProfiledOnceForEachVersion() {
    ColumnProfile first = ColumnProfile.createUnknown(1);
    ColumnProfile second = ColumnProfile.createUnknown(2);

    assertThat(ColumnProfileCache.getProfile(getVersion(), VALUE, () -> first)).isEqualTo(first);
    assertThat(ColumnProfileCache.getProfile(getVersion(), VALUE, () -> second)).isEqualTo(first);
    assertThat(ColumnProfileCache.getProfile(getVersion(), TENANT, () -> second)).isEqualTo(second);

    builder.commitChange("t", new CatalogChange.Append(), 1);
    assertThat(ColumnProfileCache.getProfile(getVersion(), VALUE, () -> second)).isEqualTo(second);
  }

  private TableVersion getVersion() {
    return requireNonNull(builder.getState().getCatalog().findTable("t"));
  }
}
