package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.format.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The column names of a CSV file. A column without a name is called {@code _c0}, as in Spark. */
record CsvHeader(List<String> names) {
  static CsvHeader of(@Nullable CsvRecord firstRecord, boolean hasHeader) {
    if (firstRecord == null) {
      return new CsvHeader(List.of());
    }
    List<String> names = new ArrayList<>();
    Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    int count = hasHeader ? CsvRecords.countUsedFields(firstRecord) : firstRecord.getFieldCount();
    for (int index = 0; index < count; index++) {
      String name = hasHeader ? firstRecord.getField(index).strip() : "";
      names.add(name.isEmpty() ? "_c" + index : name);
      if (!distinctNames.add(names.getLast())) {
        throw new MalformedDataException(
            "the header in line %d has two columns named %s"
                .formatted(firstRecord.getStartingLineNumber(), RecordReader.abbreviate(name)));
      }
    }
    return new CsvHeader(names);
  }

  /** Returns null at the end. Skips the copies of the header that concatenated files have. */
  @Nullable CsvRecord readDataRecord(CsvRecords records) {
    CsvRecord record;
    do {
      record = records.readRecord();
    } while (record != null && names.size() > 1 && record.getFields().equals(names));
    if (record != null) {
      checkFieldCount(record);
    }
    return record;
  }

  private void checkFieldCount(CsvRecord record) {
    if (record.getFieldCount() < names.size()
        || CsvRecords.countUsedFields(record) > names.size()) {
      throw new MalformedDataException(
          "line %d, which starts with %s, has %d fields, but the table has %d columns"
              .formatted(
                  record.getStartingLineNumber(),
                  RecordReader.abbreviate(record.getField(0)),
                  record.getFieldCount(),
                  names.size()));
    }
  }
}
