package io.willow.sql.logical;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the plan of a statement a DAG if its CTEs and views would expand exponentially.
 *
 * <p>Normally each reference gets its own copy of a definition, which is then optimized for its
 * reader. Once {@link #countExpansion} has detected exponential growth, the statement is bound
 * again, and references scan one {@link StoredResult} of each definition whose copies repeat
 * references.
 *
 * <p>The queries of one MERGE or multi-insert choose their modes separately, but must break ties
 * and draw random values alike. So in each of them such an operator reads the stored result of an
 * {@linkplain ExpansionSizes#isExponential exponential} definition, and a copy of any other, unless
 * the copies below that operator alone would exceed {@link #MAX_NODE_COUNT}.
 */
public final class SharedDefinitions {
  /** Ends a binding that expands exponentially. */
  public static final class ExpansionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private ExpansionException() {
      super(null, null, false, false);
    }
  }

  /** Nesting may multiply the references of the most often read definition by this factor. */
  static final int MAX_NESTING_FACTOR = 16;

  /** The most operators that the optimizer accepts. */
  public static final int MAX_NODE_COUNT = 10_000;

  /** A position in the text that refers to a definition. */
  private record Reference(Object definition, int offset) {}

  /** {@code outputs} is the binder's description of the stored columns. */
  public record Entry(
      Object definition, StoredResult result, Object outputs, boolean isExponential) {}

  /** Which definitions a binding copies for each reference. */
  public enum Mode {
    /** All, up to the detection of exponential growth. */
    DETECT,
    /** Only small ones, and those whose readers depend on more than their rows. */
    SHARE,
    /** As {@link #SHARE}, but not those below ties. Only for a statement of one job. */
    SHARE_BELOW_TIES,
    COPY
  }

  private final Mode mode;
  private final boolean isMultiJob;
  private final ExpansionSizes sizes = new ExpansionSizes();
  private final Set<Object> copiedDefinitions;
  private final Map<Reference, Integer> expansionCounts = new HashMap<>();
  private final Map<Object, Integer> referenceCounts = new HashMap<>();
  private final Map<Object, Entry> entriesByDefinition = new LinkedHashMap<>();
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final Set<Object> smallDefinitions = new HashSet<>();
  private final Set<String> orderedNames = new HashSet<>();
  private final Map<String, Long> copiedNodeCounts = new HashMap<>();
  private final List<Relation> links = new ArrayList<>();
  private int maxReferenceCount;
  private int viewSeedCount;
  private boolean isOutdated;

  /** {@code isMultiJob} is true for one of several queries of a statement. */
  public SharedDefinitions(Mode mode, boolean isMultiJob) {
    this(mode, isMultiJob, new HashSet<>());
  }

  private SharedDefinitions(Mode mode, boolean isMultiJob, Set<Object> copiedDefinitions) {
    this.mode = mode;
    this.isMultiJob = isMultiJob;
    this.copiedDefinitions = copiedDefinitions;
  }

  /** Returns the state for another binding of the statement. */
  public SharedDefinitions createSuccessor() {
    return new SharedDefinitions(mode, isMultiJob, copiedDefinitions);
  }

  public boolean isSharing() {
    return mode == Mode.SHARE || mode == Mode.SHARE_BELOW_TIES;
  }

  /** Counts the expansion of the reference at {@code offset}. */
  public void countExpansion(Object definition, int offset) {
    if (mode != Mode.DETECT) {
      return;
    }
    int expansionCount = expansionCounts.merge(new Reference(definition, offset), 1, Integer::sum);
    if (expansionCount == 1) {
      maxReferenceCount =
          Math.max(maxReferenceCount, referenceCounts.merge(definition, 1, Integer::sum));
    } else if (expansionCount > MAX_NESTING_FACTOR * maxReferenceCount) {
      throw new ExpansionException();
    }
  }

  /** Call once the reference at {@code offset} is bound. */
  public void finishReference(Object definition, int offset) {
    sizes.addReference(new Reference(definition, offset), definition);
    if (mode == Mode.DETECT && isMultiJob && sizes.isExponential(definition)) {
      throw new ExpansionException();
    }
  }

  public ExpansionSizes getSizes() {
    return sizes;
  }

  public boolean isMultiJob() {
    return isMultiJob;
  }

  /** Records a random seed that differs between the references to an enclosing view. */
  public void countViewSeed() {
    viewSeedCount++;
  }

  public int getViewSeedCount() {
    return viewSeedCount;
  }

  public boolean isCopied(Object definition) {
    return copiedDefinitions.contains(definition) || smallDefinitions.contains(definition);
  }

  /** Makes the further references of this binding copy {@code definition}. */
  public void markCopied(Object definition) {
    smallDefinitions.add(definition);
  }

  public @Nullable Entry findEntry(Object definition) {
    return entriesByDefinition.get(definition);
  }

  public Entry addEntry(
      Object definition,
      Relation relation,
      List<ColumnReference> columns,
      Object outputs,
      boolean isExponential) {
    // A reader of literal rows uses their order, for which the definition is copied.
    String name =
        StoredResult.formatSharedName(
            entriesByName.size(),
            isExponential ? RowOrigin.TABLES : RowOrders.findOrigin(relation));
    Entry entry =
        new Entry(definition, new StoredResult(name, relation, columns), outputs, isExponential);
    entriesByDefinition.put(definition, entry);
    entriesByName.put(name, entry);
    if (RowOrders.hasRequestedOrder(relation, this)) {
      orderedNames.add(name);
    }
    return entry;
  }

  /** Returns a scan of {@code result} with new columns. */
  public Relation.Scan createScan(StoredResult result, ColumnAllocator allocator) {
    Relation.Scan scan =
        result.createScan(Lists.map(result.columns(), allocator::createCopy), 0, 0);
    Relation link = result.renameColumns(scan.columns());
    links.add(link);
    TimestampParameters.recordFlow(flow -> flow.addRelation(link));
    return scan;
  }

  /** Returns relations that define the columns of all scans by those of their stored results. */
  public List<Relation> listLinks() {
    return links;
  }

  /** In dependency order. */
  public List<StoredResult> listResults() {
    return Lists.map(entriesByDefinition.values(), Entry::result);
  }

  boolean hasRequestedOrder(Relation.Scan scan) {
    return orderedNames.contains(scan.name());
  }

  /** A stored result has no row order, so the next binding copies a definition that has one. */
  void requireOrder(Relation.Scan scan) {
    if (entriesByName.get(scan.name()) instanceof Entry entry
        && RowOrders.mayHaveOrder(entry.result.relation())) {
      copiedDefinitions.add(entry.definition);
      isOutdated = true;
    }
  }

  /**
   * Ties and random values depend on the ids and the origin of their input's columns, which a
   * stored result changes. So the next binding copies the definitions below such operators.
   */
  public void copyInputsOfTies(Relation root) {
    if (mode != Mode.SHARE) {
      return;
    }
    Set<Object> keptDefinitions = new HashSet<>();
    copyInputsOfTies(root, /* isBelowTies= */ false, new HashSet<>(), keptDefinitions);
    // Ties above a mixture of copies and stored results would differ from those of another job.
    if (!Collections.disjoint(keptDefinitions, copiedDefinitions)) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The copies below ties exceed " + MAX_NODE_COUNT + " operators");
    }
  }

  /** Adds to {@code keptDefinitions} those below ties that are too large to be copied. */
  private void copyInputsOfTies(
      Relation relation,
      boolean isBelowTies,
      Set<String> visitedNames,
      Set<Object> keptDefinitions) {
    if (relation instanceof Relation.Scan scan
        && entriesByName.get(scan.name()) instanceof Entry entry) {
      if (isBelowTies && !entry.isExponential && copiedDefinitions.add(entry.definition)) {
        isOutdated = true;
        copyInputsOfTies(
            entry.result.relation(), /* isBelowTies= */ true, visitedNames, keptDefinitions);
      } else if ((isMultiJob || !entry.isExponential) && visitedNames.add(scan.name())) {
        // Only other jobs need to agree on the ties inside an exponential definition.
        copyInputsOfTies(
            entry.result.relation(), /* isBelowTies= */ false, visitedNames, keptDefinitions);
      }
    }
    boolean breaksTies =
        relation instanceof Relation.Window window
            ? window.call().dependsOnTies()
            : relation instanceof Relation.Limit && !RowOrders.isSortMarker(relation);
    // No job can run these copies, so all that have this operator read the stored results.
    if (breaksTies && isMultiJob && countCopiedNodes(relation) > MAX_NODE_COUNT) {
      addCopyableInputs(relation, keptDefinitions);
      breaksTies = false;
    }
    for (Relation input : relation.inputs()) {
      copyInputsOfTies(input, isBelowTies || breaksTies, visitedNames, keptDefinitions);
    }
  }

  private @Nullable Entry findCopyableEntry(Relation relation) {
    return relation instanceof Relation.Scan scan
            && entriesByName.get(scan.name()) instanceof Entry entry
            && !entry.isExponential
        ? entry
        : null;
  }

  private void addCopyableInputs(Relation relation, Set<Object> definitions) {
    if (findCopyableEntry(relation) instanceof Entry entry) {
      definitions.add(entry.definition);
    }
    relation.inputs().forEach(input -> addCopyableInputs(input, definitions));
  }

  /**
   * Returns the size of {@code relation} with copies instead of the stored results that allow it.
   */
  private long countCopiedNodes(Relation relation) {
    if (findCopyableEntry(relation) instanceof Entry entry) {
      if (!(copiedNodeCounts.get(entry.result.name()) instanceof Long count)) {
        // A copy lacks the projection of the stored columns.
        long computed = countCopiedNodes(entry.result.relation()) - 1;
        copiedNodeCounts.put(entry.result.name(), computed);
        return computed;
      }
      return count;
    }
    return 1 + relation.inputs().stream().mapToLong(this::countCopiedNodes).sum();
  }

  /** Returns whether the statement must be bound again, with {@link #createSuccessor}. */
  public boolean isOutdated() {
    return isOutdated;
  }
}
