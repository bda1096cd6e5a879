package io.willow.sql;

import io.willow.spi.RowScope;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The lower-case names that a statement writes and reads.
 *
 * @param target null for a query
 * @param inputs the names in the statement's text, which may be views; the target of an INSERT is
 *     included only if the query reads it
 * @param newName the name that a renamed table gets
 * @param readScopes by input; the others are read whole
 * @param keepsRows whether rows that the target had in {@code writeScope} may remain
 * @param overwrite null unless the statement is an INSERT OVERWRITE of a table, which keeps rows if
 *     it is dynamic
 * @param impliedInputs by a name like {@code table.history}: the input that the statement reads
 *     only if no table has that name
 * @param isRefresh whether the statement only makes existing directories partitions of its target
 */
public record StatementSummary(
    @Nullable String target,
    List<String> inputs,
    boolean isDrop,
    boolean createsView,
    @Nullable String newName,
    Map<String, RowScope> readScopes,
    RowScope writeScope,
    boolean keepsRows,
    @Nullable Overwrite overwrite,
    TargetFiles targetFiles,
    Map<String, String> impliedInputs,
    boolean isRefresh,
    OrderingNames ordering) {
  /**
   * What the text says about the partitions that an overwrite replaces.
   *
   * @param constantCount the columns that the PARTITION clause gives a constant
   * @param hasDynamicColumns whether that clause names other columns
   * @param mode the overwrite mode that the script or its parameters set, if any
   */
  public record Overwrite(int constantCount, boolean hasDynamicColumns, @Nullable String mode) {}

  /**
   * Returns the summary of a statement that uses whole tables and neither drops nor renames one.
   */
  public static StatementSummary ofTables(
      @Nullable String target, List<String> inputs, TargetFiles targetFiles) {
    return new StatementSummary(
        target,
        inputs,
        false,
        false,
        null,
        Map.of(),
        RowScope.ALL,
        false,
        null,
        targetFiles,
        Map.of(),
        false,
        new OrderingNames(List.of(), List.of(), !targetFiles.locations().isEmpty()));
  }

  /** Returns the summary without the inputs that are implied only by names that {@code isTable}. */
  public StatementSummary resolveImpliedInputs(Predicate<String> isTable) {
    Set<String> unread = new HashSet<>(impliedInputs.values());
    impliedInputs.forEach(
        (name, input) -> {
          if (!isTable.test(name) || input.equals(target)) {
            unread.remove(input);
          }
        });
    return new StatementSummary(
        target,
        inputs.stream().filter(input -> !unread.contains(input)).toList(),
        isDrop,
        createsView,
        newName,
        readScopes,
        writeScope,
        keepsRows,
        overwrite,
        targetFiles,
        Map.of(),
        isRefresh,
        ordering);
  }

  /** The input of a statement that lists the catalog. No table can have this name. */
  public static final String CATALOG_LISTING = "$catalog";
}
