package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;
import static io.willow.connect.plan.Syntax.createCall;
import static io.willow.connect.plan.Syntax.createLong;

import com.google.protobuf.Message;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.ViewOutputs;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import io.willow.sql.syntax.RelationNode.TableFunction;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.apache.spark.connect.proto.Hint;
import org.apache.spark.connect.proto.Range;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.UnresolvedTableValuedFunction;
import org.jspecify.annotations.Nullable;

/**
 * Translates a DataFrame from its leaves upward, binding each operation before the next.
 *
 * @param ignoredCaches the hidden views of cached DataFrames that are to be evaluated
 */
record RelationTranslator(FrameBinder binder, List<String> ignoredCaches) {
  RelationTranslator(FrameBinder binder) {
    this(binder, List.of());
  }

  BoundRelation translateOutputs(Relation relation) {
    Frame frame = translateRelation(relation);
    BoundRelation outputs = frame.selectOutputs();
    return Annotation.VIEW_COLUMNS.findValue(relation) instanceof String names
        ? new BoundRelation(
            NO_SPAN,
            ViewOutputs.selectColumns((BoundQuery) outputs.binding(), Annotation.splitNames(names)))
        : outputs;
  }

  Frame translateRelation(Relation occurrence) {
    Relation relation = binder.index().getFirstOccurrence(occurrence);
    Frame frame = translateCached(relation);
    return relation.getCommon().hasPlanId()
        ? frame.withPlanId(relation.getCommon().getPlanId())
        : frame;
  }

  private Frame translateCached(Relation relation) {
    Frame frame;
    try {
      frame = binder.binder().bindRepeatably(() -> translateShared(relation), Frame::selectOutputs);
    } catch (WillowException error) {
      // A program may archive its input once it has cached the rows.
      if (error.code() == ErrorCode.FILE_NOT_FOUND
          && findCachedRows(relation) instanceof BoundRelation stored) {
        return CachedRows.createFrame((BoundQuery) stored.binding());
      }
      throw error;
    }
    BoundRelation stored = findCachedRows(relation);
    if (stored == null && Annotation.WAS_CACHED.findValue(relation) == null) {
      return frame;
    }
    Frame copy =
        stored == null ? frame : CachedRows.replaceRows(frame, (BoundQuery) stored.binding());
    return new Frame(
        (BoundQuery) binder.binder().inheritRandomValues(copy.toNode(), frame.toNode()).binding(),
        copy.columns,
        copy.droppedColumns,
        copy.inputs,
        copy.planId);
  }

  private @Nullable BoundRelation findCachedRows(Relation relation) {
    return binder.index().findCachedName(relation) instanceof String name
            && !ignoredCaches.contains(name)
        ? binder.binder().findCachedRows(name)
        : null;
  }

  /** Like the references to a CTE, the uses of one DataFrame must give the same rows. */
  private Frame translateShared(Relation relation) {
    return binder.index().isRepeated(relation) && binder.outer() == null
        ? binder
            .binder()
            .bindDefinition(binder.index().getSpan(relation), () -> translateOperation(relation))
        : translateOperation(relation);
  }

  /**
   * Applies {@code operation}, which can name {@code _metadata} or the dropped columns of {@code
   * input}. A cache lacks those, so as in Spark such an operation does not read it.
   */
  Frame bindWithDroppedColumns(Relation input, UnaryOperator<Frame> operation) {
    Frame frame = translateRelation(input);
    try {
      return operation.apply(frame);
    } catch (WillowException error) {
      if (!(findNearestCache(input) instanceof String name)) {
        throw error;
      }
      return new RelationTranslator(binder, Lists.concat(ignoredCaches, List.of(name)))
          .bindWithDroppedColumns(input, operation);
    }
  }

  private @Nullable String findNearestCache(Relation input) {
    if (binder.index().findCachedName(input) instanceof String name
        && !ignoredCaches.contains(name)) {
      return name;
    }
    List<Message> inputs =
        Messages.listChildren(input).stream()
            .flatMap(operation -> Messages.listChildren(operation).stream())
            .filter(Relation.class::isInstance)
            .toList();
    return inputs.size() == 1 || input.hasWithRelations()
        ? findNearestCache((Relation) inputs.getFirst())
        : null;
  }

