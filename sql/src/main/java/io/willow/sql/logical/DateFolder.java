package io.willow.sql.logical;

import io.willow.plan.function.ScalarFunction;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates the date functions from which jobs derive the partitions that they read. */
final class DateFolder {
  /** The patterns whose meaning is plainly the same in Spark and in {@link DateTimeFormatter}. */
  private static final Pattern SIMPLE_PATTERN =
      Pattern.compile("(yyyy)?[-/]?(MM)?[-/]?(dd)?[-/ ]?(HH)?");

  private static final Pattern FULL_DATE_PATTERN = Pattern.compile("yyyy[-/]?MM[-/]?dd");

  private DateFolder() {}

  /** Returns null for a call that workers have to evaluate. */
  static @Nullable Object evaluateCall(ScalarFunction function, List<Object> values) {
    if (!values.isEmpty() && values.getFirst() instanceof LocalDate date) {
      return switch (function) {
        case DATE_ADD -> date.plusDays((Integer) values.getLast());
        case DATE_SUB -> date.minusDays((Integer) values.getLast());
        case ADD_MONTHS -> date.plusMonths((Integer) values.getLast());
        case LAST_DAY -> date.withDayOfMonth(date.lengthOfMonth());
        case TRUNC -> truncateDate(date, (String) values.getLast());
        case YEAR -> date.getYear();
        case MONTH -> date.getMonthValue();
        case DAY -> date.getDayOfMonth();
        default -> null;
      };
    }
    return switch (function) {
      case TO_DATE -> parseDate((String) values.getFirst(), (String) values.getLast());
      case DATE_TRUNC ->
          truncateDate(
              ((LocalDateTime) values.getLast()).toLocalDate(), (String) values.getFirst());
      case TIMESTAMP_ADD ->
          switch ((String) values.getFirst()) {
            case "DAY" -> ((LocalDateTime) values.getLast()).plusDays((Long) values.get(1));
            case "INTERVAL", "MICROSECOND" ->
                ((LocalDateTime) values.getLast()).plus((Long) values.get(1), ChronoUnit.MICROS);
            case "MONTH" -> ((LocalDateTime) values.getLast()).plusMonths((Long) values.get(1));
            default -> null;
          };
      default -> null;
    };
  }

  private static @Nullable LocalDate truncateDate(LocalDate date, String unit) {
    return switch (unit.toUpperCase(Locale.ROOT)) {
      case "YEAR", "YYYY", "YY" -> date.withDayOfYear(1);
      case "MONTH", "MON", "MM" -> date.withDayOfMonth(1);
      case "WEEK" -> date.with(DayOfWeek.MONDAY);
      default -> null;
    };
  }

  private static @Nullable LocalDate parseDate(String text, String pattern) {
    return FULL_DATE_PATTERN.matcher(pattern).matches()
        ? LocalDate.parse(text, createFormatter(pattern))
        : null;
  }

  static @Nullable String formatAsIso(Object value) {
    return switch (value) {
      case LocalDate date -> date.toString();
      case LocalDateTime time when time.truncatedTo(ChronoUnit.SECONDS).equals(time) ->
          createFormatter("yyyy-MM-dd HH:mm:ss").format(time);
      default -> null;
    };
  }

  static @Nullable String formatWithPattern(LocalDateTime time, String pattern) {
    return SIMPLE_PATTERN.matcher(pattern).matches() ? createFormatter(pattern).format(time) : null;
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    return DateTimeFormatter.ofPattern(pattern.replace('y', 'u'), Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
