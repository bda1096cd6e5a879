package io.willow.sql.logical;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.sql.CatalogEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the logical plan. Here the index of a {@link ColumnReference} is an id that is unique
 * in the statement, so rewrites move expressions without renumbering them.
 */
public sealed interface Relation {
  List<ColumnReference> columns();

  default List<Relation> inputs() {
    return List.of();
  }

  /** Returns the expressions and columns that this node itself reads. */
  default Stream<? extends Expression> streamExpressions() {
    return Stream.empty();
  }

  /** Returns a superset of the input columns that this node needs to produce {@code required}. */
  default Set<ColumnReference> findInputColumns(Set<ColumnReference> required) {
    return Expressions.findColumns(
        this instanceof Project project
            ? required.stream()
                .flatMap(column -> Stream.ofNullable(project.assignments.get(column)))
            : Stream.concat(required.stream(), streamExpressions()));
  }

  /** Returns a copy with each input replaced by the result of {@code rewrite}. */
  default Relation mapInputs(UnaryOperator<Relation> rewrite) {
    return switch (this) {
      case Scan _, Values _ -> this;
      case Filter node -> new Filter(rewrite.apply(node.input), node.conjuncts);
      case Project node -> new Project(rewrite.apply(node.input), node.assignments);
      case Aggregate node -> new Aggregate(rewrite.apply(node.input), node.keys, node.measures);
      case Preaggregate node ->
          new Preaggregate(
              rewrite.apply(node.input), node.keys, node.intermediates, node.partitionKeys);
      case Expand node -> new Expand(rewrite.apply(node.input), node.columns, node.projections);
      case Window node ->
          new Window(
              rewrite.apply(node.input),
              node.partitionKeys,
              node.orderKeys,
              node.call,
              node.operands,
              node.output,
              node.ties);
      case Segment node ->
          new Segment(
              rewrite.apply(node.input),
              node.partitionKeys,
              node.orderKeys,
              node.maxRangeCount,
              node.output);
      case Limit node ->
          new Limit(rewrite.apply(node.input), node.keys, node.limit, node.offset, node.ties);
      case Explode node ->
          new Explode(rewrite.apply(node.input), node.collection, node.outer, node.outputs);
      case Join node ->
          new Join(
              node.type,
              rewrite.apply(node.left),
              rewrite.apply(node.right),
              node.conjuncts,
              node.mark);
      case KeyFilter node ->
          new KeyFilter(
              rewrite.apply(node.input), node.key, rewrite.apply(node.source), node.sourceKey);
      case Union node -> new Union(node.inputs.stream().map(rewrite).toList(), node.columns);
    };
  }

  /** A node with one input, whose columns it keeps by default. */
  sealed interface Unary extends Relation {
    Relation input();

    @Override
    default List<Relation> inputs() {
      return List.of(input());
    }

    @Override
    default List<ColumnReference> columns() {
      return input().columns();
    }
  }

  /** A node whose result can depend on the order of rows with equal sort keys. */
  sealed interface Sorting extends Unary {
    TieOrder ties();

    Sorting withTies(TieOrder newTies);
  }

