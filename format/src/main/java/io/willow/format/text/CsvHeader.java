package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.format.HivePartitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    Set<String> usedKeys = new HashSet<>(counts.keySet());
    List<String> names = new ArrayList<>();
    for (String field : fields) {
      boolean isUnique = counts.getOrDefault(HivePartitions.toKey(field), 0L) == 1;
      if (hasHeader && isUnique && !field.isEmpty()) {
        names.add(field);
        continue;
      }
      String name = (hasHeader && !field.isEmpty() ? field : "_c") + names.size();
      while (hasHeader && !usedKeys.add(HivePartitions.toKey(name))) {
        name += "_";
      }
      names.add(name);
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
        && (isRepeatedHeader(record) || CsvRecords.countUsedFields(record) == 0));
    return record;
  }

  /**
   * Each concatenated file may start with a byte order mark, behind which quotes are not removed.
   */
  private boolean isRepeatedHeader(CsvRecord record) {
    String first = record.getField(0);
    return record.getFieldCount() == fields.size()
        && (first.equals(fields.getFirst())
            || (first.startsWith("\uFEFF")
                && first.substring(1).replace("\"", "").equals(fields.getFirst())))
        && record.getFields().subList(1, fields.size()).equals(fields.subList(1, fields.size()));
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
