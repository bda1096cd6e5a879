package io.willow.sql.logical;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import java.util.List;

/**
 * An IN subquery, whose {@code mark} is true if all {@code comparisons} hold for one of its rows.
 */
public record Membership(Relation subquery, List<Expression> comparisons, ColumnReference mark) {}
