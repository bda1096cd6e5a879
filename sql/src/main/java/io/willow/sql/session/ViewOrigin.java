package io.willow.sql.session;

import io.willow.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a temporary view read when it was created, which fixes the columns of its stars. */
public final class ViewOrigin {
  private final QueryNode query;
  private final List<String> columnAliases;
  private final Map<String, ParsedQuery> views;
  private final Supplier<List<ViewColumns.Change>> laterChanges;
  private final Supplier<@Nullable List<String>> pinnedNames;
  private final BooleanSupplier isProbed;

  /** Holds the result of {@link #computeColumnNames}, which may be null, once it is known. */
  private final List<@Nullable List<String>> columnNames = new ArrayList<>(1);

  ViewOrigin(
      QueryNode query,
      List<String> columnAliases,
      Map<String, ParsedQuery> views,
      Supplier<List<ViewColumns.Change>> laterChanges,
      Supplier<@Nullable List<String>> pinnedNames,
      BooleanSupplier isProbed) {
    this.pinnedNames = pinnedNames;
    this.isProbed = isProbed;
    this.query = query;
    this.columnAliases = columnAliases;
    this.views = views;
    this.laterChanges = laterChanges;
  }

  /** Returns the view's query without its column list. */
  public QueryNode getQuery() {
    return query;
  }

  /** Is empty under {@link ViewColumns#formatProbe}, which needs the names of the query itself. */
  public List<String> getColumnAliases() {
    return isProbed.getAsBoolean() ? List.of() : columnAliases;
  }

  public @Nullable List<String> findPinnedNames() {
    return pinnedNames.get();
  }

  /** Calls {@code binder} only once, or each view of a chain would double the statement's work. */
  public @Nullable List<String> computeColumnNames(Supplier<@Nullable List<String>> binder) {
    if (columnNames.isEmpty()) {
      List<String> names = binder.get();
      columnNames.add(names);
    }
    return columnNames.getFirst();
  }

  /** Returns the temporary views that the query names, as they were defined then. */
  Map<String, ParsedQuery> getViews() {
    return views;
  }

  List<ViewColumns.Change> listLaterChanges() {
    return laterChanges.get();
  }
}
