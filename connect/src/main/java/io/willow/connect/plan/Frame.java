package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.BoundColumn;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A DataFrame that has been bound, with the lineage by which plan ids find its columns. */
final class Frame {
  /** {@code id} stays the same while a column passes through operations unchanged. */
  record Column(Object id, NamedColumn named) {
    static Column createNew(NamedColumn named) {
      return new Column(new Object(), named);
    }

    String getName() {
      return named.name();
    }

    DataType getType() {
      return named.value().type();
    }

    boolean hasName(String name) {
      return named.name().equalsIgnoreCase(name);
    }

    ExpressionNode toNode() {
      return new BoundColumn(NO_SPAN, named.name(), named.value());
    }

    Column rename(String name) {
      return createNew(new NamedColumn("", name, named.value()));
    }

    Column withQualifier(String qualifier) {
      return new Column(id, new NamedColumn(qualifier, named.name(), named.value()));
    }
  }

  /** Supplies the rows and their order. Its own names do not apply. */
  final BoundQuery binding;

  /** Includes the inputs' key columns of a join with USING, which need a qualifier or plan id. */
  final List<Column> columns;

  /** What projections have left out, latest first. As in Spark, a filter or sort can use them. */
  final List<Column> droppedColumns;

  final List<Frame> inputs;
  final @Nullable Long planId;

  Frame(BoundQuery binding, List<Column> columns, List<Column> droppedColumns, List<Frame> inputs) {
    this(binding, columns, droppedColumns, inputs, null);
  }

  Frame(
      BoundQuery binding,
      List<Column> columns,
      List<Column> droppedColumns,
      List<Frame> inputs,
      @Nullable Long planId) {
    this.binding = binding;
    this.columns = columns;
    this.droppedColumns = droppedColumns;
    this.inputs = inputs;
    this.planId = planId;
  }

  Frame withPlanId(long id) {
    return new Frame(binding, columns, droppedColumns, planId == null ? inputs : List.of(this), id);
  }

  /** Returns the same columns of other rows, which were derived from this frame's. */
  Frame withRows(BoundQuery rows) {
    return new Frame(rows, columns, droppedColumns, List.of(this));
  }

  /** Returns a projection to {@code outputs}, whose values {@code rows} has beside this frame's. */
  Frame withColumns(BoundQuery rows, List<Column> outputs) {
    Set<Column> kept = Set.copyOf(outputs);
    return new Frame(
        rows,
        outputs,
        Lists.concat(Lists.filter(columns, column -> !kept.contains(column)), droppedColumns),
        List.of(this));
  }

  Frame withColumns(List<Column> outputs) {
    return withColumns(binding, outputs);
  }

  /** Returns this frame as a filter or sort sees it. A column hides dropped ones of its name. */
  Frame restoreDroppedColumns() {
    List<Column> all = new ArrayList<>(columns);
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(Lists.map(columns, Column::getName));
    Set<String> visibleNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    visibleNames.addAll(names);
    for (Column column : droppedColumns) {
      NamedColumn named = column.named();
      boolean isHidden = !names.add(named.name());
      all.add(
          new Column(
              column.id(),
              new NamedColumn(
                  visibleNames.contains(named.name()) && isQualifiedNameTaken(named)
                      ? ""
                      : named.qualifier(),
                  named.name(),
                  named.value(),
                  isHidden)));
    }
    return new Frame(binding, all, List.of(), inputs, planId);
  }

  private boolean isQualifiedNameTaken(NamedColumn dropped) {
    return columns.stream()
        .anyMatch(
            column ->
                column.hasName(dropped.name())
                    && column.named().qualifier().equals(dropped.qualifier()));
  }

  /** Returns the columns of {@code *}. */
  List<Column> listOutputs() {
    return Lists.filter(columns, column -> !column.named().requiresQualifier());
  }

  List<Field> listFields() {
    return Lists.map(listOutputs(), column -> new Field(column.getName(), column.getType()));
  }

  /** Returns the columns that {@code qualifier.name} can mean, which have different values. */
  List<Column> findColumns(List<String> qualifier, String name) {
    List<Column> matches = new ArrayList<>();
    for (Column column : columns) {
      if (column.hasName(name)
          && column.named().matchesQualifier(String.join(".", qualifier))
          && matches.stream()
              .noneMatch(other -> other.named().value().equals(column.named().value()))) {
        matches.add(column);
      }
    }
    return matches;
  }

  /** Returns the column that a name of the client's, which may be quoted or qualified, means. */
  Column getColumn(String name) {
    List<Column> matches = findColumns(List.of(), name);
    if (matches.isEmpty()) {
      List<String> parts = ColumnReferences.splitName(name);
      matches = findColumns(parts.subList(0, parts.size() - 1), parts.getLast());
    }
    if (matches.size() != 1) {
      throw PlanErrors.createInvalid(
          matches.isEmpty()
              ? "Column %s does not exist; available columns include %s"
                  .formatted(name, listOutputs().stream().map(Column::getName).limit(20).toList())
              : "Column " + name + " is ambiguous");
    }
    return matches.getFirst();
  }

  /** Returns all outputs if {@code names} is empty. */
  List<Column> getColumns(List<String> names) {
    return names.isEmpty() ? listOutputs() : Lists.map(names, this::getColumn);
  }

  BoundRelation toNode() {
    return new BoundRelation(
        NO_SPAN,
        new BoundQuery(binding.relation(), Lists.map(columns, Column::named), binding.order()));
  }

  /** Like {@link #toNode}, without the hidden keys of joins. */
  BoundRelation selectOutputs() {
    return new BoundRelation(
        NO_SPAN,
        new BoundQuery(
            binding.relation(), Lists.map(listOutputs(), Column::named), binding.order()));
  }

  QueryNode toQuery() {
    return QueryNode.Select.createAll(toNode());
  }
}
