package io.willow.format.text;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Detects a column whose values all have a second plausible type. The column keeps the type that
 * Spark would give it, so that existing SQL works, and the user is told how to convert it.
 */
final class ColumnAmbiguity {
  private static final Pattern TEMPORAL_NAME =
      Pattern.compile("(?i:dat(e|um)|day|time|created|updated|[_ ](at|on)$)|[a-z](At|On)$");
  private static final Pattern NUMBER_WITH_UNIT =
      Pattern.compile(
          "[-+]?(\\p{Sc} ?|\\p{Lu}{3}"
              + " )-?\\d[\\d.,]*|[-+]?\\d[\\d.,]*\\h?([%\\p{Sc}]|°?\\p{L}{1,3})");

  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  /** The serial dates of the years 1954 to 2064. */
  private static final int MIN_SERIAL_DATE = 20_000;

  private static final int MAX_SERIAL_DATE = 60_000;

  private enum Alternative {
    SERIAL_DATE(
        "may be a spreadsheet's serial dates", "timestamp_seconds(round((%s - 25569) * 86400))"),
    UNIT("look like numbers with a unit", "CAST(replace(%s, UNIT, '') AS DOUBLE)"),
    QUOTED_NUMBER("are numbers in quotes", "CAST(%s AS DOUBLE)"),
    REGIONAL_DATE("look like day-first or month-first dates", "to_timestamp(%s, PATTERN)");

    final String description;
    final String conversion;

    Alternative(String description, String conversion) {
      this.description = description;
      this.conversion = conversion;
    }
  }

  private final String name;
  private final Set<Alternative> alternatives = EnumSet.allOf(Alternative.class);
  private @Nullable String firstValue;

  ColumnAmbiguity(String name) {
    this.name = name;
    if (!TEMPORAL_NAME.matcher(name).find()) {
      alternatives.remove(Alternative.SERIAL_DATE);
    }
  }

  void addValue(String text) {
    firstValue = requireNonNullElse(firstValue, text);
    alternatives.removeIf(alternative -> !matchesAlternative(alternative, text));
  }

  private static boolean matchesAlternative(Alternative alternative, String text) {
    return switch (alternative) {
      case SERIAL_DATE ->
          TextValues.tryParse(DataType.DOUBLE, text.replace(',', '.'), Notation.AMERICAN)
                  instanceof Double days
              && days >= MIN_SERIAL_DATE
              && days <= MAX_SERIAL_DATE;
      case UNIT -> NUMBER_WITH_UNIT.matcher(text).matches();
      case QUOTED_NUMBER ->
          TextValues.tryParse(DataType.DOUBLE, text, Notation.AMERICAN) != null
              && !ColumnProfile.DIGIT_CODE.matcher(text).matches();
      case REGIONAL_DATE ->
          !ISO_DATE.matcher(text).lookingAt()
              && (TextValues.tryParse(DataType.TIMESTAMP, text, Notation.AMERICAN) != null
                  || TextValues.tryParse(DataType.TIMESTAMP, text, Notation.EUROPEAN) != null);
    };
  }

  Optional<String> findWarning(DataType inferredType) {
    String example = firstValue;
    if (example == null) {
      return Optional.empty();
    }
    return alternatives.stream()
        .filter(
            alternative ->
                alternative == Alternative.SERIAL_DATE
                    ? inferredType.isNumeric()
                    : inferredType.equals(DataType.VARCHAR))
        .findFirst()
        .map(
            alternative ->
                ("column %s is read as %s, but its values, such as %s, %s; convert them with %s,"
                        + " or confirm the type with option types")
                    .formatted(
                        name,
                        inferredType,
                        RecordReader.abbreviate(example),
                        alternative.description,
                        alternative.conversion.formatted("`" + name + "`")));
  }
}
