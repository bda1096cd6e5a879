package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the copies of a definition by scans of one stored result. A scan has all columns of its
 * copy under the same ids, so its readers get the same rows. A copy that a reader has changed, as
 * to derive its row order, stays.
 */
public final class CopyMerger {
  /** {@code storedResults} are in dependency order. */
  public record Plan(Relation root, List<StoredResult> storedResults) {}

  private record Copy(Object definition, Relation relation) {}

  private final Map<List<ColumnReference>, List<Copy>> copiesByColumns = new HashMap<>();
  private final Map<Object, StoredResult> resultsByDefinition = new HashMap<>();
  private final List<StoredResult> results = new ArrayList<>();

  CopyMerger() {}

  /** The copies inside {@code relation} must have been added. */
  void addCopy(Object definition, Relation relation) {
    copiesByColumns
        .computeIfAbsent(relation.columns(), _ -> new ArrayList<>())
        .add(new Copy(definition, relation));
  }

  /** {@code storedResults} are those that {@code root} scans already, in dependency order. */
  Plan mergeCopies(Relation root, List<StoredResult> storedResults, ColumnAllocator allocator) {
    if (copiesByColumns.isEmpty()) {
      return new Plan(root, storedResults);
    }
    for (StoredResult result : storedResults) {
      Relation merged = replaceCopies(result.relation(), allocator);
      results.add(new StoredResult(result.name(), merged, result.columns()));
    }
    return new Plan(replaceCopies(root, allocator), results);
  }

  private Relation replaceCopies(Relation relation, ColumnAllocator allocator) {
    List<ColumnReference> columns = relation.columns();
    for (Copy copy : copiesByColumns.getOrDefault(columns, List.of())) {
      if (copy.relation.equals(relation)) {
        ColumnReference placeholder = allocator.createColumn(DataType.BOOLEAN);
        List<ColumnReference> scanColumns = Lists.concat(List.of(placeholder), columns);
        if (!(resultsByDefinition.get(copy.definition) instanceof StoredResult result)) {
          return createScan(addResult(copy, scanColumns, allocator), scanColumns);
        }
        return createScan(result, scanColumns);
      }
    }
    return replaceCopiesInInputs(relation, allocator);
  }

  /** A window can derive its order only from copies. */
  private Relation replaceCopiesInInputs(Relation relation, ColumnAllocator allocator) {
    return RowOrders.applyInputOrder(relation, allocator)
        .mapInputs(input -> replaceCopies(input, allocator));
  }

  /** A reader may need no column, so the first of {@code columns} is a constant. */
  private StoredResult addResult(
      Copy copy, List<ColumnReference> columns, ColumnAllocator allocator) {
    Relation relation =
        Relation.Project.appendColumns(
            replaceCopiesInInputs(copy.relation, allocator),
            Map.<ColumnReference, Expression>of(columns.getFirst(), Expressions.TRUE));
    StoredResult result =
        new StoredResult(StoredResult.formatName(results.size()) + "/merged", relation, columns);
    results.add(result);
    resultsByDefinition.put(copy.definition, result);
    return result;
  }

  private static Relation createScan(StoredResult result, List<ColumnReference> scanColumns) {
    return Relation.Project.create(
        result.createScan(scanColumns, 0, 0), scanColumns.subList(1, scanColumns.size()), Map.of());
  }
}
