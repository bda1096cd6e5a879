package io.willow.plan.node;

import io.willow.columnar.Field;
import io.willow.columnar.sort.SortColumn;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.function.ScalarFunction;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Formats plans for EXPLAIN and for job details. {@code #n} is the input column at index n. */
public final class PlanPrinter {
  private PlanPrinter() {}

  public static String formatPlan(JobPlan plan) {
    return plan.stages().stream()
        .map(stage -> "Stage " + stage.id() + "\n" + formatStage(stage).indent(2))
        .collect(Collectors.joining());
  }

  public static String formatStage(Stage stage) {
    String output =
        switch (stage.output()) {
          case StageOutput.Hash hash -> "hash " + hash.keys();
          case StageOutput.Range range ->
              "range " + formatKeys(range.keys()) + " bounds=stage " + range.bounds().stageId();
          case StageOutput.Single _ -> "single";
          case StageOutput.Table table -> "table " + table.schema().names();
          case StageOutput.Result _ -> "result";
        };
    return "Output " + output + "\n" + formatTree(stage.root());
  }

  private static String formatTree(PlanNode node) {
    return (node.getClass().getSimpleName() + " " + formatDetails(node)).strip()
        + "\n"
        + node.inputs().stream()
            .map(input -> formatTree(input).indent(2))
            .collect(Collectors.joining());
  }

  private static String formatDetails(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan ->
          scan.table()
              + " "
              + scan.columns().stream().map(Field::name).map(FieldMapping::formatPath).toList()
              + (scan.filters().isEmpty() ? "" : " filters=" + formatExpressions(scan.filters()))
              + (scan.sampled() ? " sampled" : "");
      case PlanNode.Exchange exchange ->
          "stage " + exchange.stageId() + (exchange.broadcast() ? " broadcast" : "");
      case PlanNode.Values values -> values.rows().size() + " rows";
      case PlanNode.Filter filter -> formatExpression(filter.predicate());
      case PlanNode.Project project -> formatExpressions(project.expressions());
      case PlanNode.Expand expand -> expand.projections().size() + " projections";
      case PlanNode.Aggregate aggregate ->
          aggregate.step()
              + " keys="
              + aggregate.keys()
              + " "
              + aggregate.calls().stream().map(PlanPrinter::formatAggregate).toList();
      case PlanNode.SortedAggregate aggregate ->
          "keys="
              + aggregate.keys()
              + " "
              + aggregate.calls().stream().map(PlanPrinter::formatAggregate).toList();
      case PlanNode.Join join ->
          join.joinType()
              + " "
              + join.probeKeys()
              + "="
              + join.buildKeys()
              + (join.residual() == null ? "" : " residual=" + formatExpression(join.residual()))
              + " output="
              + join.outputColumns();
      case PlanNode.BloomBuild build -> build.wordCount() + " words";
      case PlanNode.BloomFilter filter -> filter.keys().toString();
      case PlanNode.Sort sort ->
          formatKeys(sort.keys())
              + (sort.presortedKeyCount() > 0 ? " presorted=" + sort.presortedKeyCount() : "")
              + (sort.breaksTies() ? "" : " ties=any");
      case PlanNode.TopN top ->
          formatKeys(top.keys()) + " limit=" + top.limit() + " offset=" + top.offset();
      case PlanNode.PartitionTopN top ->
          (top.partial() ? "PARTIAL " : "")
              + formatKeys(top.keys())
              + " "
              + top.ranking()
              + "<="
              + top.limit();
      case PlanNode.KeySample sample ->
          (sample.partial() ? "PARTIAL " : "") + formatKeys(sample.keys());
      case PlanNode.Window window ->
          "partition="
              + window.partitionKeys()
              + " order="
              + formatKeys(window.orderKeys())
              + " "
              + window.calls().stream()
                  .map(
                      call ->
                          call.aggregate() == null
                              ? call.function().name()
                              : formatAggregate(call.aggregate()))
                  .toList();
      case PlanNode.Segment segment ->
          formatKeys(segment.keys()) + " ranges=" + segment.rangeCount();
      case PlanNode.SortedLookup lookup -> "#" + lookup.key();
      case PlanNode.Explode explode -> "#" + explode.column() + (explode.outer() ? " outer" : "");
      case PlanNode.UserCall call ->
          call.function().name()
              + call.arguments()
              + (call.guardColumn() == PlanNode.UserCall.NO_GUARD
                  ? ""
                  : " if #" + call.guardColumn())
              + (call.function().isDeterministic() ? "" : " nondeterministic");
      case PlanNode.Limit limit -> limit.limit() + " offset=" + limit.offset();
      case PlanNode.Union _ -> "";
    };
  }

  private static String formatAggregate(AggregateCall call) {
    return call.function()
        + formatExpressions(call.arguments())
        + (call.filterColumn() == AggregateCall.NO_FILTER ? "" : " FILTER #" + call.filterColumn())
        + (call.hasFilterValue() ? "=" + call.filterValue() : "");
  }

  private static String formatKeys(List<SortColumn> keys) {
    return keys.stream()
        .map(
            key ->
                "#"
                    + key.column()
                    + (key.descending() ? " DESC" : "")
                    + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
        .toList()
        .toString();
  }

  private static String formatExpressions(List<? extends Expression> expressions) {
    return appendExpressions(new StringBuilder(), expressions).toString();
  }

  private static String formatExpression(Expression expression) {
    return appendExpression(new StringBuilder(), expression).toString();
  }

  private static StringBuilder appendExpressions(
      StringBuilder text, List<? extends Expression> expressions) {
    text.append('(');
    for (int index = 0; index < expressions.size(); index++) {
      appendExpression(index == 0 ? text : text.append(", "), expressions.get(index));
    }
    return text.append(')');
  }

  private static StringBuilder appendExpression(StringBuilder text, Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference column -> text.append('#').append(column.index());
      case Expression.Literal literal ->
          text.append(
              switch (literal.value()) {
                case null -> "NULL";
                case String string -> "'" + string + "'";
                case byte[] bytes -> "X'" + HexFormat.of().formatHex(bytes) + "'";
                case Object value -> value.toString();
              });
      case Expression.Call call ->
          appendExpressions(
              text.append(call.function() == ScalarFunction.CAST ? call.type() : call.function()),
              call.arguments());
    };
  }
}
