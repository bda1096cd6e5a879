package io.willow.coordinator.driver.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.StateListener;
import io.willow.coordinator.state.TableDefinition;
import io.willow.rpc.control.WrittenBlock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A catalog that is above its limit, as an earlier release or a larger heap may leave it. */
class CatalogLimitTest {
  private final StateBuilder builder = new StateBuilder();
  private final CatalogLimit limit =
      new CatalogLimit(
          builder.getState().getCatalog(), 20_000, 10_000, name -> name.startsWith("lake."));

  @BeforeEach
  void fillCatalog() {
    builder.commitChange("a", StateBuilder.createWideTable(0), 0);
    builder.commitChange("b", StateBuilder.createWideTable(1), 0);
  }

  @Test
  void newTableIsRefusedUntilAnotherIsDropped() {
    assertThat(findRefusal("c", StateBuilder.CREATE)).contains("limit of 20,000", "Drop tables");
    assertThat(findRefusal("b", new CatalogChange.Drop())).isNull();

    builder.commitChange("b", new CatalogChange.Drop(), 0);

    assertThat(findRefusal("c", StateBuilder.CREATE)).isNull();
  }

  @Test
  void existingTablesAreWrittenAndReplaced() {
    assertThat(findRefusal("a", new CatalogChange.Append())).isNull();
    assertThat(findRefusal("a", StateBuilder.createWideTable(0))).isNull();
  }

  @Test
  void historyCountsWhenItIsDeclaredAndNotWhenItGrows() {
    builder.commitChange("b", new CatalogChange.Drop(), 0);
    assertThat(findRefusal("a", new CatalogChange.Alter(createTableWithHistory(100).definition())))
        .contains("limit of 20,000");
    assertThat(findRefusal("a", createTableWithHistory(10))).isNull();
    builder.commitChange("a", createTableWithHistory(10), 0);
    long initialBytes = builder.getState().getCatalog().estimateTableBytes();

    for (int index = 0; index < 20; index++) {
      builder.commitChange("a", new CatalogChange.Append(), 0);
      assertThat(builder.getState().getCatalog().estimateTableBytes()).isEqualTo(initialBytes);
    }
  }

  @Test
  void droppedOrRenamedTableIsCreatedAgainAboveTheLimit() {
    builder.commitChange("report", StateBuilder.CREATE, 0);
    builder.commitChange("report", new CatalogChange.Drop(), 0);
    builder.commitChange("a", new CatalogChange.Rename("a_old"), 0);
    builder.commitChange("missing", new CatalogChange.Drop(), 0);

    assertThat(List.of("report", "a", "missing"))
        .filteredOn(target -> findRefusal(target, StateBuilder.createWideTable(2)) != null)
        .containsExactly("missing");

    builder.commitChange("report", StateBuilder.CREATE, 0);
    assertThat(findRefusal("report", StateBuilder.createWideTable(2))).isNotNull();
  }

  @Test
  void repeatedRenamesDoNotBypassTheLimit() {
    int tableCount = 0;
    do {
      builder.commitChange("a", new CatalogChange.Rename("day_" + tableCount), 0);
      CatalogChange creation = StateBuilder.createWideTable(tableCount + 2);
      if (findRefusal("a", creation) != null) {
        break;
      }
      builder.commitChange("a", creation, 0);
    } while (++tableCount < 100);

    assertThat(tableCount).as("tables created above the limit").isLessThan(100);
    builder.commitChange("b", new CatalogChange.Drop(), 0);
    builder.commitChange("a", StateBuilder.createWideTable(200), 0);
    assertThat(findRefusal("b", StateBuilder.createWideTable(1))).isNull();
  }

  @Test
  void largerDefinitionsOfDroppedNamesDoNotBypassTheLimit() {
    builder.commitChange("a", new CatalogChange.Drop(), 0);

    assertThat(findRefusal("a", createTableWithHistory(50))).isNull();
    assertThat(findRefusal("a", createTableWithHistory(100))).contains("limit of 20,000");
  }

  @Test
  void historiesOfAnEarlierReleaseLeaveRoomForNewAndDroppedTables() {
    for (int index = 0; index < 10; index++) {
      builder.commitChange("t_" + index, createTableWithHistory(100), 0);
    }
    builder.applyCommand(new Command.StartEpoch(1));
    assertThat(findRefusal("c", StateBuilder.CREATE)).isNull();

    builder.commitChange("t_0", new CatalogChange.Drop(), 0);
    assertThat(findRefusal("t_0", createTableWithHistory(100))).isNull();
  }

  @Test
  void droppedTableIsCreatedAgainAfterARestore() {
    for (int index = 0; index < 10; index++) {
      builder.commitChange("t_" + index, StateBuilder.createWideTable(index + 2), 0);
    }
    builder.commitChange("t_0", new CatalogChange.Drop(), 0);
    ClusterState restored = new ClusterState(new StateListener() {});
    restored.restoreSnapshot(builder.getState().createSnapshot());
    CatalogLimit restoredLimit =
        new CatalogLimit(restored.getCatalog(), 100_000, 3_000, _ -> false);

    assertThat(restored.getCatalog().estimateTableBytes()).isGreaterThan(100_000);
    assertThat(restoredLimit.findRefusal("t_0", PreparedJob.ofChange(StateBuilder.CREATE)))
        .isNull();
    assertThat(
            restoredLimit.findRefusal("c", PreparedJob.ofChange(StateBuilder.createWideTable(99))))
        .contains("limit of 100,000");
  }

  @Test
  void connectorIsRefusedOnlyANewEntryOfThisCatalog() {
    Committer committer =
        new Committer() {
          @Override
          public CompletableFuture<?> commitFiles(List<WrittenBlock> files, DriverLog log) {
            throw new UnsupportedOperationException();
          }

          @Override
          public void deleteWrittenFiles() {}
        };
    PreparedJob job =
        new PreparedJob(
            0,
            List.of(),
            List.of(),
            new CatalogChange.None(),
            committer,
            ExternalUse.NONE,
            new PreparedJob.NoResult());

    assertThat(List.of("a", "c", "lake.db.c", "/data/c"))
        .filteredOn(target -> limit.findRefusal(target, job) != null)
        .containsExactly("c");
  }

  private static CatalogChange.Put createTableWithHistory(int historyLength) {
    return new CatalogChange.Put(
        new TableDefinition.Managed(
            StateBuilder.createWideTable(0).definition().schema(),
            List.of(),
            List.of(),
            Map.of(TableDefinition.Managed.HISTORY_LENGTH, Integer.toString(historyLength))));
  }

  private @Nullable String findRefusal(String target, CatalogChange change) {
    return limit.findRefusal(target, PreparedJob.ofChange(change));
  }
}
