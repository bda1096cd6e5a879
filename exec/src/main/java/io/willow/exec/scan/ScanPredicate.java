package io.willow.exec.scan;

import io.willow.columnar.Batch;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.format.ColumnStatistics;
import io.willow.format.ScanFilter;
import io.willow.format.StatisticsPruner;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scan's conjuncts. In each row group, those that its statistics prove are left out. */
final class ScanPredicate implements ScanFilter {
  private record Conjunct(Expression expression, PredicateEvaluator evaluator) {}

  private final List<Expression> expressions;
  private final List<Conjunct> conjuncts;

  ScanPredicate(List<Expression> expressions, Scratch scratch) {
    this.expressions = expressions;
    conjuncts =
        expressions.stream()
            .sorted(Comparator.comparing(expression -> !StatisticsPruner.isAnalyzable(expression)))
            .map(
                expression -> new Conjunct(expression, new PredicateEvaluator(expression, scratch)))
            .toList();
  }

  @Override
  public @Nullable Residual bindStatistics(List<ColumnStatistics> statistics) {
    if (!StatisticsPruner.mayMatch(expressions, statistics)) {
      return null;
    }
    List<Conjunct> unproven =
        conjuncts.stream()
            .filter(conjunct -> !StatisticsPruner.isProven(conjunct.expression, statistics))
            .toList();
    BitSet columns = new BitSet();
    unproven.forEach(conjunct -> collectColumns(conjunct.expression, columns));
    return new Residual(columns, batch -> selectRows(unproven, batch));
  }

  private static Batch selectRows(List<Conjunct> conjuncts, Batch batch) {
    Batch matches = batch;
    for (Conjunct conjunct : conjuncts) {
      matches = conjunct.evaluator.filter(matches);
    }
    return matches;
  }

  private static void collectColumns(Expression expression, BitSet columns) {
    if (expression instanceof Expression.ColumnReference reference) {
      columns.set(reference.index());
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(argument -> collectColumns(argument, columns));
    }
  }
}
