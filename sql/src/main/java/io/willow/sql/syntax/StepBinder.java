package io.willow.sql.syntax;

import io.willow.sql.syntax.RelationNode.BoundRelation;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the steps of a {@link QueryNode.DeferredQuery}. Each result may be read only once. */
public interface StepBinder {
  BoundRelation bindStep(RelationNode node);

  /** Runs {@code steps} as one reference to a CTE, which {@code definition} identifies. */
  <T> T bindDefinition(Span definition, Supplier<T> steps);

  /** Returns null unless the temporary view {@code name} has current rows in a cache. */
  @Nullable BoundRelation findCachedRows(String name);

  /**
   * Runs {@code steps}. Their limits and windows then keep the same rows in each job, whichever of
   * the result's {@code outputs} that job reads.
   */
  <T> T bindRepeatably(Supplier<T> steps, Function<T, BoundRelation> outputs);

  /**
   * Returns {@code copy}, which has the rows and columns of {@code original}, such that later
   * random functions give it the values that they give any other such copy.
   */
  BoundRelation inheritRandomValues(BoundRelation copy, BoundRelation original);

  /** Orders a union without an order by its inputs, in the only sort key of the result. */
  @Nullable BoundRelation orderByUnionInput(BoundRelation relation);

  /** Gives rows that derive only from literals and ranges the order that Spark returns them in. */
  BoundRelation keepInputOrder(BoundRelation relation);
}
