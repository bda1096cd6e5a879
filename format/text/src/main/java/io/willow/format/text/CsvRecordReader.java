package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.Schema;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the records of an attached CSV file to the scanned columns, which it finds by name. */
final class CsvRecordReader implements RecordReader {
  private final CsvDialect dialect;
  private final CsvRecords records;
  private final CsvHeader header;
  private final Schema columns;
  private final Notation notation;
  private final BadRecords badRecords;
  private final boolean mayGroupWithPoints;

  /** Per scanned column; empty if the table has not recorded them. */
  private final List<DecimalPadding> paddings;

  /** Per field, its scanned column or -1. */
  private final int[] columnIndexes;

  CsvRecordReader(TextFile file, TextInput input, TextScan scan, boolean isFileStart)
      throws IOException {
    try (TextInput start = file.openText()) {
      CsvSniffer sniffer = new CsvSniffer(start, file.getFile(), scan.options());
      dialect = sniffer.detectDialect();
      header = sniffer.getHeader();
    }
    records = dialect.openRecords(input, isFileStart);
    if (isFileStart && dialect.hasHeader()) {
      var _ = records.readRecord();
    }
    columns = scan.columns();
    notation = Notation.of(scan.options(), scan.zone());
    mayGroupWithPoints =
        dialect.delimiter() == ';' && notation.decimal() == Notation.Decimal.UNKNOWN;
    badRecords = new BadRecords(scan.options(), columns);
    paddings =
        scan.options().get(DecimalPadding.PADDED_COLUMNS).stream()
            .flatMap(
                option ->
                    columns.names().stream().map(name -> DecimalPadding.decodeOption(option, name)))
            .toList();
    columnIndexes = header.names().stream().mapToInt(columns::indexOf).toArray();
  }

  @Override
  public Outcome readRecord(@Nullable Object[] row) {
    CsvRecord record = header.readDataRecord(records);
    if (record == null) {
      return Outcome.END;
    }
    var _ = header.checkFieldCount(record, badRecords);
    for (int field = 0; field < Math.min(columnIndexes.length, record.getFieldCount()); field++) {
      int column = columnIndexes[field];
      String text = record.getField(field);
      if (column < 0 || text.isEmpty() || text.equals(dialect.nullText())) {
        continue;
      }
      row[column] = TextValues.tryParse(columns.field(column).type(), text, notation);
      if (row[column] == null && !TextValues.isNullMarker(text)) {
        badRecords.reportValue(record.getStartingLineNumber(), columns.field(column), text);
      } else if (row[column] instanceof Number
          && isMisreadAsNumber(column, text)
          && !badRecords.isTyped(columns.field(column))) {
        throw new MalformedDataException(
            RecordReader.describeBadValue(
                record.getStartingLineNumber(), columns.field(column), text));
      }
    }
    return RecordReader.toOutcome(
        badRecords.finishRecord(
            row, () -> String.join(String.valueOf(dialect.delimiter()), record.getFields())));
  }

  private boolean isMisreadAsNumber(int column, String text) {
    return ColumnProfile.isMisreadAsNumber(columns.field(column).type(), text, mayGroupWithPoints)
        || (!paddings.isEmpty() && !paddings.get(column).acceptsValue(text));
  }
}
