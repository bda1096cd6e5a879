package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat.Notation;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Infers the type of a CSV column by trying each type, in both notations, on its values. */
final class ColumnProfile {
  static final Notation EUROPEAN = new Notation(true, true);
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN, DataType.BIGINT, DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMP);

  /** Postal codes, telephone numbers and long ids would lose digits as numbers. */
  static final Pattern DIGIT_CODE = Pattern.compile("0\\d+|\\+\\d{7,}|\\d{20,}|9[3-9]\\d{17}");

  /** Codes such as C536379 show that their column is text, even if most values are digits. */
  private static final Pattern MIXED_CODE = Pattern.compile("(?=.*\\d)[\\w/-]{0,63}\\w");

  /** With points as thousands separators, 192.168.100.200 is also a number. */
  private static final Pattern IP_ADDRESS =
      Pattern.compile("((25[0-5]|(2[0-4]|1\\d|[1-9])?\\d)(\\.|$)){4}");

  /** A hypothesis is dropped once it has failed this often and for most values. */
  private static final int MAX_FAILURES = 16;

  /** A value and its position, for error messages. */
  record Example(DataFile file, long line, String text) {}

  /** The assumption that the column has {@code type}. */
  static final class Hypothesis {
    final DataType type;
    long defaultFailures;
    long europeanFailures;

    /** A value that no notation accepts, or else the first that contradicts the earlier ones. */
    @Nullable Example counterexample;

    /** A value whose meaning depends on the notation. */
    @Nullable Example ambiguity;

    Hypothesis(DataType type) {
      this.type = type;
    }

    long countFailures() {
      return Math.min(defaultFailures, europeanFailures);
    }
  }

  private final String name;
  private final @Nullable DataType declaredType;
  private final List<Hypothesis> hypotheses;
  private final ColumnAmbiguity ambiguity;
  private long valueCount;
  private boolean hasCodes;
  private boolean hasOnlyAddresses = true;
  private boolean hasPoint;
  private boolean hasComma;

  ColumnProfile(String name, @Nullable DataType declaredType) {
    this.name = name;
    this.declaredType = declaredType;
    ambiguity = new ColumnAmbiguity(name);
    hypotheses =
        (declaredType == null ? TYPES : List.of(declaredType))
            .stream().map(Hypothesis::new).toList();
  }

  void addValue(Example value) {
    if (TextValues.isNullMarker(value.text)) {
      return;
    }
    ambiguity.addValue(value.text);
    if (hasCodes) {
      return;
    }
    valueCount++;
    hasOnlyAddresses =
        hasOnlyAddresses && declaredType == null && IP_ADDRESS.matcher(value.text).matches();
    hasPoint |= value.text.contains(".");
    hasComma |= value.text.contains(",");
    boolean isParsed = false;
    for (Hypothesis hypothesis : hypotheses) {
      if (hypothesis.countFailures() < Math.max(MAX_FAILURES, valueCount / 2)) {
        isParsed |= testHypothesis(hypothesis, value);
      } else {
        hypothesis.defaultFailures++;
        hypothesis.europeanFailures++;
      }
    }
    hasCodes =
        declaredType == null && (isParsed ? DIGIT_CODE : MIXED_CODE).matcher(value.text).matches();
  }

  private static boolean testHypothesis(Hypothesis hypothesis, Example value) {
    Object standard = TextValues.tryParse(hypothesis.type, value.text, Notation.DEFAULT);
    Object european = TextValues.tryParse(hypothesis.type, value.text, EUROPEAN);
    hypothesis.defaultFailures += standard == null ? 1 : 0;
    hypothesis.europeanFailures += european == null ? 1 : 0;
    if (hypothesis.counterexample == null && hypothesis.countFailures() > 0) {
      hypothesis.counterexample = value;
    }
    if (hypothesis.ambiguity == null
        && standard != null
        && european != null
        && !standard.equals(european)) {
      hypothesis.ambiguity = value;
    }
    return standard != null || european != null;
  }

  /** Returns the widest hypothesis that holds: the column's evidence about the notation. */
  @Nullable Hypothesis getEvidence() {
    return (hasCodes || hasOnlyAddresses)
        ? null
        : hypotheses.reversed().stream()
            .filter(h -> h.countFailures() == 0)
            .findFirst()
            .orElse(null);
  }

  Optional<String> findWarning(Notation notation) {
    return declaredType == null
        ? ambiguity.findWarning(inferField(notation).type())
        : Optional.empty();
  }

  /** Refuses a column of numbers or dates with a few other values, which is likely a mistake. */
  Field inferField(Notation notation) {
    if (declaredType != null) {
      return new Field(name, declaredType);
    }
    if (hasCodes || hasOnlyAddresses || valueCount == 0) {
      return new Field(name, DataType.VARCHAR);
    }
    boolean hasFraction = notation.hasDecimalComma() ? hasComma : hasPoint;
    for (Hypothesis hypothesis : hypotheses) {
      if (hypothesis.countFailures() == 0 && !(hypothesis.type.isInteger() && hasFraction)) {
        return new Field(name, hypothesis.type);
      }
    }
    for (Hypothesis hypothesis : hypotheses.reversed()) {
      Example example = hypothesis.counterexample;
      if (example != null && 3 * hypothesis.countFailures() <= valueCount) {
        throw RecordReader.newValueError(
                example.line, new Field(name, hypothesis.type), example.text)
            .toUserError(example.file);
      }
    }
    return new Field(name, DataType.VARCHAR);
  }
}
