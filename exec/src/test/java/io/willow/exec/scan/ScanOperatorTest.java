package io.willow.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.exec.write.TableWriter;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.StatisticsPruner;
import io.willow.format.table.FileCatalog;
import io.willow.format.testing.DirectoryOutput;
import io.willow.format.testing.TableListing;
import io.willow.memory.Scratch;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.StageOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans a partitioned table, and compares with the same predicate applied to the original rows. */
class ScanOperatorTest {
  private static final int PARTITION_ROWS = 2500;
  private static final Schema SCHEMA =
      Schema.of(
          new Field("day", DataType.DATE),
          new Field("id", DataType.BIGINT),
          new Field("score", DataType.DOUBLE),
          new Field("price", DataType.decimal(10, 2)),
          new Field("name", DataType.VARCHAR),
          new Field("payload", DataType.VARCHAR));
  private static final List<List<Object>> ROWS =
      IntStream.range(0, 4 * PARTITION_ROWS).mapToObj(ScanOperatorTest::createRow).toList();
  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS_THAN,
          ScalarFunction.LESS_THAN_OR_EQUAL,
          ScalarFunction.GREATER_THAN,
          ScalarFunction.GREATER_THAN_OR_EQUAL);

  @TempDir static Path directory;

  /** The payload's pages end in the middle of batches. */
  private static List<Object> createRow(int index) {
    int partition = index / PARTITION_ROWS;
    return Arrays.asList(
        partition == 3 ? null : LocalDate.ofEpochDay(partition),
        (long) index,
        index % 3000 == 1 ? Double.NaN : index / 4.0,
        partition == 1 || index % 7000 == 5 ? null : BigDecimal.valueOf(index - 5000, 2),
        "né" + index / 1000,
        (index + "-").repeat(150));
  }

  @BeforeAll
  static void writeTable() {
    TaskHarness.ample()
        .run(
            task ->
                TableWriter.writeTable(
                    new OperatorContext(task),
                    newSource(task.scratch()),
                    new StageOutput.Table(SCHEMA, List.of(0)),
                    new DirectoryOutput(directory),
                    _ -> {}));
  }

  private static Operator newSource(Scratch scratch) {
    return sink -> {
      Random random = new Random(1);
      for (int start = 0; start < ROWS.size(); start += 200) {
        sink.push(
            TestBatches.fromRows(
                SCHEMA.types(), ROWS.subList(start, start + 200), scratch, random));
        scratch.release(0);
      }
    };
  }

  @Test
  void matchesRandomPredicates() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("willow.scan.seeds", 40); seed++) {
      Expression predicate = createPredicate(new Random(31L * seed * seed), 2);
      TaskHarness harness = seed % 20 == 0 ? TaskHarness.ample().stress() : TaskHarness.ample();
      assertThat(scanRows(harness, predicate).equals(filterRows(predicate)))
          .as("%s", predicate)
          .isTrue();
    }
  }

  @Test
  void prunesByPartitionAndByStatistics() throws IOException {
    assertThat(planSplits(compare(ScalarFunction.GREATER_THAN, 0, LocalDate.ofEpochDay(0))))
        .hasSize(2);
    assertThat(planSplits(compare(ScalarFunction.EQUAL, 1, 2500L))).hasSize(1);
    assertThat(planSplits(compare(ScalarFunction.LESS_THAN, 4, "né0"))).isEmpty();
  }

  private static List<ScanSplit> planSplits(Expression predicate) throws IOException {
    ExternalStorage storage = ExternalStorage.ofDirectory(directory);
    FileCatalog catalog = new FileCatalog(storage);
    TableListing table = TableListing.of(catalog, directory, Map.of());
    return catalog.planSplits(
        table.files(), SCHEMA, s -> StatisticsPruner.mayMatch(List.of(predicate), s), 1 << 20);
  }

  private static List<List<Object>> scanRows(TaskHarness harness, Expression predicate)
      throws IOException {
    List<ScanSplit> splits = planSplits(predicate);
    PlanNode.Scan node =
        new PlanNode.Scan(
            0,
            "t",
            SCHEMA.fields(),
            SCHEMA.size(),
            List.of(predicate),
            false,
            ReadSettings.DEFAULT);
    List<List<Object>> rows = new ArrayList<>();
    harness.run(
        task ->
            new ScanOperator(
                    new OperatorContext(task), node, splits, ExternalStorage.ofDirectory(directory))
                .produce(batch -> rows.addAll(TestBatches.toRows(batch))));
    return rows;
  }

  private static List<List<Object>> filterRows(Expression predicate) {
    List<List<Object>> rows = new ArrayList<>();
    TaskHarness.ample()
        .run(
            task -> {
              PredicateEvaluator evaluator = new PredicateEvaluator(predicate, task.scratch());
              newSource(task.scratch())
                  .produce(batch -> rows.addAll(TestBatches.toRows(evaluator.filter(batch))));
            });
    return rows;
  }

  private static Expression createPredicate(Random random, int depth) {
    int column = random.nextInt(SCHEMA.size() - 1);
    return switch (random.nextInt(depth == 0 ? 5 : 9)) {
      case 0 ->
          call(ScalarFunction.IS_NULL, new ColumnReference(column, SCHEMA.field(column).type()));
      case 5 ->
          call(
              ScalarFunction.AND,
              createPredicate(random, depth - 1),
              createPredicate(random, depth - 1));
      case 6 ->
          call(
              ScalarFunction.OR,
              createPredicate(random, depth - 1),
              createPredicate(random, depth - 1));
      case 7, 8 -> call(ScalarFunction.NOT, createPredicate(random, depth - 1));
      default -> {
        // Rows next to a partition boundary hold the bounds in the statistics.
        int row =
            Math.floorMod(random.nextInt(4) * PARTITION_ROWS + random.nextInt(-2, 2), ROWS.size());
        yield compare(
            COMPARISONS.get(random.nextInt(COMPARISONS.size())), column, ROWS.get(row).get(column));
      }
    };
  }

  private static Expression compare(ScalarFunction function, int column, Object value) {
    DataType type = SCHEMA.field(column).type();
    return call(function, new ColumnReference(column, type), new Literal(value, type));
  }

  private static Expression call(ScalarFunction function, Expression... arguments) {
    return new Call(function, List.of(arguments), DataType.BOOLEAN);
  }
}
