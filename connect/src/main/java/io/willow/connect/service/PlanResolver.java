package io.willow.connect.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.connect.arrow.RowSet;
import io.willow.connect.plan.Annotation;
import io.willow.connect.plan.Messages;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.SessionRecords;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.CollectMetrics;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StatCrosstab;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before a plan is logged, what depends on data: the columns of a pivot without values.
 * Each driver of the job then plans the same statement.
 */
record PlanResolver(SessionQueries queries, Session session, FrameRecorder recorder) {
  static final String MAX_PIVOT_VALUES = "spark.sql.pivotMaxValues";

  <T extends Message> T resolvePivots(T root) {
    Map<Relation, Relation> resolved = new HashMap<>();
    return Messages.replaceRelations(
        root,
        relation ->
            relation.hasCrosstab()
                || (relation.getAggregate().hasPivot()
                    && relation.getAggregate().getPivot().getValuesCount() == 0),
        relation ->
            resolved.computeIfAbsent(
                relation,
                _ -> relation.hasCrosstab() ? expandCrosstab(relation) : addPivotValues(relation)));
  }

  /** As in Spark, a DataFrame keeps the columns that its pivot has at first. */
  private Relation addPivotValues(Relation pivot) {
    Relation.Builder resolved = pivot.toBuilder();
    Aggregate.Pivot.Builder values = resolved.getAggregateBuilder().getPivotBuilder();
    String key = Annotation.PIVOT_VALUES.formatKey(pivot);
    if (SessionRecords.ANNOTATIONS.readRecords(queries.log()).get(key) instanceof String text) {
      values.mergeFrom(
          Messages.parseMessage(Aggregate.Pivot.parser(), Base64.getUrlDecoder().decode(text)));
      return resolved.build();
    }
    Aggregate.Pivot found =
        Aggregate.Pivot.newBuilder().addAllValues(queryPivotValues(pivot)).build();
    if (pivot.getCommon().hasPlanId()) {
      recorder.addRecords(
          queries.log(), Map.of(key, Base64.getUrlEncoder().encodeToString(found.toByteArray())));
    }
    values.mergeFrom(found);
    return resolved.build();
  }

  private List<Expression.Literal> queryPivotValues(Relation pivot) {
    int maxCount =
        Integer.parseInt(String.valueOf(SettingCalls.findValue(session, MAX_PIVOT_VALUES)));
    Relation.Builder distinct = Relation.newBuilder();
    distinct
        .getAggregateBuilder()
        .setInput(pivot.getAggregate().getInput())
        .setGroupType(Aggregate.GroupType.GROUP_TYPE_GROUPBY)
        .addGroupingExpressions(addAlias(pivot.getAggregate().getPivot().getCol(), "value"));
    Relation.Builder sorted = Relation.newBuilder();
    sorted.getSortBuilder().setInput(distinct).addOrderBuilder().setChild(createColumn("value"));
    RowSet values = queries.collectRows(PlanExecutor.limitRows(sorted.build(), maxCount + 1L));
    if (values.rows().size() > maxCount) {
      throw PlanErrors.createInvalid(
          "The pivot column has more than %d distinct values. List them, or raise %s"
              .formatted(maxCount, MAX_PIVOT_VALUES));
    }
    return Lists.map(
        values.rows(), row -> createLiteral(row.getFirst(), values.schema().field(0).type()));
  }

  private Relation expandCrosstab(Relation relation) {
    StatCrosstab crosstab = relation.getCrosstab();
    Relation.Builder pivot = Relation.newBuilder();
    pivot
        .getAggregateBuilder()
        .setInput(crosstab.getInput())
        .setGroupType(Aggregate.GroupType.GROUP_TYPE_PIVOT)
        .addGroupingExpressions(
            addAlias(
                createLabel(crosstab.getCol1()), crosstab.getCol1() + "_" + crosstab.getCol2()))
        .addAggregateExpressions(
            createCall("count", toExpression(createLiteral(1, DataType.INTEGER))))
        .getPivotBuilder()
        .setCol(createLabel(crosstab.getCol2()));
    Relation.Builder counts = relation.toBuilder();
    counts
        .getFillNaBuilder()
        .setInput(addPivotValues(pivot.build()))
        .addValues(createLiteral(0L, DataType.BIGINT));
    return counts.build();
  }

