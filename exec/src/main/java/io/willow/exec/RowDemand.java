package io.willow.exec;

/** Tells an operator whose output rows can be expensive which of them its consumer takes next. */
public interface RowDemand {
  /** Returns how many leading rows the consumer discards unread. */
  long getSkippedRowCount();

  /** Returns the size of a batch that takes only milliseconds to produce and consume. */
  int getStepRowCount();
}
