package io.willow.plan.file;

/**
 * The session settings that change the values that a scan reads.
 *
 * @param timeZone the zone of timestamps whose file does not state one
 * @param datetimeMode applies to DATE and INT64 timestamp columns of Parquet files
 * @param int96Mode applies to INT96 columns
 * @param avroMode applies to the dates and timestamps of Avro files
 * @param usesLegacyPatterns whether the dates of CSV and JSON files are parsed as in Spark 2
 */
public record ReadSettings(
    String timeZone,
    RebaseMode datetimeMode,
    RebaseMode int96Mode,
    RebaseMode avroMode,
    boolean usesLegacyPatterns) {
  public static final ReadSettings DEFAULT =
      new ReadSettings(
          "Z", RebaseMode.CORRECTED, RebaseMode.CORRECTED, RebaseMode.CORRECTED, false);

  /** The calendar that is assumed for a file whose metadata does not state one. */
  public enum RebaseMode {
    /** Proleptic Gregorian. */
    CORRECTED,
    /** Julian before 1582-10-15, as in Hive and Spark 2. */
    LEGACY,
    /** A value on which the calendars differ is an error. */
    EXCEPTION
  }
}
