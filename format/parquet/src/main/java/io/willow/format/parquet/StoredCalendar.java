package io.willow.format.parquet;

import io.willow.columnar.Field;
import io.willow.format.Rebasing;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ReadSettings.RebaseMode;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The calendar in which a Parquet file stores a column of dates or instants.
 *
 * @param mode null unless the file's metadata states it
 * @param timeZone the writer's session time zone, if the file's metadata states it
 */
public record StoredCalendar(@Nullable RebaseMode mode, @Nullable String timeZone) {
  static final StoredCalendar PROLEPTIC = new StoredCalendar(RebaseMode.CORRECTED, null);

  /**
   * Returns the conversion of stored days or microseconds to the proleptic Gregorian calendar, or
   * null if there is nothing to convert. The conversion is not thread-safe.
   */
  public @Nullable LongUnaryOperator createRebase(ColumnNode.Leaf leaf, ReadSettings settings) {
    boolean isInt96 = leaf.representation() == ColumnNode.Representation.INT96;
    RebaseMode effectiveMode =
        mode != null ? mode : isInt96 ? settings.int96Mode() : settings.datetimeMode();
    return Rebasing.createRebase(
        new Field(leaf.name(), leaf.type()),
        effectiveMode,
        timeZone != null ? timeZone : settings.timeZone(),
        "spark.sql.parquet." + (isInt96 ? "int96" : "datetime") + "RebaseModeInRead");
  }
}
