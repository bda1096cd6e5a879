package io.willow.connector.iceberg;

import io.willow.columnar.DataType;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.spi.ScanRequest;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code date(ts) = DATE '...'} as a range of {@code ts}, as Spark does before it selects
 * the files of a compaction. Scans must not use it: where clocks are set back across midnight, a
 * day is not one range.
 */
final class DayRanges {
  private DayRanges() {}

  static ScanRequest replaceDateComparisons(ScanRequest scan) {
    return new ScanRequest(
        scan.columns(),
        scan.filters().stream().map(DayRanges::replaceComparisons).toList(),
        scan.partitionFilter(),
        scan.fileFilter(),
        scan.targetSplitBytes());
  }

  private static Expression replaceComparisons(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return predicate;
    }
    return switch (call.function()) {
      case AND, OR, NOT ->
          new Call(
              call.function(),
              call.arguments().stream().map(DayRanges::replaceComparisons).toList(),
              call.type());
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          findRange(call) instanceof Expression range ? range : call;
      default -> call;
    };
  }

  private static @Nullable Expression findRange(Call comparison) {
    boolean isReversed = comparison.arguments().getFirst() instanceof Literal;
    List<Expression> operands =
        isReversed ? comparison.arguments().reversed() : comparison.arguments();
    if (!(operands.getFirst() instanceof Call date
        && date.type().equals(DataType.DATE)
        && operands.getLast() instanceof Literal(LocalDate day, _))) {
      return null;
    }
    EvaluationMode.ConfiguredCall cast = EvaluationMode.decodeCall(date);
    if (cast.call().function() != ScalarFunction.CAST
        || !cast.call().arguments().getFirst().type().isTimestamp()) {
      return null;
    }
    Expression timestamp = cast.call().arguments().getFirst();
    ZoneId zone =
        timestamp.type().equals(DataType.TIMESTAMP)
            ? ZoneId.of(cast.mode().timeZone(), ZoneId.SHORT_IDS)
            : ZoneOffset.UTC;
    Expression isBefore = createIsBefore(timestamp, day, zone);
    Expression isAfter = negate(createIsBefore(timestamp, day.plusDays(1), zone));
    Expression differs = new Call(ScalarFunction.OR, List.of(isBefore, isAfter), DataType.BOOLEAN);
    return switch (comparison.function()) {
      case EQUAL -> negate(differs);
      case LESS_THAN -> isReversed ? isAfter : isBefore;
      case GREATER_THAN -> isReversed ? isBefore : isAfter;
      case LESS_THAN_OR_EQUAL -> negate(isReversed ? isBefore : isAfter);
      case GREATER_THAN_OR_EQUAL -> negate(isReversed ? isAfter : isBefore);
      default -> differs;
    };
  }

  private static Expression createIsBefore(Expression timestamp, LocalDate day, ZoneId zone) {
    long startSeconds = day.atStartOfDay(zone).toEpochSecond();
    return new Call(
        ScalarFunction.LESS_THAN,
        List.of(timestamp, new Literal(TimeUnit.SECONDS.toMicros(startSeconds), timestamp.type())),
        DataType.BOOLEAN);
  }

  private static Expression negate(Expression predicate) {
    return new Call(ScalarFunction.NOT, List.of(predicate), DataType.BOOLEAN);
  }
}
