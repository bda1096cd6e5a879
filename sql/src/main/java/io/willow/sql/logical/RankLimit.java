package io.willow.sql.logical;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.WindowCall;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that keeps only the first rows of each window partition.
 *
 * @param isExact whether {@code conjunct} holds for every rank up to {@code maxRank}
 */
public record RankLimit(Expression conjunct, long maxRank, boolean isExact) {
  private static final Set<WindowCall.Function> RANKINGS =
      Set.of(
          WindowCall.Function.ROW_NUMBER, WindowCall.Function.RANK, WindowCall.Function.DENSE_RANK);

  public static @Nullable RankLimit find(Relation.Window window, List<Expression> conjuncts) {
    return conjuncts.stream()
        .flatMap(conjunct -> Stream.ofNullable(matchConjunct(window, conjunct)))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable RankLimit matchConjunct(Relation.Window window, Expression conjunct) {
    if (RANKINGS.contains(window.call().function())
        && !window.listSortKeys().isEmpty()
        && conjunct instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst().equals(window.output())
        && call.arguments().getLast() instanceof Literal(Long bound, _)
        && bound >= 1) {
      return switch (call.function()) {
        case EQUAL -> new RankLimit(conjunct, bound, bound == 1);
        case LESS_THAN -> new RankLimit(conjunct, Math.max(1, bound - 1), bound > 1);
        case LESS_THAN_OR_EQUAL -> new RankLimit(conjunct, bound, true);
        default -> null;
      };
    }
    return null;
  }
}
