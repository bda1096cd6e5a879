package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.format.TypeMerger;
import io.willow.plan.file.DataFile;
import java.time.ZoneOffset;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Infers the type of an attached CSV column by trying each type, in both notations, on its values.
 * Only its own values decide: a column that could be read in two ways is refused.
 */
final class ColumnProfile {
  /** Stands for option {@code decimal} of a column with points, but no thousands separators. */
  static final String PLAIN_POINT = "plain";

  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN, DataType.BIGINT, DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMP);

  /** Postal codes, telephone numbers and long ids would lose digits as numbers. */
  static final Pattern DIGIT_CODE =
      Pattern.compile(
          "0\\d+([eE]\\d+)?|\\+\\d{7,}|-?(\\d{20,}|9[3-9]\\d{17}|92[3-9]\\d{16}|922[4-9]\\d{15})");

  private static final Pattern DECIMAL_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,37}");

  /** Codes such as C536379 show that their column is text, even if most values are digits. */
  private static final Pattern MIXED_CODE = Pattern.compile("(?=.*\\d)[\\w/-]{0,63}\\w");

  /** With points as thousands separators, 192.168.100.200 is also a number. */
  private static final Pattern IP_ADDRESS =
      Pattern.compile("((25[0-5]|(2[0-4]|1\\d|[1-9])?\\d)(\\.|$)){4}");

  /** A hypothesis is dropped once it has failed this often and for most values. */
  private static final int MAX_FAILURES = 16;

  /** A value and its position, for error messages. */
  record Example(DataFile file, long line, String text) {}

  /** A column, with the values of {@code decimal} or {@code date-order} that it needs. */
  record Inference(Field field, Map<String, String> options, Optional<String> warning) {}

  /** The assumption that the column has {@code type}. */
  private static final class Hypothesis {
    final DataType type;
    long americanFailures;
    long europeanFailures;

    /** A value that no notation accepts, or else the first that contradicts the earlier ones. */
    @Nullable Example counterexample;

    /** A value whose meaning depends on the notation. */
    @Nullable Example ambiguity;

    Hypothesis(DataType type) {
      this.type = type;
    }

    long countFailures() {
      return Math.min(americanFailures, europeanFailures);
    }
  }

  private final String name;
  private final @Nullable DataType declaredType;
  private final FileOptions options;
  private final Notation american;
  private final Notation european;
  private final List<Hypothesis> hypotheses;
  private final ColumnAmbiguity ambiguity;
  private final DecimalPadding padding = new DecimalPadding();
  private long valueCount;
  private boolean hasCodes;
  private final ExactScale americanScale;
  private final ExactScale europeanScale;
  private final IntSummaryStatistics lengths = new IntSummaryStatistics();
  private boolean hasSign;
  private boolean hasOnlyIntegers = true;
  private boolean hasOnlyAddresses = true;
  private boolean hasValueWithBothSeparators;
  private @Nullable Example valueWithPoint;
  private @Nullable Example roundedInteger;
  private @Nullable Example valueWithComma;

  ColumnProfile(String name, @Nullable DataType declaredType, FileOptions options) {
    this.name = name;
    this.declaredType = declaredType;
    this.options = options;
    american = createNotation("point", "mdy");
    european = createNotation("comma", "dmy");
    americanScale = new ExactScale(american);
    europeanScale = new ExactScale(european);
    ambiguity = new ColumnAmbiguity(name);
    hypotheses =
        (declaredType == null ? TYPES : List.of(declaredType))
            .stream().map(Hypothesis::new).toList();
  }

  private Notation createNotation(String decimal, String dateOrder) {
    return Notation.of(
        options.withDefaults(Map.of("decimal", decimal, "date-order", dateOrder)), ZoneOffset.UTC);
  }

  /**
   * Returns whether {@code text} parses as {@code type}, but inference would not have read it so.
   */
  static boolean isMisreadAsNumber(DataType type, String text, boolean mayGroupWithPoints) {
    boolean mayBeCode =
        text.charAt(0) == '0'
            || text.charAt(0) == '+'
            || (text.length() > DataType.MAX_SHORT_DECIMAL_PRECISION && !type.isDecimal());
    return (mayBeCode && DIGIT_CODE.matcher(text).matches())
        || (mayGroupWithPoints && type.isInteger() && text.endsWith(".000"));
  }

  String encodePadding() {
    return padding.encodeLine(name);
  }

  boolean isEmpty() {
    return valueCount == 0;
  }

  void addValue(Example value) {
    if (TextValues.isNullMarker(value.text)) {
      return;
    }
    ambiguity.addValue(value.text);
    hasOnlyIntegers = hasOnlyIntegers && DECIMAL_INTEGER.matcher(value.text).matches();
    lengths.accept(value.text.length());
    hasSign |= value.text.startsWith("-");
    if (hasCodes) {
      return;
    }
    valueCount++;
    hasOnlyAddresses =
        hasOnlyAddresses && declaredType == null && IP_ADDRESS.matcher(value.text).matches();
    boolean isParsed = false;
    for (Hypothesis hypothesis : hypotheses) {
      if (hypothesis.countFailures() < Math.max(MAX_FAILURES, valueCount / 2)) {
        isParsed |= testHypothesis(hypothesis, value);
      } else {
        hypothesis.americanFailures++;
        hypothesis.europeanFailures++;
      }
    }
    if (isParsed) {
      padding.addValue(value.text);
    }
    boolean hasPoint = isParsed && value.text.contains(".");
    boolean hasComma = isParsed && value.text.contains(",");
    valueWithPoint = hasPoint && valueWithPoint == null ? value : valueWithPoint;
    valueWithComma = hasComma && valueWithComma == null ? value : valueWithComma;
    hasValueWithBothSeparators |= hasPoint && hasComma;
    hasCodes =
        declaredType == null && (isParsed ? DIGIT_CODE : MIXED_CODE).matcher(value.text).matches();
  }

  private boolean testHypothesis(Hypothesis hypothesis, Example value) {
    Object first = TextValues.tryParse(hypothesis.type, value.text, american);
    Object second = TextValues.tryParse(hypothesis.type, value.text, european);
    if ((first == null ? second : first) instanceof Long integer
        && (long) integer.doubleValue() != integer) {
      roundedInteger = value;
    }
    if (first instanceof Double) {
      americanScale.addNumber(value.text);
    }
    if (second instanceof Double) {
      europeanScale.addNumber(value.text);
    }
    hypothesis.americanFailures += first == null ? 1 : 0;
    hypothesis.europeanFailures += second == null ? 1 : 0;
    if (hypothesis.counterexample == null && hypothesis.countFailures() > 0) {
      hypothesis.counterexample = value;
    }
    if (hypothesis.ambiguity == null && first != null && second != null && !first.equals(second)) {
      hypothesis.ambiguity = value;
    }
    return first != null || second != null;
  }

  /**
   * {@code hasSemicolons} is true for a file from a locale that may have a decimal comma. With
   * {@code hasMixedLocales}, one file does not prove another's notation.
   */
  Inference inferType(boolean hasSemicolons, boolean hasMixedLocales) {
    Hypothesis hypothesis = selectHypothesis();
    if (valueCount == 0 && declaredType == null) {
      return createInference(TypeMerger.UNKNOWN, Map.of());
    }
    if (hasCodes && hasOnlyIntegers) {
      return inferLongIntegerType();
    }
    if (hypothesis == null || hypothesis.type.equals(DataType.VARCHAR)) {
      return createInference(DataType.VARCHAR, Map.of());
    }
    if (hasMixedLocales && hypothesis.ambiguity != null) {
      throw newAmbiguityError(hypothesis.ambiguity, "decimal or date-order if all files agree");
    }
    if (hypothesis.type.isNumeric()) {
      return inferNumberType(hypothesis, hasSemicolons);
    }
    if (hypothesis.americanFailures != hypothesis.europeanFailures) {
      boolean isDayFirst = hypothesis.americanFailures > hypothesis.europeanFailures;
      return createInference(hypothesis.type, Map.of("date-order", isDayFirst ? "dmy" : "mdy"));
    }
    if (hypothesis.ambiguity != null) {
      throw newAmbiguityError(hypothesis.ambiguity, "date-order=mdy or date-order=dmy");
    }
    return createInference(hypothesis.type, Map.of());
  }

  /**
   * Integers above BIGINT that have one length are ids, which as text both sort as numbers and
   * equal only their own text. A DECIMAL would compare with a string as DOUBLE.
   */
  private Inference inferLongIntegerType() {
    boolean isId = lengths.getMin() == lengths.getMax() && !hasSign;
    DataType type = isId ? DataType.VARCHAR : DataType.decimal(ExactScale.PRECISION, 0);
    String warning =
        "column %s has integers above BIGINT and is read as %s; compare it only with %s, since other comparisons round to DOUBLE, or confirm the type with option types"
            .formatted(name, type, isId ? "strings" : "numbers");
    return new Inference(new Field(name, type), Map.of(), Optional.of(warning));
  }

  /** Refuses a column of numbers or dates with a few other values, which is likely a mistake. */
  private @Nullable Hypothesis selectHypothesis() {
    if (declaredType != null) {
      return hypotheses.getFirst();
    }
    if (hasCodes || hasOnlyAddresses || padding.hasCodes()) {
      return null;
    }
    long minFailures = hypotheses.stream().mapToLong(Hypothesis::countFailures).min().orElseThrow();
    if (3 * minFailures > valueCount) {
      return null;
    }
    List<Hypothesis> best =
        hypotheses.stream().filter(other -> other.countFailures() == minFailures).toList();
    // The separators decide between BIGINT and DOUBLE later.
    Hypothesis selected = best.getFirst().type.isInteger() ? best.getLast() : best.getFirst();
    Example example = selected.counterexample;
    if (example != null && BadRecords.getMode(options) == BadRecords.Mode.FAILFAST) {
      throw new MalformedDataException(
              RecordReader.describeBadValue(
                      example.line, new Field(name, selected.type), example.text)
                  + "; "
                  + BadRecords.REMEDY)
          .toUserError(example.file);
    }
    return selected;
  }

  private Inference inferNumberType(Hypothesis hypothesis, boolean hasSemicolons) {
    String decimal = options.get("decimal").orElse(null);
    boolean isEuropean = hypothesis.europeanFailures < hypothesis.americanFailures;
    String remedy = "decimal=point or decimal=comma";
    if (decimal == null && valueWithComma != null) {
      // Without another separator, 3,4 and 101,102 may be lists.
      boolean isProven =
          hypothesis.americanFailures != hypothesis.europeanFailures
              && (isEuropean
                  ? hasSemicolons || hasValueWithBothSeparators
                  : valueWithPoint != null);
      if (!isProven) {
        throw newAmbiguityError(valueWithComma, remedy);
      }
      decimal = isEuropean ? "comma" : "point";
    } else if (decimal == null && valueWithPoint != null) {
      if (hasSemicolons && hypothesis.americanFailures >= hypothesis.europeanFailures) {
        throw newAmbiguityError(valueWithPoint, remedy);
      }
      if (isEuropean && declaredType == null) {
        return createInference(DataType.VARCHAR, Map.of());
      }
      decimal = PLAIN_POINT;
    }
    boolean hasFraction = ("comma".equals(decimal) ? valueWithComma : valueWithPoint) != null;
    boolean isInteger =
        hypotheses.stream()
            .anyMatch(
                other ->
                    other.type.isInteger() && other.countFailures() == hypothesis.countFailures());
    DataType type = isInteger && !hasFraction ? DataType.BIGINT : DataType.DOUBLE;
    if (roundedInteger != null && declaredType == null && type.equals(DataType.DOUBLE)) {
      type = ("comma".equals(decimal) ? europeanScale : americanScale).findType();
      if (type == null) {
        throw newAmbiguityError(
            roundedInteger, "null=TEXT, or types=" + name + ":double to round it");
      }
    }
    return createInference(type, decimal == null ? Map.of() : Map.of("decimal", decimal));
  }

  private Inference createInference(DataType type, Map<String, String> neededOptions) {
    return declaredType == null
        ? new Inference(new Field(name, type), neededOptions, ambiguity.findWarning(type))
        : new Inference(new Field(name, declaredType), neededOptions, Optional.empty());
  }

  private WillowException newAmbiguityError(Example value, String remedy) {
    return new MalformedDataException(
            "%s in line %d of column %s is ambiguous; set option %s, or types=%s:string"
                .formatted(RecordReader.abbreviate(value.text), value.line, name, remedy, name))
        .toUserError(value.file);
  }
}
