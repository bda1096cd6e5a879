package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Estimates row counts from table sizes and file statistics. A join is assumed to follow a foreign
 * key: its columns have as many distinct values as the smallest table among them has rows.
 */
public final class Estimator {
  private static final double EQUALITY_SELECTIVITY = 0.1;
  private static final double DEFAULT_SELECTIVITY = 0.4;
  private static final int VARIABLE_WIDTH_BYTES = 40;

  private final PlanningContext context;
  private final IdentityHashMap<Relation, Double> rowCounts = new IdentityHashMap<>();

  /** Upper bounds on distinct values, recorded when a column's relation is estimated. */
  private final Map<ColumnReference, Double> domainSizes = new HashMap<>();

  public Estimator(PlanningContext context) {
    this.context = context;
  }

  public double estimateBytes(Relation relation, List<ColumnReference> columns) {
    return estimateRows(relation)
        * Math.max(
            Long.BYTES,
            columns.stream()
                .mapToInt(
                    column ->
                        column.type().physicalType() == PhysicalType.VIEW
                            ? VARIABLE_WIDTH_BYTES
                            : Long.BYTES)
                .sum());
  }

  public double estimateRows(Relation relation) {
    Double rowCount = rowCounts.get(relation);
    if (rowCount == null) {
      rowCount = Math.max(1, computeRows(relation));
      rowCounts.put(relation, rowCount);
    }
    return rowCount;
  }

  void recordEquivalence(Set<ColumnReference> columns, List<Relation> sources) {
    sources.forEach(this::estimateRows);
    double domainSize = columns.stream().mapToDouble(this::getDomainSize).min().orElseThrow();
    columns.forEach(column -> domainSizes.put(column, domainSize));
  }

  private double computeRows(Relation relation) {
    double inputRows = relation.inputs().stream().mapToDouble(this::estimateRows).sum();
    return switch (relation) {
      case Relation.Scan scan -> recordDomains(scan.columns(), (double) scan.table().rowCount());
      case Relation.Values values -> recordDomains(values.columns(), values.rows().size());
      case Filter filter -> inputRows * estimateFilter(filter);
      case Project project -> {
        project
            .assignments()
            .forEach((column, value) -> domainSizes.merge(column, getDomainSize(value), Math::max));
        yield inputRows;
      }
      case Aggregate aggregate ->
          recordDomains(
              aggregate.measures().keySet(),
              Math.min(inputRows / 2, getDomainSize(aggregate.keys())));
      case Relation.Expand expand -> inputRows * expand.projections().size();
      case Relation.Explode _ -> inputRows * 10;
      case Relation.Limit limit -> Math.min(inputRows, (double) limit.limit());
      case Relation.Window _, Relation.Union _ -> inputRows;
      case Join join -> estimateJoinRows(join);
    };
  }

  double estimateJoinRows(Join join) {
    double leftRows = estimateRows(join.left());
    double rightRows = estimateRows(join.right());
    double keyCount = 1;
    double residualSelectivity = 1;
    for (Expression conjunct : join.conjuncts()) {
      Equality key = Equality.match(conjunct, join.left().columns()).orElse(null);
      if (key == null) {
        residualSelectivity = DEFAULT_SELECTIVITY;
      } else {
        keyCount *= Math.min(getDomainSize(key.left()), getDomainSize(key.right()));
      }
    }
    // The columns of a composite key are correlated: it has no more values than its table has rows.
    keyCount =
        Math.min(
            keyCount,
            Math.min(findLargestInputRows(join.left()), findLargestInputRows(join.right())));
    double matchCount = leftRows * rightRows * residualSelectivity / keyCount;
    return switch (join.type()) {
      case INNER -> matchCount;
      case PROBE_OUTER -> Math.max(leftRows, matchCount);
      case FULL_OUTER -> Math.max(leftRows + rightRows, matchCount);
      case PROBE_SEMI -> Math.min(leftRows, matchCount);
      default -> leftRows;
    };
  }

  private double findLargestInputRows(Relation relation) {
    return relation.inputs().stream()
        .mapToDouble(this::findLargestInputRows)
        .reduce(estimateRows(relation), Math::max);
  }

  /** On a column by which the files are clustered, the pruned fraction beats any guess. */
  private double estimateFilter(Filter filter) {
    double selectivity = 1;
    for (List<Expression> conjuncts :
        filter.conjuncts().stream()
            .collect(
                Collectors.groupingBy(
                    conjunct -> findColumns(conjunct), LinkedHashMap::new, Collectors.toList()))
            .values()) {
      double guess = guessSelectivity(createConjunction(conjuncts));
      if (filter.input() instanceof Relation.Scan scan
          && conjuncts.stream().allMatch(Predicates::isLiteralComparison)) {
        double scanned =
            context.estimateScannedFraction(scan.toPlanNode(List.of(), conjuncts, false));
        // A time range that prunes no part of a large table usually covers all of it.
        boolean isTimeRange =
            scan.table().rowCount() > 1_000_000
                && findColumns(conjuncts.getFirst()).stream()
                    .allMatch(
                        column ->
                            column.type().equals(DataType.DATE)
                                || column.type().equals(DataType.TIMESTAMP));
        guess = scanned < 1 ? scanned : isTimeRange ? Math.max(guess, 0.6) : guess;
      }
      selectivity *= guess;
    }
    return selectivity;
  }

  private static double guessSelectivity(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return DEFAULT_SELECTIVITY;
    }
    return switch (call.function()) {
      case AND ->
          call.arguments().stream()
              .mapToDouble(Estimator::guessSelectivity)
              .reduce(1, (left, right) -> left * right);
      case OR ->
          Math.min(0.9, call.arguments().stream().mapToDouble(Estimator::guessSelectivity).sum());
      case NOT -> 1 - guessSelectivity(call.arguments().getFirst());
      case EQUAL, IS_NULL, LIKE -> EQUALITY_SELECTIVITY;
      case NOT_EQUAL, IS_NOT_NULL -> 1 - EQUALITY_SELECTIVITY;
      case IN ->
          Math.min(DEFAULT_SELECTIVITY, EQUALITY_SELECTIVITY * (call.arguments().size() - 1));
      default -> DEFAULT_SELECTIVITY;
    };
  }

  private double recordDomains(Collection<ColumnReference> columns, double rowCount) {
    columns.forEach(column -> domainSizes.putIfAbsent(column, Math.max(1, rowCount)));
    return rowCount;
  }

  private double getDomainSize(Expression expression) {
    return getDomainSize(findColumns(expression));
  }

  private double getDomainSize(Collection<ColumnReference> columns) {
    return columns.stream()
        .mapToDouble(column -> domainSizes.getOrDefault(column, Double.POSITIVE_INFINITY))
        .reduce(1, (left, right) -> left * right);
  }
}
