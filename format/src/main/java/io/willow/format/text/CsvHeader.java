package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.format.HivePartitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The column names of an attached CSV file.
 *
 * @param requiredCount the fields that each record must have; the others have no name
 * @param fields the text of the header, or nothing
 */
record CsvHeader(List<String> names, int requiredCount, List<String> fields) {
  static CsvHeader of(@Nullable CsvRecord firstRecord, boolean hasHeader) {
    if (firstRecord == null) {
      return new CsvHeader(List.of(), 0, List.of());
    }
    List<String> fields = firstRecord.getFields();
    return new CsvHeader(
        createNames(fields.stream().map(String::strip).toList(), hasHeader),
        hasHeader ? CsvRecords.countUsedFields(firstRecord) : fields.size(),
        hasHeader ? fields : List.of());
  }

  /** As in Spark, a missing name is {@code _c} and the position, which duplicates get too. */
  static List<String> createNames(List<String> fields, boolean hasHeader) {
    Map<String, Long> counts =
        fields.stream()
            .collect(Collectors.groupingBy(HivePartitions::toKey, Collectors.counting()));
    List<String> names = new ArrayList<>();
    for (String field : fields) {
      boolean isUnique = counts.getOrDefault(HivePartitions.toKey(field), 0L) == 1;
      names.add(
          !hasHeader || field.isEmpty()
              ? "_c" + names.size()
              : isUnique ? field : field + names.size());
    }
    return names;
  }

  /** Returns null at the end. Skips the copies of the header that concatenated files have. */
  @Nullable CsvRecord readDataRecord(CsvRecords records) {
    CsvRecord record;
    do {
      record = records.readRecord();
    } while (record != null
        && names.size() > 1
        && (record.getFields().equals(fields) || CsvRecords.countUsedFields(record) == 0));
    return record;
  }

  /** Reports a record with too few or too many fields, and returns false for it. */
  boolean checkFieldCount(CsvRecord record, BadRecords badRecords) {
    boolean fits =
        record.getFieldCount() >= requiredCount
            && CsvRecords.countUsedFields(record) <= names.size();
    if (!fits) {
      badRecords.reportProblem(
          () ->
              "line %d, which starts with %s, has %d fields, but the table has %d columns"
                  .formatted(
                      record.getStartingLineNumber(),
                      RecordReader.abbreviate(record.getField(0)),
                      record.getFieldCount(),
                      requiredCount));
    }
    return fits;
  }
}
