package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RandomSeeds;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SharedDefinitions;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.RelationNode.Sample;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds {@code rand} and {@code uuid}. A rerun task must reproduce their values in any row order,
 * so they hash a seed and either the row's position in its file, or its content and its number
 * among identical rows. {@code monotonically_increasing_id} numbers all rows.
 */
final class RandomFunctions {
  private RandomFunctions() {}

  static Expression bindCall(FunctionCall call, ExpressionBinder binder) {
    String name = call.name();
    int operandCount = call.countUnseededArguments();
    Errors.checkArgumentCount(
        name, call.arguments(), operandCount, name.startsWith("mono") ? 0 : operandCount + 1);
    if (name.equals("monotonically_increasing_id")) {
      // Ordering by all columns gives each reader of a view the same ids, whichever columns it
      // reads.
      binder
          .environment
          .allocator()
          .getSharedDefinitions()
          .requireSourceColumns(binder.getRelation());
      List<ColumnReference> columns = binder.getRelation().columns();
      List<SortKey> positions = ScanMetadata.bindPositions(binder);
      RowOrders.Ordered input =
          new RowOrders(binder.environment.allocator(), List.of())
              .deriveOrder(binder.getRelation(), Set.copyOf(columns));
      binder.setRelation(input.relation());
      List<SortKey> order =
          SortKey.removeRedundantKeys(
              Lists.concat(
                  Lists.concat(positions, input.keys()),
                  Lists.map(columns, SortKey::createAscending)));
      return Arithmetic.createOperation(
          ScalarFunction.SUBTRACT, addRowNumber(List.of(), order, binder), createLong(1));
    }
    List<Expression> arguments = binder.bindArguments(call.arguments());
    Long seed =
        arguments.size() == operandCount
            ? null
            : Long.valueOf(
                Expressions.isVoid(arguments.getLast())
                    ? 0
                    : FunctionCalls.requireConstantLong(arguments.getLast()));
    Expression random =
        hashRows(
            name.equals("uuid") ? ScalarFunction.SEEDED_UUID : ScalarFunction.SEEDED_RANDOM,
            seed,
            call,
            binder);
    if (!(FunctionMacros.findMacro("_" + name, operandCount + 1)
        instanceof FunctionMacros.Macro macro)) {
      return random;
    }
    List<Expression> operands = arguments.subList(0, operandCount);
    Expression result = binder.expandMacro(macro, Lists.concat(operands, List.of(random)));
    return name.equals("uniform")
        ? createCast(result, Expressions.findCommonType(operands))
        : result;
  }

  /** Binds TABLESAMPLE over the binder's relation. */
  static BoundQuery bindSample(Sample sample, ExpressionBinder binder) {
    Expression random = hashRows(ScalarFunction.SEEDED_RANDOM, sample.seed(), sample, binder);
    binder.addFilter(
        createCall(
            ScalarFunction.LESS_THAN, random, new Literal(sample.fraction(), DataType.DOUBLE)));
    return new BoundQuery(binder.getRelation(), binder.scope.columns());
  }

  private static Expression hashRows(
      ScalarFunction function, @Nullable Long givenSeed, Node call, ExpressionBinder binder) {
    ColumnAllocator allocator = binder.environment.allocator();
    SharedDefinitions shared = allocator.getSharedDefinitions();
    if (givenSeed != null || shared.isMultiJob()) {
      // Another job must draw the same values, whether or not it shares definitions.
      shared.requireSourceColumns(binder.getRelation());
    }
    Relation input = shared.hideExponentialCopies(binder.getRelation());
    Expression seed =
        createLong(
            givenSeed != null
                ? findUnusedSeed(givenSeed, input)
                : deriveSeed(call, binder.environment));
    // A row's position is fixed for one job, but a given seed must survive a compaction.
    if (givenSeed == null
        && ScanMetadata.findScan(input) instanceof Relation.Scan scan
        && scan.table().isColumnar()) {
      return createCall(
          function,
          seed,
          ScanMetadata.bindColumn(MetadataColumns.FILE_NAME, binder),
          ScanMetadata.bindColumn(MetadataColumns.ROW_ID, binder));
    }
    List<ColumnReference> columns = RowContent.listHashedColumns(input, allocator);
    List<ColumnReference> clockColumns =
        Lists.filter(RowContent.listColumns(input), column -> !columns.contains(column));
    ColumnReference number = addRowNumber(columns, List.of(), binder);
    if (!clockColumns.isEmpty()) {
      // Rows may differ only in these columns, so they break ties even in a job that reads none.
      allocator.markShared(number.index(), clockColumns);
    }
    return createCall(function, Lists.concat(List.of(seed, number), columns));
  }

  /** As in Spark, a sample of a sample is independent of the first, although both have one seed. */
  private static long findUnusedSeed(long givenSeed, Relation input) {
    Set<Long> usedSeeds = RandomSeeds.listUsedSeeds(input);
    long seed = givenSeed;
    while (usedSeeds.contains(seed)) {
      seed = Hashing.hashLong(~seed);
    }
    return seed;
  }

  /** Each call has its own seed in each job and under each reference to its view. */
  static long deriveSeed(Node call, Environment environment) {
    long seed = environment.context().getRandomSeed();
    for (Environment.ViewReference view : environment.enclosingViews()) {
      environment.allocator().getSharedDefinitions().countViewSeed();
      seed = Hashing.hashLong(Hashing.hashLong(seed + view.offset()) + view.name().hashCode());
    }
    return Hashing.hashLong(seed + call.span().start());
  }

  private static ColumnReference addRowNumber(
      List<ColumnReference> partitionKeys, List<SortKey> order, ExpressionBinder binder) {
    ColumnReference number = binder.environment.allocator().createColumn(DataType.BIGINT);
    binder.setRelation(
        Relation.Window.createRowNumber(binder.getRelation(), partitionKeys, order, number));
    return number;
  }
}
