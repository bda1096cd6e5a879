package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;

import io.willow.columnar.Field;
import io.willow.connect.plan.Frame.Column;
import io.willow.sql.binder.AggregationBinder;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode.InlineTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Drop;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Project;
import org.apache.spark.connect.proto.SubqueryAlias;
import org.apache.spark.connect.proto.ToDF;
import org.apache.spark.connect.proto.ToSchema;
import org.apache.spark.connect.proto.WithColumns;
import org.apache.spark.connect.proto.WithColumnsRenamed;

/** Translates the operations that add, drop or rename columns. */
record Projections(RelationTranslator relations, FrameBinder binder) {
  Frame translateProject(Project project) {
    return project.hasInput()
        ? relations.bindWithDroppedColumns(project.getInput(), input -> selectItems(input, project))
        : selectItems(binder.bindRelation(new InlineTable(NO_SPAN, List.of(Syntax.NULL))), project);
  }

  private Frame selectItems(Frame input, Project project) {
    return binder.project(
        input, binder.createTranslator(input).translateItems(project.getExpressionsList()));
  }

  Frame translateWithColumns(WithColumns operation) {
    return relations.bindWithDroppedColumns(
        operation.getInput(), input -> addColumns(input, operation));
  }

  private Frame addColumns(Frame input, WithColumns operation) {
    Map<String, ExpressionNode> itemsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    List<ExpressionNode> addedItems = new ArrayList<>();
    for (Expression.Alias alias : operation.getAliasesList()) {
      String name = String.join(".", alias.getNameList());
      ExpressionNode value = binder.createTranslator(input).translateValue(alias.getExpr());
      if (AggregationBinder.hasAggregate(value)) {
        throw PlanErrors.createInvalid(
            "The value of column "
                + name
                + " has an aggregate function. Use agg(), or add over() with a window");
      }
      ExpressionNode item = Syntax.createAlias(value, name);
      if (itemsByName.put(name, item) != null) {
        throw PlanErrors.createInvalid("withColumns names the column " + name + " twice");
      }
      if (input.listOutputs().stream().noneMatch(column -> column.hasName(name))) {
        addedItems.add(item);
      }
    }
    List<ExpressionNode> keptItems =
        Lists.map(
            input.listOutputs(),
            column -> itemsByName.getOrDefault(column.getName(), column.toNode()));
    return keepJoinKeys(input, binder.project(input, Lists.concat(keptItems, addedItems)));
  }

  /** As in Spark, the keys of both inputs of a join with USING stay available. */
  private static Frame keepJoinKeys(Frame input, Frame result) {
    List<Column> keys = Lists.filter(input.columns, column -> column.named().requiresQualifier());
    // They come first in the expansion of a qualified star.
    return new Frame(
        result.binding, Lists.concat(keys, result.columns), result.droppedColumns, result.inputs);
  }

  @SuppressWarnings("deprecation") // Clients before 4.0 send a map.
  Frame translateRenames(WithColumnsRenamed operation) {
    Frame input = relations.translateRelation(operation.getInput());
    List<Map.Entry<String, String>> renames =
        Lists.concat(
            new TreeMap<>(operation.getRenameColumnsMapMap()).entrySet(),
            Lists.map(
                operation.getRenamesList(),
                rename -> Map.entry(rename.getColName(), rename.getNewColName())));
    List<Column> columns = new ArrayList<>(input.listOutputs());
    for (Map.Entry<String, String> rename : renames) {
      columns.replaceAll(
          column -> column.hasName(rename.getKey()) ? column.rename(rename.getValue()) : column);
    }
    return keepJoinKeys(input, input.withColumns(columns));
  }

  Frame translateNames(ToDF operation) {
    Frame input = relations.translateRelation(operation.getInput());
    List<Column> outputs = input.listOutputs();
    if (outputs.size() != operation.getColumnNamesCount()) {
      throw PlanErrors.createInvalid(
          "toDF got %d names for %d columns"
              .formatted(operation.getColumnNamesCount(), outputs.size()));
    }
    return input.withColumns(
        IntStream.range(0, outputs.size())
            .mapToObj(index -> outputs.get(index).rename(operation.getColumnNames(index)))
            .toList());
  }

  /** As in Spark, a column that does not exist is ignored. */
  Frame translateDrop(Drop drop) {
    Frame input = relations.translateRelation(drop.getInput());
    Set<Object> droppedIds = new HashSet<>();
    for (String name : drop.getColumnNamesList()) {
      Lists.filter(input.listOutputs(), column -> column.hasName(name))
          .forEach(column -> droppedIds.add(column.id()));
    }
    for (Expression expression : drop.getColumnsList()) {
      findColumns(input, expression).forEach(column -> droppedIds.add(column.id()));
    }
    return input.withColumns(
        Lists.filter(input.columns, column -> !droppedIds.contains(column.id())));
  }

  /** Returns nothing unless {@code expression} is a column's name. */
  private List<Column> findColumns(Frame input, Expression expression) {
    Expression.UnresolvedAttribute attribute = expression.getUnresolvedAttribute();
    List<String> parts;
    if (expression.hasUnresolvedAttribute()) {
      parts = ColumnReferences.splitName(attribute.getUnparsedIdentifier());
    } else if (expression.hasExpressionString()
        && binder.index().getParsedNode(expression) instanceof ExpressionNode.ColumnName name) {
      parts = name.parts();
    } else {
      return List.of();
    }
    if (attribute.hasPlanId()) {
      Column column =
          new ColumnReferences(List.of(input), null).findColumn(attribute.getPlanId(), parts);
      return column == null ? List.of() : List.of(column);
    }
    List<Column> columns = input.findColumns(parts.subList(0, parts.size() - 1), parts.getLast());
    if (columns.size() > 1) {
      throw PlanErrors.createInvalid("Column " + String.join(".", parts) + " is ambiguous");
    }
    return columns;
  }

  Frame translateAlias(SubqueryAlias alias) {
    Frame input = relations.translateRelation(alias.getInput());
    String qualifier =
        String.join(".", Lists.concat(alias.getQualifierList(), List.of(alias.getAlias())));
    return new Frame(
        input.binding,
        Lists.map(input.listOutputs(), column -> column.withQualifier(qualifier)),
        List.of(),
        List.of(input));
  }

  /** Matches columns and struct fields by name, and casts as an assignment to a table does. */
  Frame translateSchema(ToSchema operation) {
    Frame input = relations.translateRelation(operation.getInput());
    List<ExpressionNode> items = new ArrayList<>();
    for (Field field :
        ProtoTypes.toDataType(operation.getSchema(), binder.index().settings).children()) {
      ExpressionNode value = Syntax.NULL;
      if (!input.findColumns(List.of(), field.name()).isEmpty()) {
        Column column = input.getColumn(field.name());
        value = StructShapes.conformValue(column.toNode(), column.getType(), field.type());
      }
      items.add(
          Syntax.createAlias(
              new ExpressionNode.Assignment(NO_SPAN, value, field, null, /* byName= */ true),
              field.name()));
    }
    return binder.project(input, items);
  }
}
