package io.willow.format.text;

import io.willow.columnar.Schema;
import io.willow.format.HivePartitions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file as Spark does: by position, and converting only the scanned columns. */
final class DeclaredCsvReader implements RecordReader {
  private final DeclaredCsvRecords records;
  private final DeclaredValues values;
  private final BadRecords badRecords;
  private final Schema columns;
  private final int[] fieldIndexes;
  private final String nullText;
  private final MissingValues missingValues;
  private final BitSet presentColumns = new BitSet();

  /** Spark checks the number of fields only if it reads all of them; otherwise this is -1. */
  private final long expectedFieldCount;

  DeclaredCsvReader(
      TextInput input, TextScan scan, boolean isFileStart, Set<String> partitionKeys) {
    records = new DeclaredCsvRecords(input, scan.options());
    values = new DeclaredValues(scan.options(), scan.zone(), scan.usesLegacyPatterns());
    badRecords = new BadRecords(scan.options(), scan.columns());
    columns = scan.columns();
    fieldIndexes = scan.getFieldIndexes();
    for (int column = 0; column < fieldIndexes.length; column++) {
      if (partitionKeys.contains(HivePartitions.toKey(columns.field(column).name()))) {
        fieldIndexes[column] = -1;
      }
    }
    nullText = scan.options().get("nullvalue").orElse("");
    missingValues = new MissingValues(scan.options(), columns);
    expectedFieldCount =
        scan.format().readsAllFields()
            ? Arrays.stream(fieldIndexes).filter(index -> index >= 0).count()
            : -1;
    if (isFileStart && scan.options().getFlag("header", false)) {
      var _ = records.readFields();
    }
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) {
    String[] fields = records.readFields();
    if (fields == null) {
      return Outcome.END;
    }
    if (expectedFieldCount >= 0 && fields.length != expectedFieldCount) {
      badRecords.reportProblem(
          () ->
              "line %d has %d fields, but the table has %d columns"
                  .formatted(records.getLineNumber(), fields.length, expectedFieldCount));
    }
    for (int column = 0; column < fieldIndexes.length; column++) {
      int index = fieldIndexes[column];
      presentColumns.set(column, index < fields.length);
      String text = index < 0 || index >= fields.length ? null : fields[index];
      if (text != null && !text.equals(nullText)) {
        row[column] = values.tryParse(columns.field(column).type(), text);
        if (row[column] == null) {
          // As in Spark, a malformed field has the default too.
          presentColumns.clear(column);
          badRecords.reportValue(records.getLineNumber(), columns.field(column), text);
        }
      }
    }
    boolean isKept = badRecords.finishRecord(row, records::getRecordText);
    if (isKept) {
      missingValues.fillRow(row, presentColumns);
    }
    return RecordReader.toOutcome(isKept);
  }
}
