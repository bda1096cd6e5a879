package io.willow.sql.logical;

import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.Comparator;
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
 * <p>Each query chooses its mode separately, so no tie or random value may depend on that choice.
 * The columns of a scan have ids in the order that a copy's have, which decides ties. A random
 * value hashes the outputs of an {@linkplain ExpansionSizes#isExponential exponential} definition
 * in every mode, and reads a copy of any other. {@link CopyMerger} shares such copies after the
 * binding.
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
  private final Map<ColumnReference, Relation.Scan> scansByFirstColumn = new HashMap<>();
  private final CopyMerger copyMerger = new CopyMerger();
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
    return mode == Mode.SHARE;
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
    Relation.Scan scan = result.createScan(createScanColumns(result, allocator), 0, 0);
    Relation link = result.renameColumns(scan.columns());
    links.add(link);
    TimestampParameters.recordFlow(flow -> flow.addRelation(link));
    return scan;
  }

  /** Ties are broken in the order of ids, so the new ids keep that order. */
  private static List<ColumnReference> createScanColumns(
      StoredResult result, ColumnAllocator allocator) {
    Map<ColumnReference, ColumnReference> copies = new HashMap<>();
    result.columns().stream()
        .sorted(Comparator.comparingInt(ColumnReference::index))
        .forEach(column -> copies.put(column, allocator.createCopy(column)));
    return Lists.map(result.columns(), column -> requireNonNull(copies.get(column)));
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
   * A stored result hides the columns that its outputs derive from, so the next binding copies the
   * definitions in {@code relation} unless they are exponential.
   */
  public void requireSourceColumns(Relation relation) {
    if (relation instanceof Relation.Scan scan
        && entriesByName.get(scan.name()) instanceof Entry entry
        && !entry.isExponential
        && copiedDefinitions.add(entry.definition)) {
      isOutdated = true;
      requireSourceColumns(entry.result.relation());
    }
    if (!entriesByName.isEmpty()) {
      relation.inputs().forEach(this::requireSourceColumns);
    }
  }

  /** Returns the rows of {@code result}, an exponential definition, with the columns of a scan. */
  public Relation createExponentialCopy(StoredResult result, ColumnAllocator allocator) {
    Relation.Scan scan = result.createScan(createScanColumns(result, allocator), 0, 0);
    scansByFirstColumn.put(scan.columns().getFirst(), scan);
    return result.renameColumns(scan.columns());
  }

  /**
   * Returns {@code relation} as it would be if it scanned all its exponential definitions. The
   * result only serves for analysis.
   */
  public Relation hideExponentialCopies(Relation relation) {
    if (scansByFirstColumn.isEmpty()) {
      return relation;
    }
    return relation instanceof Relation.Project project
            && project.assignments().firstEntry() instanceof Map.Entry<ColumnReference, ?> first
            && !first.getKey().equals(first.getValue())
            && scansByFirstColumn.get(first.getKey()) instanceof Relation.Scan scan
        ? scan
        : relation.mapInputs(this::hideExponentialCopies);
  }

  /** Records {@code copy} for {@link #mergeCopies}, if its definition could have been stored. */
  public void addCopy(Object definition, Relation copy) {
    if (copiedDefinitions.contains(definition)) {
      copyMerger.addCopy(definition, copy);
    }
  }

  /** Returns the final plan of {@code root}, once nothing more is bound. */
  public CopyMerger.Plan mergeCopies(Relation root, ColumnAllocator allocator) {
    return copyMerger.mergeCopies(root, listResults(), allocator);
  }

  /** Returns whether the statement must be bound again, with {@link #createSuccessor}. */
  public boolean isOutdated() {
    return isOutdated;
  }
}
