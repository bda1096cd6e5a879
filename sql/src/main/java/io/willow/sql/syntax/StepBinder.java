package io.willow.sql.syntax;

import io.willow.sql.syntax.RelationNode.BoundRelation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the steps of a {@link QueryNode.DeferredQuery}. Each result may be read only once. */
public interface StepBinder {
  BoundRelation bindStep(RelationNode node);

  /** Runs {@code steps} as one reference to a CTE, which {@code definition} identifies. */
  <T> T bindDefinition(Span definition, Supplier<T> steps);

  /** Returns null unless the temporary view {@code name} has current rows in a cache. */
  @Nullable BoundRelation findCachedRows(String name);

  /** Gives rows that derive only from literals and ranges the order that Spark returns them in. */
  BoundRelation keepInputOrder(BoundRelation relation);
}
