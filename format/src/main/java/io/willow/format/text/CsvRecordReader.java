package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.Schema;
import io.willow.plan.FileFormat.Csv;
import org.jspecify.annotations.Nullable;

/** Converts CSV records to the types of the scanned columns, which it finds by name. */
final class CsvRecordReader implements RecordReader {
  private final CsvRecords records;
  private final Csv format;
  private final CsvHeader header;
  private final Schema columns;

  /** Per field, its scanned column or -1. */
  private final int[] columnIndexes;

  CsvRecordReader(CsvRecords records, Csv format, CsvHeader header, Schema columns) {
    this.records = records;
    this.format = format;
    this.header = header;
    this.columns = columns;
    columnIndexes = header.names().stream().mapToInt(columns::indexOf).toArray();
  }

  @Override
  public boolean readRecord(@Nullable Object[] row) {
    CsvRecord record = header.readDataRecord(records);
    if (record == null) {
      return false;
    }

    for (int field = 0; field < columnIndexes.length; field++) {
      int column = columnIndexes[field];
      String text = record.getField(field);
      if (column < 0 || text.isEmpty() || text.equals(format.nullText())) {
        continue;
      }
      row[column] = TextValues.tryParse(columns.field(column).type(), text, format.notation());
      if (row[column] == null && !TextValues.isNullMarker(text)) {
        throw RecordReader.newValueError(
            record.getStartingLineNumber(), columns.field(column), text);
      }
    }
    return true;
  }
}
