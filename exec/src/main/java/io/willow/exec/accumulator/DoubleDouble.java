package io.willow.exec.accumulator;

/** A mutable sum in about 106 bits, as {@code high + low}, that knows how much has cancelled. */
final class DoubleDouble {
  /** A difference this much smaller than its terms still has 60 correct bits. */
  private static final double MAX_CANCELLATION = 0x1p-40;

  /** Within these bounds, no product or rounding error overflows or underflows. */
  private static final double MIN_MAGNITUDE = 0x1p-800;

  private static final double MAX_MAGNITUDE = 0x1p800;

  private double high;
  private double low;

  /** The sum of the terms' absolute values, to which the error is proportional. */
  private double magnitude;

  void clear() {
    high = 0;
    low = 0;
    magnitude = 0;
  }

  void add(double term) {
    double sum = high + term;
    double addedPart = sum - high;
    low += (high - (sum - addedPart)) + (term - addedPart);
    high = sum;
    magnitude += Math.abs(term);
  }

  /**
   * Returns {@code factor * this - left * right}, or NaN if that is not known to full precision.
   */
  double scaleAndSubtractProduct(double factor, DoubleDouble left, DoubleDouble right) {
    double scaled = factor * high;
    double scaledError = Math.fma(factor, high, -scaled) + factor * low;
    double product = left.high * right.high;
    double productError =
        Math.fma(left.high, right.high, -product) + left.high * right.low + left.low * right.high;
    double termMagnitude = factor * magnitude + left.magnitude * right.magnitude;
    clear();
    add(scaled);
    add(-product);
    double result = high + (low + (scaledError - productError));
    return termMagnitude > MIN_MAGNITUDE
            && termMagnitude < MAX_MAGNITUDE
            && Math.abs(result) > MAX_CANCELLATION * termMagnitude
        ? result
        : Double.NaN;
  }
}