  private static Expression createLabel(String column) {
    return createCall(
        "coalesce",
        createCall("string", createColumn(column)),
        toExpression(createLiteral("null", DataType.VARCHAR)));
  }

  private static Expression createColumn(String name) {
    return Expression.newBuilder()
        .setUnresolvedAttribute(
            Expression.UnresolvedAttribute.newBuilder().setUnparsedIdentifier(name))
        .build();
  }

  private static Expression createCall(String name, Expression... arguments) {
    return Expression.newBuilder()
        .setUnresolvedFunction(
            Expression.UnresolvedFunction.newBuilder()
                .setFunctionName(name)
                .addAllArguments(List.of(arguments)))
        .build();
  }

  private static Expression addAlias(Expression value, String name) {
    return Expression.newBuilder()
        .setAlias(Expression.Alias.newBuilder().setExpr(value).addName(name))
        .build();
  }

  private static Expression toExpression(Expression.Literal literal) {
    return Expression.newBuilder().setLiteral(literal).build();
  }

  private static Expression.Literal createLiteral(@Nullable Object value, DataType type) {
    Expression.Literal.Builder literal = Expression.Literal.newBuilder();
    if (value == null) {
      literal.getNullBuilder().getNullBuilder();
      return literal.build();
    }
    switch (type.kind()) {
      case BOOLEAN -> literal.setBoolean((Boolean) value);
      case TINYINT, SMALLINT, INTEGER -> literal.setInteger((Integer) value);
      case BIGINT -> literal.setLong((Long) value);
      case FLOAT -> literal.setFloat((Float) value);
      case DOUBLE -> literal.setDouble((Double) value);
      case DECIMAL -> literal.getDecimalBuilder().setValue(((BigDecimal) value).toPlainString());
      case VARCHAR -> literal.setString((String) value);
      case BINARY -> literal.setBinary(ByteString.copyFrom((byte[]) value));
      case DATE -> literal.setDate((Integer) value);
      case TIMESTAMP -> literal.setTimestamp((Long) value);
      case TIMESTAMP_NTZ -> literal.setTimestampNtz((Long) value);
      default -> throw PlanErrors.createUnsupported("A pivot value or metric of type " + type);
    }
    return literal.build();
  }

  static List<Relation> listObservations(Plan plan) {
    return Messages.listMessages(plan).stream()
        .filter(Relation.class::isInstance)
        .map(Relation.class::cast)
        .filter(Relation::hasCollectMetrics)
        .distinct()
        .toList();
  }

  /** Computes the metrics of each observe() in {@code plan} by a query of its own. */
  List<ObservedMetrics> computeMetrics(Plan plan) {
    List<ObservedMetrics> results = new ArrayList<>();
    for (Relation observed : listObservations(plan)) {
      CollectMetrics metrics = observed.getCollectMetrics();
      Relation.Builder query = Relation.newBuilder();
      query
          .getAggregateBuilder()
          .setInput(metrics.getInput())
          .setGroupType(Aggregate.GroupType.GROUP_TYPE_GROUPBY)
          .addAllAggregateExpressions(metrics.getMetricsList());
      RowSet totals = queries.collectRows(query.build());
      ObservedMetrics.Builder result =
          ObservedMetrics.newBuilder()
              .setName(metrics.getName())
              .setPlanId(observed.getCommon().getPlanId());
      for (Field field : totals.schema().fields()) {
        result
            .addValues(
                createLiteral(totals.rows().getFirst().get(result.getKeysCount()), field.type()))
            .addKeys(field.name());
      }
      results.add(result.build());
    }
    return results;
  }
}
