package io.willow.exec.sort;

/**
 * Restricts a sort's output to the rows whose rank in their partition is at most {@code limit}.
 *
 * @param partitionKeyCount how many leading sort keys define the partitions
 */
public record RankLimit(Kind kind, int partitionKeyCount, long limit) {
  /** How rows with equal sort keys are ranked. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    /** Like {@link #DENSE_RANK}, but keeps only the first row of each rank. */
    DISTINCT
  }
}
