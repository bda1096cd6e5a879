package io.willow.sql;

import java.util.List;

/**
 * Orders a job beyond its table locks: it waits for the earlier jobs that hold one of its {@code
 * awaited} names. Unlike with a table lock, their failure does not skip it.
 *
 * @param held until the job ends
 * @param definesTarget the job may change which tables or locations its targets stand for
 */
public record OrderingNames(List<String> held, List<String> awaited, boolean definesTarget) {
  public static final OrderingNames NONE = new OrderingNames(List.of(), List.of(), false);
}
