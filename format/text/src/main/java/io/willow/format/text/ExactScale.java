package io.willow.format.text;

import io.willow.columnar.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Finds the DECIMAL type that holds all numbers of a column, where DOUBLE would round one. */
final class ExactScale {
  static final int PRECISION = 38;

  /** Holds every BIGINT. */
  private static final DataType WIDEST_TYPE = DataType.decimal(PRECISION, 19);

  private final Notation notation;
  private int scale;
  private boolean fitsDecimal = true;

  ExactScale(Notation notation) {
    this.notation = notation;
  }

  /** {@code text} must be a DOUBLE in this notation. */
  void addNumber(String text) {
    if (fitsDecimal
        && TextValues.tryParse(WIDEST_TYPE, text, notation) instanceof BigDecimal number) {
      scale = Math.max(scale, number.stripTrailingZeros().scale());
    } else {
      fitsDecimal = false;
    }
  }

  @Nullable DataType findType() {
    return fitsDecimal ? DataType.decimal(PRECISION, scale) : null;
  }
}
