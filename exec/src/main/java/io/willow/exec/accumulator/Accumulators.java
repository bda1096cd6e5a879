package io.willow.exec.accumulator;

import io.willow.columnar.DataType;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import java.util.List;

/** Creates the accumulator of an aggregate call. */
public final class Accumulators {
  private Accumulators() {}

  /** Returns an accumulator that takes the call's arguments as columns 0, 1 and so on. */
  public static Accumulator create(AggregateCall call, StateHeap heap, Scratch scratch) {
    if (call.stateForm() instanceof AggregateCall.StateForm form) {
      AggregateCall plain =
          new AggregateCall(
              call.function(),
              form.valueTypes().stream().map(type -> new ColumnReference(0, type)).toList(),
              AggregateCall.NO_FILTER,
              call.orderings());
      Accumulator inner = create(plain, heap, scratch);
      return switch (form.kind()) {
        case RETURNS_STATE -> new StateAccumulator(inner, false, scratch);
        case MERGES_STATES -> new StateAccumulator(inner, true, scratch);
        case MERGES_INTERMEDIATES -> new IntermediateAccumulator(inner);
      };
    }
    AggregateFunction function = call.function();
    List<DataType> types = call.getArgumentTypes();
    return switch (function) {
      case COUNT -> new CountAccumulator(scratch);
      case COUNT_DISTINCT ->
          throw new IllegalArgumentException("COUNT_DISTINCT has no accumulator");
      case COUNT_IF -> CountAccumulator.createConditional(scratch);
      case SUM, TRY_SUM, WRAPPING_SUM -> createSum(call, scratch);
      case AVG, TRY_AVG ->
          CountedAccumulator.createAverage(createSum(call, scratch), call, scratch);
      case FIRST, LAST ->
          call.orderings().isEmpty()
              ? createExtremum(types.getFirst(), function == AggregateFunction.LAST, heap, scratch)
              : new ExtremumByAccumulator(call, function == AggregateFunction.LAST, heap, scratch);
      case MIN, BOOL_AND -> createExtremum(types.getFirst(), false, heap, scratch);
      case MAX, BOOL_OR -> createExtremum(types.getFirst(), true, heap, scratch);
      case SINGLE_VALUE ->
          CountedAccumulator.createSingleValue(
              createExtremum(types.getFirst(), false, heap, scratch), scratch);
      case BIT_AND, BIT_OR, BIT_XOR -> new BitwiseAccumulator(function, types.getFirst(), scratch);
      case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP, COVAR_POP, COVAR_SAMP, CORR ->
          new MomentsAccumulator(function, types.size(), scratch);
      case MIN_BY, MAX_BY ->
          call.hasFixedSizeState()
              ? new WordExtremumByAccumulator(
                  types.getFirst(), function == AggregateFunction.MAX_BY, scratch)
              : new ExtremumByAccumulator(
                  call, function == AggregateFunction.MAX_BY, heap, scratch);
      case APPROX_COUNT_DISTINCT -> new HyperLogLogAccumulator(scratch);
      case COLLECT_LIST,
          COLLECT_SET,
          STRING_AGG,
          MEDIAN,
          PERCENTILE,
          PERCENTILE_APPROX,
          RANKED_PERCENTILE,
          RANKED_PERCENTILE_APPROX ->
          new CollectingAccumulator(call, heap, scratch);
    };
  }

  private static SumAccumulator createSum(AggregateCall call, Scratch scratch) {
    DataType type = call.getArgumentTypes().getFirst();
    return switch (type.physicalType()) {
      case FLOAT, DOUBLE -> new FloatSumAccumulator(scratch);
      case INT128 -> new DecimalSumAccumulator(call, scratch);
      default -> new IntegerSumAccumulator(call, scratch);
    };
  }

  private static Accumulator createExtremum(
      DataType type, boolean isMax, StateHeap heap, Scratch scratch) {
    return switch (type.physicalType()) {
      case VIEW -> new ViewExtremumAccumulator(type, isMax, heap, scratch);
      case INT128 -> new DecimalExtremumAccumulator(type, isMax, scratch);
      default -> new WordExtremumAccumulator(type, isMax, scratch);
    };
  }
}