  /** {@code columns} correspond to the fields of the table's schema. */
  record Scan(String name, CatalogEntry.Table table, List<ColumnReference> columns)
      implements Relation {
    /** Adds a struct field or a metadata column. */
    public Scan withColumn(Field field, ColumnReference column) {
      Schema schema = new Schema(Lists.concat(table.schema().fields(), List.of(field)));
      return new Scan(
          name,
          new CatalogEntry.Table(
              schema,
              table.partitionColumns(),
              table.rowCount(),
              table.sizeBytes(),
              table.isColumnar()),
          Lists.concat(columns, List.of(column)));
    }

    public PlanNode.Scan toPlanNode(
        List<ColumnReference> outputs, List<Expression> conjuncts, boolean sampled) {
      List<ColumnReference> layout =
          List.copyOf(Expressions.findColumns(Stream.concat(outputs.stream(), conjuncts.stream())));
      List<Field> fields =
          Lists.map(layout, column -> table.schema().field(columns.indexOf(column)));
      for (Field field : fields) {
        if (field.type().containsType(type -> type.kind() == TypeKind.UNREADABLE)) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "The type %s of column %s in %s is not supported; select the other columns"
                  .formatted(field.type(), field.name(), name));
        }
      }
      return new PlanNode.Scan(
          0,
          name,
          fields,
          outputs.size(),
          Expressions.resolveIndexes(conjuncts, layout),
          sampled,
          Dialect.getCurrent().readSettings());
    }
  }

  record Values(List<ColumnReference> columns, List<List<Literal>> rows) implements Relation {
    public static final Values SINGLE_ROW = new Values(List.of(), List.of(List.of()));
  }

  record Filter(Relation input, List<Expression> conjuncts) implements Unary {
    public static Relation create(Relation input, List<Expression> conjuncts) {
      return conjuncts.isEmpty()
          ? input
          : new Filter(input, conjuncts.stream().distinct().toList());
    }

    @Override
    public Stream<Expression> streamExpressions() {
      return conjuncts.stream();
    }
  }

  record Project(Relation input, SequencedMap<ColumnReference, Expression> assignments)
      implements Unary {
    /** Keeps the columns {@code kept} and adds {@code additions}. */
    public static Project create(
        Relation input,
        Collection<ColumnReference> kept,
        Map<ColumnReference, ? extends Expression> additions) {
      SequencedMap<ColumnReference, Expression> assignments = new LinkedHashMap<>();
      kept.forEach(column -> assignments.put(column, column));
      assignments.putAll(additions);
      return new Project(input, assignments);
    }

    public static Relation appendColumns(
        Relation input, Map<ColumnReference, ? extends Expression> additions) {
      return additions.isEmpty() ? input : create(input, input.columns(), additions);
    }

    @Override
    public List<ColumnReference> columns() {
      return List.copyOf(assignments.keySet());
    }

    @Override
    public Stream<Expression> streamExpressions() {
      return assignments.values().stream();
    }
  }

  record Aggregate(
      Relation input, List<ColumnReference> keys, SequencedMap<ColumnReference, Measure> measures)
      implements Unary {
    public static Aggregate createDistinct(Relation input, List<ColumnReference> keys) {
      return new Aggregate(input, keys.stream().distinct().toList(), new LinkedHashMap<>());
    }

    public Aggregate retainMeasures(Predicate<ColumnReference> isKept) {
      SequencedMap<ColumnReference, Measure> kept = new LinkedHashMap<>(measures);
      kept.keySet().removeIf(isKept.negate());
      return new Aggregate(input, keys, kept);
    }

    @Override
    public List<ColumnReference> columns() {
      return Lists.concat(keys, measures.keySet());
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.concat(
          keys.stream(), measures.values().stream().flatMap(Measure::streamColumns));
    }
  }

  /**
   * The first part of an aggregation. It may emit a key more than once, and gives each measure as
   * its intermediate columns, which only {@link Measure#createMerger} can read.
   *
   * @param partitionKeys if not empty, the groups are shuffled by these keys and combined again
   */
  record Preaggregate(
      Relation input,
      List<ColumnReference> keys,
      SequencedMap<Measure, List<ColumnReference>> intermediates,
      List<ColumnReference> partitionKeys)
      implements Unary {
    @Override
    public List<ColumnReference> columns() {
      return Stream.concat(keys.stream(), intermediates.values().stream().flatMap(List::stream))
          .toList();
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.concat(
          keys.stream(), intermediates.keySet().stream().flatMap(Measure::streamColumns));
    }
  }

  record Expand(Relation input, List<ColumnReference> columns, List<List<Expression>> projections)
      implements Unary {
    @Override
    public Stream<Expression> streamExpressions() {
      return projections.stream().flatMap(List::stream);
    }
  }

  /** The left input has the role that {@code type} calls the probe. */
  record Join(
      JoinType type,
      Relation left,
      Relation right,
      List<Expression> conjuncts,
      @Nullable ColumnReference mark)
      implements Relation {
    public Join(JoinType type, Relation left, Relation right, List<Expression> conjuncts) {
      this(type, left, right, conjuncts, null);
    }

    @Override
    public List<Relation> inputs() {
      return List.of(left, right);
    }

    @Override
    public List<ColumnReference> columns() {
      return switch (type) {
        case PROBE_SEMI, PROBE_ANTI -> left.columns();
        case MARK -> Lists.concat(left.columns(), List.of(requireNonNull(mark)));
        default -> Lists.concat(left.columns(), right.columns());
      };
    }

    @Override
    public Stream<Expression> streamExpressions() {
      return conjuncts.stream();
    }
  }

  /** May discard any row whose {@code key} equals no {@code sourceKey} of {@code source}. */
  record KeyFilter(Relation input, ColumnReference key, Relation source, ColumnReference sourceKey)
      implements Relation {
    @Override
    public List<Relation> inputs() {
      return List.of(input, source);
    }

    @Override
    public List<ColumnReference> columns() {
      return input.columns();
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.of(key, sourceKey);
    }
  }

  /** The column indexes in {@code call} refer to {@code operands}. */
  record Window(
      Relation input,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      WindowCall call,
      List<ColumnReference> operands,
      ColumnReference output,
      TieOrder ties)
      implements Sorting {
    /** An exchange by keys with fewer values cannot occupy a cluster. */
    public static final int MIN_PARALLEL_PARTITION_COUNT = 256;

    public Window(
        Relation input,
        List<ColumnReference> partitionKeys,
        List<SortKey> orderKeys,
        WindowCall call,
        List<ColumnReference> operands,
        ColumnReference output) {
      this(input, partitionKeys, orderKeys, call, operands, output, new TieOrder(output));
    }

    @Override
    public Window withTies(TieOrder newTies) {
      return new Window(input, partitionKeys, orderKeys, call, operands, output, newTies);
    }

    public boolean hasEqualKeys(Window other) {
      return partitionKeys.equals(other.partitionKeys) && orderKeys.equals(other.orderKeys);
    }

    public List<SortKey> listSortKeys() {
      return Lists.concat(Lists.map(partitionKeys, SortKey::createAscending), orderKeys);
    }

    /** Returns another call over the same input and keys. */
    public Window withCall(
        WindowCall newCall, List<ColumnReference> newOperands, ColumnAllocator allocator) {
      return new Window(
          input,
          partitionKeys,
          orderKeys,
          newCall,
          newOperands,
          allocator.createColumn(newCall.type()));
    }

    /**
     * Replaces the input of each call by the previous call, and that of the first by {@code input}.
     */
    public static Relation stackCalls(List<Window> calls, Relation input) {
      return calls.stream()
          .map(Relation.class::cast)
          .reduce(input, (below, window) -> window.mapInputs(_ -> below));
    }

    /** Aggregates each whole partition. */
    public static Window createPartitionAggregate(
        Relation input,
        List<ColumnReference> partitionKeys,
        List<SortKey> orderKeys,
        Measure measure,
        ColumnReference output) {
      return new Window(
          input,
          partitionKeys,
          orderKeys,
          measure.toWindowCall(WindowCall.WHOLE_PARTITION),
          measure.streamColumns().toList(),
          output);
    }

    /** Sums {@code value} over the rows up to each one. */
    public static Window createRunningSum(
        Relation input,
        List<ColumnReference> partitionKeys,
        List<SortKey> orderKeys,
        ColumnReference value,
        ColumnReference output) {
      WindowCall.Frame frame =
          new WindowCall.Frame(
              true,
              WindowCall.WHOLE_PARTITION.start(),
              new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, 0, -1));
      return new Window(
          input,
          partitionKeys,
          orderKeys,
          Measure.create(AggregateFunction.SUM, value).toWindowCall(frame),
          List.of(value),
          output);
    }

    public static Window createRowNumber(
        Relation input,
        List<ColumnReference> partitionKeys,
        List<SortKey> orderKeys,
        ColumnReference output) {
      return new Window(
          input,
          partitionKeys,
          orderKeys,
          WindowCall.createRanking(WindowCall.Function.ROW_NUMBER),
          List.of(),
          output);
    }

    @Override
    public List<ColumnReference> columns() {
      // Each call is a node, so copying at every level of a chain would be quadratic.
      List<ColumnReference> outputs = new ArrayList<>();
      Relation relation = this;
      while (relation instanceof Window window) {
        outputs.add(window.output);
        relation = window.input;
      }
      return Lists.concat(relation.columns(), outputs.reversed());
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.concat(
          Stream.of(partitionKeys, Lists.map(orderKeys, SortKey::column), operands)
              .flatMap(List::stream),
          ties.streamColumns());
    }
  }

  /**
   * Appends the number of each row's {@linkplain PlanNode.Segment segment} of its window partition.
   */
  record Segment(
      Relation input,
      List<ColumnReference> partitionKeys,
      List<SortKey> orderKeys,
      int maxRangeCount,
      ColumnReference output)
      implements Unary {
    @Override
    public List<ColumnReference> columns() {
      return Lists.concat(input.columns(), List.of(output));
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.concat(partitionKeys.stream(), orderKeys.stream().map(SortKey::column));
    }
  }

  record Limit(Relation input, List<SortKey> keys, long limit, long offset, TieOrder ties)
      implements Sorting {
    /** Leaves room to add an offset. */
    public static final long UNLIMITED = Long.MAX_VALUE / 4;

    public static Limit create(
        Relation input, List<SortKey> keys, long limit, long offset, ColumnAllocator allocator) {
      return new Limit(
          input, keys, limit, offset, new TieOrder(allocator.createColumn(DataType.BIGINT)));
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.concat(keys.stream().map(SortKey::column), ties.streamColumns());
    }

    @Override
    public Limit withTies(TieOrder newTies) {
      return new Limit(input, keys, limit, offset, newTies);
    }
  }

  record Explode(
      Relation input, ColumnReference collection, boolean outer, List<ColumnReference> outputs)
      implements Unary {
    @Override
    public List<ColumnReference> columns() {
      return Lists.concat(input.columns(), outputs);
    }

    @Override
    public Stream<ColumnReference> streamExpressions() {
      return Stream.of(collection);
    }
  }

  /** Every input produces {@code columns} under the same ids. */
  record Union(List<Relation> inputs, List<ColumnReference> columns) implements Relation {}
}
