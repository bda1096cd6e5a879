package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Caches the outcome of a predicate of one column per dictionary entry, across batches. An entry is
 * evaluated when a selected row first refers to it, so unreferenced entries cannot raise errors.
 */
final class DictionaryPredicateNode implements Node {
  private static final byte REJECTED = 0;
  private static final byte SELECTED = 1;
  private static final byte UNKNOWN = 2;

  /** Beyond this, cache misses cost more than testing fixed-width values directly. */
  private static final int MAX_FIXED_WIDTH_ENTRIES = 4096;

  private final Node predicate;
  private final int column;
  private final IntPredicate heapBudget;
  private byte[] outcomes = {};
  private long dictionaryId = Vector.TRANSIENT_DICTIONARY;
  private boolean cachedExpected;
  private int selectedEntryCount;

  /** {@code heapBudget} tries to reserve a number of heap bytes for the cache. */
  DictionaryPredicateNode(Node predicate, int column, IntPredicate heapBudget) {
    this.predicate = predicate;
    this.column = column;
    this.heapBudget = heapBudget;
  }

  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    return predicate.evaluate(batch, scratch);
  }

  @Override
  public Batch select(Batch batch, boolean expected, Scratch scratch) {
    Vector input = batch.column(column);
    if (input.isConstant()) {
      return predicate.select(batch.slice(0, 1), expected, scratch).rowCount() == 1
          ? batch
          : batch.slice(0, 0);
    }
    if (!tryPrepareCache(input, expected)) {
      return predicate.select(batch, expected, scratch);
    }
    if (selectedEntryCount == input.dictionarySize()) {
      return batch;
    }
    long rows = Selection.toArray(batch.selection());
    long selected = scratch.allocate(4L * batch.rowCount());
    int selectedCount = selectCached(outcomes, input.indices(), rows, batch.rowCount(), selected);
    if (selectedCount < 0) {
      evaluateUnknownEntries(input, batch, selected, scratch);
      selectedCount = selectCached(outcomes, input.indices(), rows, batch.rowCount(), selected);
    }
    return RowSets.narrow(batch, selected, selectedCount);
  }

  private boolean tryPrepareCache(Vector input, boolean expected) {
    if (input.dictionaryId() == Vector.TRANSIENT_DICTIONARY
        || (input.physicalType() != PhysicalType.VIEW
            && input.dictionarySize() > MAX_FIXED_WIDTH_ENTRIES)) {
      return false;
    }
    if (input.dictionaryId() != dictionaryId || expected != cachedExpected) {
      int size = input.dictionarySize();
      if (size > outcomes.length) {
        if (!heapBudget.test(size - outcomes.length)) {
          return false;
        }
        outcomes = new byte[size];
      }
      Arrays.fill(outcomes, 0, size, UNKNOWN);
      dictionaryId = input.dictionaryId();
      cachedExpected = expected;
      selectedEntryCount = 0;
    }
    return true;
  }

  /** Returns the number of selected rows, or -1 if a row's entry is not evaluated yet. */
  private static int selectCached(
      byte[] outcomes, long indices, long rows, int count, long selected) {
    int selectedCount = 0;
    int allOutcomes = 0;
    for (int i = 0; i < count; i++) {
      int row = Selection.get(rows, i);
      int outcome = outcomes[Selection.get(indices, row)];
      Selection.set(selected, selectedCount, row);
      selectedCount += outcome & SELECTED;
      allOutcomes |= outcome;
    }
    return (allOutcomes & UNKNOWN) == 0 ? selectedCount : -1;
  }

  private void evaluateUnknownEntries(Vector input, Batch batch, long firstRows, Scratch scratch) {
    // The cache stays invalid if the predicate runs out of scratch.
    dictionaryId = Vector.TRANSIENT_DICTIONARY;
    int unknownCount = rejectUnknownEntries(input, batch, firstRows);
    Batch accepted =
        predicate.select(batch.withSelection(firstRows, unknownCount), cachedExpected, scratch);
    for (int i = 0; i < accepted.rowCount(); i++) {
      outcomes[input.valueIndex(accepted.rowAt(i))] = SELECTED;
    }
    selectedEntryCount += accepted.rowCount();
    dictionaryId = input.dictionaryId();
  }

  /** Lists the first row of each unknown entry, and marks the entry as rejected. */
  private int rejectUnknownEntries(Vector input, Batch batch, long firstRows) {
    int unknownCount = 0;
    for (int i = 0; i < batch.rowCount(); i++) {
      int row = batch.rowAt(i);
      int entry = Selection.get(input.indices(), row);
      if (outcomes[entry] == UNKNOWN) {
        outcomes[entry] = REJECTED;
        Selection.set(firstRows, unknownCount++, row);
      }
    }
    return unknownCount;
  }
}
