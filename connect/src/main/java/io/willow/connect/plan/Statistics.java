package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;
import static io.willow.connect.plan.Syntax.createAlias;
import static io.willow.connect.plan.Syntax.createCall;
import static io.willow.connect.plan.Syntax.createCast;
import static io.willow.connect.plan.Syntax.createDouble;
import static io.willow.connect.plan.Syntax.createOperation;
import static io.willow.connect.plan.Syntax.createString;

import io.willow.columnar.DataType;
import io.willow.connect.plan.Frame.Column;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.GroupBy;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.JoinKind;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.spark.connect.proto.StatApproxQuantile;
import org.apache.spark.connect.proto.StatCorr;
import org.apache.spark.connect.proto.StatCov;
import org.apache.spark.connect.proto.StatDescribe;
import org.apache.spark.connect.proto.StatFreqItems;
import org.apache.spark.connect.proto.StatSummary;

/** Translates describe, summary and the operations of {@code df.stat}. */
record Statistics(RelationTranslator relations, FrameBinder binder) {
  private static final List<String> DESCRIBE_STATISTICS =
      List.of("count", "mean", "stddev", "min", "max");
  private static final List<String> SUMMARY_STATISTICS =
      List.of("count", "mean", "stddev", "min", "25%", "50%", "75%", "max");
  private static final double DEFAULT_SUPPORT = 0.01;

  Frame translateDescribe(StatDescribe describe) {
    Frame input = relations.translateRelation(describe.getInput());
    return summarizeColumns(input, input.getColumns(describe.getColsList()), DESCRIBE_STATISTICS);
  }

  Frame translateSummary(StatSummary summary) {
    Frame input = relations.translateRelation(summary.getInput());
    return summarizeColumns(
        input,
        input.listOutputs(),
        summary.getStatisticsCount() == 0 ? SUMMARY_STATISTICS : summary.getStatisticsList());
  }

  /** Computes all statistics in one row, and then gives each a row of its own. */
  private Frame summarizeColumns(Frame input, List<Column> candidates, List<String> statistics) {
    List<Column> columns =
        Lists.filter(
            candidates,
            column -> column.getType().isNumeric() || column.getType().equals(DataType.VARCHAR));
    List<ExpressionNode> measures =
        new ArrayList<>(List.of(createCall("count", Syntax.createLong(1))));
    for (String statistic : statistics) {
      columns.forEach(
          column -> measures.add(createCast(createMeasure(statistic, column), DataType.VARCHAR)));
    }
    Frame totals = binder.project(input, measures);
    List<ExpressionNode> cells =
        new ArrayList<>(List.of(Syntax.createConstant(statistics.size(), DataType.INTEGER)));
    for (int row = 0; row < statistics.size(); row++) {
      cells.addAll(List.of(Syntax.createLong(row), createString(statistics.get(row))));
      int first = 1 + row * columns.size();
      totals
          .columns
          .subList(first, first + columns.size())
          .forEach(cell -> cells.add(cell.toNode()));
    }
    List<String> names =
        Lists.concat(List.of("$row", "summary"), Lists.map(columns, Column::getName));
    Frame rows =
        binder.project(
            totals, List.of(new ExpressionNode.Alias(NO_SPAN, createCall("stack", cells), names)));
    return binder
        .sort(rows, List.of(SortItem.createAscending(rows.columns.getFirst().toNode())))
        .withColumns(rows.columns.subList(1, names.size()));
  }

  private static ExpressionNode createMeasure(String statistic, Column column) {
    ExpressionNode value = column.toNode();
    ExpressionNode number =
        column.getType().isNumeric()
            ? value
            : new ExpressionNode.Cast(NO_SPAN, value, DataType.DOUBLE, /* isTry= */ true);
    String name = statistic.toLowerCase(Locale.ROOT);
    if (name.matches("\\d{1,3}(\\.\\d+)?%")) {
      return createCall(
          "percentile_approx",
          number,
          createDouble(Double.parseDouble(name.replace("%", "")) / 100));
    }
    return switch (name) {
      case "count", "min", "max", "approx_count_distinct" -> createCall(name, value);
      case "mean", "stddev" -> createCall(name, number);
      case "count_distinct" ->
          new ExpressionNode.FunctionCall(
              NO_SPAN, "count", List.of(value), true, null, List.of(), false);
      default -> throw PlanErrors.createInvalid(statistic + " is not a statistic of summary");
    };
  }

