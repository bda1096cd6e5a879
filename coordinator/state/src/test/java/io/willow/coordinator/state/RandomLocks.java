package io.willow.coordinator.state;

import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.spi.RowScope.Kind;
import io.willow.spi.RowScope.Range;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Generates scopes and locations of every form, from few values, so that many overlap. */
record RandomLocks(Random random) {
  private static final List<String> COLUMNS = List.of("day", "region", "tenant");

  RowScope createScope() {
    Map<String, Range> ranges = new TreeMap<>();
    for (String column : COLUMNS) {
      if (random.nextInt(3) > 0) {
        ranges.put(column, createRange(Kind.values()[random.nextInt(Kind.values().length)]));
      }
    }
    return new RowScope(ranges);
  }

  /** Includes open ranges, and empty ones, which cover themselves but do not overlap themselves. */
  private Range createRange(Kind kind) {
    String value = createValue(kind);
    return switch (random.nextInt(8)) {
      case 0 -> new Range(kind, value, null);
      case 1 -> new Range(kind, null, value);
      case 2, 3 -> new Range(kind, value, createValue(kind));
      default -> new Range(kind, value, value);
    };
  }

  private String createValue(Kind kind) {
    return switch (kind) {
      case DATE -> selectOne("2025-12-31", "2026-01-01", "2026-01-02", "2026-01-09", "2026-02-01");
      case INTEGER -> selectOne("0", "5", "05", "050", "6", "7", "10", "12");
      case NUMBER -> selectOne("" + Long.MIN_VALUE, "-1", "0", "5", "6", "12", "" + Long.MAX_VALUE);
      case WORD -> selectOne("an", "c0", "east", "west"); // The first two have one hash code.
    };
  }

  LocationLock createLocation(boolean isWrite) {
    String location =
        selectOne("/lake/a", "/lake/a", "/lake/a", "/lake/ab", "s3://lake/a")
            + selectOne(
                    "", "/", "/*", "/p=1*", "/{x,y/z}", "/p=%d", "/p=%d", "/p=%d/q=1", "/p=%d/*")
                .replace("%d", Integer.toString(random.nextInt(20)));
    return new LocationLock(selectOne("t", "u", location, location), location, isWrite);
  }

  String selectOne(String... values) {
    return values[random.nextInt(values.length)];
  }
}
