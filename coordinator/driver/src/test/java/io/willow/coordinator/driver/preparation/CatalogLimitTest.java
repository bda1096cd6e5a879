package io.willow.coordinator.driver.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.TableDefinition;
import io.willow.rpc.control.WrittenBlock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A catalog that is above its limit, as an earlier release or a larger heap may leave it. */
class CatalogLimitTest {
  private final StateBuilder builder = new StateBuilder();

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
  void onlyExistingVersionsCount() {
    builder.commitChange("b", new CatalogChange.Drop(), 0);
    builder.commitChange("a", createTableWithHistory(100), 0);
    assertThat(findRefusal("c", StateBuilder.CREATE)).isNull();

    for (int index = 0; index < 20; index++) {
      builder.commitChange("a", new CatalogChange.Append(), 0);
    }

    assertThat(findRefusal("c", StateBuilder.CREATE)).contains("limit of 20,000");
  }

  @Test
  @ExpectedToFail(
      value = "Writes are never refused, so histories can grow beyond the limit",
      withExceptions = AssertionError.class)
  void historiesStayWithinTheLimit() {
    builder.commitChange("b", new CatalogChange.Drop(), 0);
    builder.commitChange("a", createTableWithHistory(100), 0);

    for (int index = 0;
        index < 100 && findRefusal("a", new CatalogChange.Append()) == null;
        index++) {
      builder.commitChange("a", new CatalogChange.Append(), 0);
    }

    assertThat(builder.getState().getCatalog().estimateTableBytes()).isLessThan(40_000);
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

    assertThat(findRefusal("a", createTableWithNote(25_000))).isNull();
    assertThat(findRefusal("a", createTableWithNote(50_000))).contains("limit of 20,000");
  }

  /** The limits are above the tables' existing versions, and far below them. */
  @ParameterizedTest
  @ValueSource(longs = {300_000, 20_000})
  void droppedTablesAreCreatedAgainAfterAnEpochAndARestore(long maxBytes) {
    List<String> names = IntStream.range(0, 100).mapToObj("t_%d"::formatted).toList();
    names.forEach(name -> builder.commitChange(name, createTableWithHistory(100), 0));
    builder.applyCommand(new Command.StartEpoch(1));
    List<String> droppedNames = names.subList(0, 50);
    droppedNames.forEach(name -> builder.commitChange(name, new CatalogChange.Drop(), 0));
    builder.applyCommand(new Command.StartEpoch(2));
    builder.restoreState();
    CatalogLimit restoredLimit =
        new CatalogLimit(builder.getState().getCatalog(), maxBytes, 6_000, 2_000, _ -> false);

    for (String name : droppedNames) {
      CatalogChange creation = createTableWithHistory(100);
      assertThat(restoredLimit.findRefusal(name, PreparedJob.ofChange(creation))).isNull();
      builder.commitChange(name, creation, 0);
    }
    assertThat(restoredLimit.findRefusal("c", PreparedJob.ofChange(createTableWithHistory(100))))
        .matches(refusal -> (refusal == null) == (maxBytes == 300_000));
  }

  @Test
  void restoreExemptsNoNameWhoseCreationWasRefused() {
    builder.commitChange("missing", new CatalogChange.Drop(), 0);
    long jobId = builder.startJob(StateBuilder.createJob("missing"));
    JobOutcome refused = new JobOutcome(JobState.REFUSED, null, "full", JobOutcome.Counters.ZERO);
    builder.applyCommand(
        new Command.EndJob(jobId, 1, refused, new CatalogChange.None(), List.of()));

    builder.restoreState();

    assertThat(findRefusal("missing", StateBuilder.CREATE)).contains("limit of 20,000");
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
        .filteredOn(target -> createLimit().findRefusal(target, job) != null)
        .containsExactly("c");
  }

  private static CatalogChange.Put createTableWithHistory(int historyLength) {
    return createTable(TableDefinition.Managed.HISTORY_LENGTH, Integer.toString(historyLength));
  }

  private static CatalogChange.Put createTableWithNote(int noteLength) {
    return createTable("note", "x".repeat(noteLength));
  }

  private static CatalogChange.Put createTable(String property, String value) {
    return new CatalogChange.Put(
        new TableDefinition.Managed(
            StateBuilder.createWideTable(0).definition().schema(),
            List.of(),
            List.of(),
            Map.of(property, value)));
  }

  private @Nullable String findRefusal(String target, CatalogChange change) {
    return createLimit().findRefusal(target, PreparedJob.ofChange(change));
  }

  private CatalogLimit createLimit() {
    return new CatalogLimit(
        builder.getState().getCatalog(), 20_000, 20_000, 2_000, name -> name.startsWith("lake."));
  }
}