  Frame translateCovariance(StatCov operation) {
    Frame input = relations.translateRelation(operation.getInput());
    ExpressionNode value =
        createCall(
            "covar_samp",
            readNumber(input, operation.getCol1()),
            readNumber(input, operation.getCol2()));
    return binder.project(
        input, List.of(createAlias(createCall("coalesce", value, createDouble(0)), "cov")));
  }

  Frame translateCorrelation(StatCorr operation) {
    if (operation.hasMethod() && !operation.getMethod().equals("pearson")) {
      throw PlanErrors.createUnsupported("The correlation method " + operation.getMethod());
    }
    Frame input = relations.translateRelation(operation.getInput());
    ExpressionNode value =
        createCall(
            "corr", readNumber(input, operation.getCol1()), readNumber(input, operation.getCol2()));
    return binder.project(
        input,
        List.of(createAlias(createCall("coalesce", value, createDouble(Double.NaN)), "corr")));
  }

  /** As in Spark's {@code cov} and {@code corr}, NULL counts as 0. */
  private static ExpressionNode readNumber(Frame input, String name) {
    return createCall(
        "coalesce",
        createCast(getNumericColumn(input, name).toNode(), DataType.DOUBLE),
        createDouble(0));
  }

  private static Column getNumericColumn(Frame input, String name) {
    Column column = input.getColumn(name);
    if (!column.getType().isNumeric()) {
      throw PlanErrors.createInvalid(
          "Column " + name + " has the type " + column.getType() + ", which is not numeric");
    }
    return column;
  }

  /** The quantiles are exact, so every relative error is met. */
  Frame translateQuantiles(StatApproxQuantile operation) {
    Frame input = relations.translateRelation(operation.getInput());
    ExpressionNode probabilities =
        createCall("array", Lists.map(operation.getProbabilitiesList(), Syntax::createDouble));
    List<ExpressionNode> quantiles = new ArrayList<>();
    for (String name : operation.getColsList()) {
      ExpressionNode value =
          createCast(MissingValues.replaceNaN(getNumericColumn(input, name)), DataType.DOUBLE);
      quantiles.add(
          createCall(
              "coalesce",
              createCall("percentile_approx", value, probabilities),
              createCall("array")));
    }
    return binder.project(
        input, List.of(createAlias(createCall("array", quantiles), "approx_quantile")));
  }

  /** Counts exactly, so the result has no false positives. Each column reads the input again. */
  Frame translateFrequentItems(StatFreqItems operation) {
    double support = operation.hasSupport() ? operation.getSupport() : DEFAULT_SUPPORT;
    return operation.getColsList().stream()
        .map(
            name ->
                findFrequentItems(relations.translateRelation(operation.getInput()), name, support))
        .reduce(
            (left, right) ->
                binder.bindRelation(
                    new JoinedRelation(
                        NO_SPAN,
                        JoinKind.INNER,
                        left.toNode(),
                        right.toNode(),
                        false,
                        false,
                        List.of(),
                        null)))
        .orElseThrow(() -> PlanErrors.createInvalid("freqItems needs at least one column"));
  }

  private Frame findFrequentItems(Frame input, String name, double support) {
    ExpressionNode item = input.getColumn(name).toNode();
    ExpressionNode total =
        new ExpressionNode.Over(
            NO_SPAN,
            createCall("sum", createCall("count", Syntax.createLong(1))),
            new WindowDefinition.Specification(null, List.of(), List.of(), null));
    ExpressionNode isFrequent =
        createOperation(
            Operator.GREATER_THAN_OR_EQUAL,
            createCall("count", Syntax.createLong(1)),
            createOperation(Operator.MULTIPLY, total, createDouble(support)));
    Frame items =
        binder.bindRelation(
            new Select(
                NO_SPAN,
                false,
                List.of(item),
                input.toNode(),
                null,
                new GroupBy(List.of(item), List.of()),
                null,
                Map.of(),
                isFrequent));
    // Inside a struct, NULL is collected too.
    ExpressionNode field = Syntax.createString("item");
    ExpressionNode structs =
        createCall(
            "collect_list", createCall("named_struct", field, items.columns.getFirst().toNode()));
    return binder.project(
        items,
        List.of(
            createAlias(createOperation(Operator.SUBSCRIPT, structs, field), name + "_freqItems")));
  }
}
