package io.willow.format.text;

import io.willow.format.FileOptions;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;

/**
 * The regional spelling of numbers ({@code 1.234,5}) and dates ({@code 31/01/2026}). Where it is
 * unknown, only a value that has one meaning is accepted.
 */
record Notation(Decimal decimal, DateOrder dateOrder, ZoneId zone) {
  static final Notation PLAIN = new Notation(Decimal.UNKNOWN, DateOrder.UNKNOWN, ZoneOffset.UTC);
  static final Notation AMERICAN = new Notation(Decimal.POINT, DateOrder.MDY, ZoneOffset.UTC);
  static final Notation EUROPEAN = new Notation(Decimal.COMMA, DateOrder.DMY, ZoneOffset.UTC);

  /** The decimal separator. The other one groups thousands, unless it is unknown. */
  enum Decimal {
    UNKNOWN,
    POINT,
    COMMA
  }

  enum DateOrder {
    UNKNOWN,
    MDY,
    DMY
  }

  static Notation of(FileOptions options, ZoneId zone) {
    return new Notation(
        Decimal.valueOf(options.get("decimal").orElse("unknown").toUpperCase(Locale.ROOT)),
        DateOrder.valueOf(options.get("date-order").orElse("unknown").toUpperCase(Locale.ROOT)),
        zone);
  }

  boolean hasDecimalComma() {
    return decimal == Decimal.COMMA;
  }
}
