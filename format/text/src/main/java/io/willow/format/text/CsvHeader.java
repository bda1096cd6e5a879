package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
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
record CsvHeader(
    List<String> names, int requiredCount, List<String> fields, Repetition repetition) {
  /** What becomes of a later record that equals the header. */
  enum Repetition {
    SKIP,
    KEEP,
    REFUSE
  }

  static CsvHeader of(List<CsvRecord> records, boolean hasHeader, FileOptions options) {
    if (records.isEmpty()) {
      return new CsvHeader(List.of(), 0, List.of(), Repetition.KEEP);
    }
    CsvRecord firstRecord = records.getFirst();
    List<String> fields = firstRecord.getFields();
    return new CsvHeader(
        createNames(fields.stream().map(String::strip).toList(), hasHeader),
        hasHeader ? CsvRecords.countUsedFields(firstRecord) : fields.size(),
        hasHeader ? fields : List.of(),
        options
            .get("repeated-header")
            .map(name -> Repetition.valueOf(name.toUpperCase(Locale.ROOT)))
            .orElseGet(() -> detectRepetition(records)));
  }

  /** The name of a file's only column may also be one of its values, if those are text. */
  private static Repetition detectRepetition(List<CsvRecord> records) {
    return records.getFirst().getFieldCount() > 1
            || HeaderEvidence.of(records) instanceof HeaderEvidence.Proven
        ? Repetition.SKIP
        : Repetition.REFUSE;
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
        && (isRepeatedHeader(record)
            || (names.size() > 1 && CsvRecords.countUsedFields(record) == 0)));
    return record;
  }

  private boolean isRepeatedHeader(CsvRecord record) {
    if (repetition == Repetition.KEEP || !equalsHeader(record)) {
      return false;
    }
    if (repetition == Repetition.REFUSE && !record.getField(0).startsWith("\uFEFF")) {
      throw new MalformedDataException(
          "%s in line %d may be a value or a repeated header; set option repeated-header=skip or repeated-header=keep"
              .formatted(
                  RecordReader.abbreviate(fields.getFirst()), record.getStartingLineNumber()));
    }
    return true;
  }

  /**
   * Each concatenated file may start with a byte order mark, behind which quotes are not removed.
   */
  private boolean equalsHeader(CsvRecord record) {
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