  private Frame translateOperation(Relation relation) {
    if (PlanIndex.isSql(relation)) {
      return binder.bindRelation((RelationNode) binder.index().getParsedNode(relation));
    }
    Projections projections = new Projections(this, binder);
    RowSelections rows = new RowSelections(this, binder);
    Combinations combinations = new Combinations(this, binder);
    Aggregations aggregations = new Aggregations(this, binder);
    MissingValues missingValues = new MissingValues(this, binder);
    Statistics statistics = new Statistics(this, binder);
    return switch (relation.getRelTypeCase()) {
      case READ -> combinations.concatenateByName(binder.index().getReadTables(relation));
      case LOCAL_RELATION ->
          new LocalRows(binder)
              .bindRows(
                  new Sources(binder.index().settings).readLocalRows(relation.getLocalRelation()));
      case CACHED_REMOTE_RELATION ->
          Checkpoint.parseId(relation.getCachedRemoteRelation().getRelationId())
              .restoreFrame(
                  binder.bindRelation(binder.index().getReadTables(relation).getFirst()), binder);
      case COLLECT_METRICS -> translateRelation(relation.getCollectMetrics().getInput());
      case RANGE -> translateRange(relation.getRange());
      case UNRESOLVED_TABLE_VALUED_FUNCTION ->
          binder.bindRelation(
              translateTableFunction(
                  relation.getUnresolvedTableValuedFunction(), binder.createTranslator()));
      case WITH_RELATIONS -> translateRelation(relation.getWithRelations().getRoot());
      // Willow chooses partitions and join methods from the data's sizes.
      case HINT ->
          translateLayout(relation.getHint().getInput(), choosesPartitions(relation.getHint()));
      case REPARTITION ->
          translateLayout(
              relation.getRepartition().getInput(),
              relation.getRepartition().getNumPartitions() == 1);
      case REPARTITION_BY_EXPRESSION ->
          translateLayout(relation.getRepartitionByExpression().getInput(), true);
      case PROJECT -> projections.translateProject(relation.getProject());
      case WITH_COLUMNS -> projections.translateWithColumns(relation.getWithColumns());
      case WITH_COLUMNS_RENAMED -> projections.translateRenames(relation.getWithColumnsRenamed());
      case TO_DF -> projections.translateNames(relation.getToDf());
      case DROP -> projections.translateDrop(relation.getDrop());
      case SUBQUERY_ALIAS -> projections.translateAlias(relation.getSubqueryAlias());
      case TO_SCHEMA -> projections.translateSchema(relation.getToSchema());
      case FILTER -> rows.translateFilter(relation.getFilter());
      case SORT -> rows.translateSort(relation.getSort());
      case LIMIT -> rows.translateLimit(relation);
      case OFFSET ->
          binder.limit(
              translateRelation(relation.getOffset().getInput()),
              null,
              createLong(relation.getOffset().getOffset()));
      case DEDUPLICATE -> rows.translateDeduplicate(relation.getDeduplicate());
      case SAMPLE -> rows.translateSample(relation.getSample());
      case SAMPLE_BY -> rows.translateStratifiedSample(relation.getSampleBy());
      case JOIN -> combinations.translateJoin(relation.getJoin());
      case LATERAL_JOIN -> combinations.translateLateralJoin(relation.getLateralJoin());
      case SET_OP -> combinations.translateSetOperation(relation.getSetOp());
      case AGGREGATE -> aggregations.translateAggregate(relation.getAggregate(), null, List.of());
      case UNPIVOT -> aggregations.translateUnpivot(relation.getUnpivot());
      case FILL_NA -> missingValues.translateFill(relation.getFillNa());
      case DROP_NA -> missingValues.translateDrop(relation.getDropNa());
      case REPLACE -> missingValues.translateReplace(relation.getReplace());
      case DESCRIBE -> statistics.translateDescribe(relation.getDescribe());
      case SUMMARY -> statistics.translateSummary(relation.getSummary());
      case COV -> statistics.translateCovariance(relation.getCov());
      case CORR -> statistics.translateCorrelation(relation.getCorr());
      case APPROX_QUANTILE -> statistics.translateQuantiles(relation.getApproxQuantile());
      case FREQ_ITEMS -> statistics.translateFrequentItems(relation.getFreqItems());
      default -> throw PlanErrors.createUnsupported(relation.getRelTypeCase());
    };
  }

  /**
   * With {@code choosesPartitions}, a user function could rely on which rows Spark keeps together.
   */
  private Frame translateLayout(Relation input, boolean choosesPartitions) {
    Frame frame = translateRelation(input);
    return choosesPartitions ? binder.markRepartitioned(frame) : frame;
  }

  private static boolean choosesPartitions(Hint hint) {
    return hint.getName().matches("(?i)coalesce|repartition(_by_range)?|rebalance")
        && hint.getParametersList().stream()
            .anyMatch(
                parameter ->
                    !parameter.getLiteral().hasInteger()
                        || parameter.getLiteral().getInteger() == 1);
  }

  private Frame translateRange(Range range) {
    return binder.bindRelation(
        new TableFunction(
            NO_SPAN,
            createCall(
                "range",
                createLong(range.getStart()),
                createLong(range.getEnd()),
                createLong(range.getStep()))));
  }

  TableFunction translateTableFunction(
      UnresolvedTableValuedFunction function, ExpressionTranslator expressions) {
    return new TableFunction(
        NO_SPAN,
        new FunctionCall(
            binder.index().getSpan(function),
            function.getFunctionName().toLowerCase(Locale.ROOT),
            expressions.translateValues(function.getArgumentsList())));
  }
}
