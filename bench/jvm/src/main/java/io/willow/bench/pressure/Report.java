package io.willow.bench.pressure;

import java.util.Locale;
import java.util.StringJoiner;

/** Named numbers as one JSON line. A JSON library would distort the process's resident size. */
final class Report {
  static final double MEBIBYTE = 1 << 20;

  private final StringJoiner fields = new StringJoiner(", ", "{", "}");

  void add(String name, double value) {
    fields.add(String.format(Locale.ROOT, "\"%s\": %.3f", name, value));
  }

  void addCount(String name, long count) {
    fields.add("\"" + name + "_count\": " + count);
  }

  void addMebibytes(String name, long bytes) {
    add(name + "_mib", bytes / MEBIBYTE);
  }

  void addPercent(String name, long part, long whole) {
    add(name + "_percent", 100.0 * part / whole);
  }

  String toJson() {
    return fields.toString();
  }
}
