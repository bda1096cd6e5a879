package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Infers the columns of CSV files as Spark does: names from one line, and types on request. */
final class DeclaredCsvSchemaBuilder implements TextSchemaBuilder {
  private static final DataType LONG_INTEGER = DataType.decimal(DataType.MAX_DECIMAL_PRECISION, 0);
  private static final List<DataType> TYPES =
      List.of(
          DataType.INTEGER,
          DataType.BIGINT,
          LONG_INTEGER,
          DataType.DOUBLE,
          DataType.DATE,
          DataType.TIMESTAMP_NTZ,
          DataType.TIMESTAMP,
          DataType.BOOLEAN);
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");
  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  /** The types that all values of a column have. */
  private final class Column {
    final List<DataType> types = new ArrayList<>(TYPES);
    int maxDigitCount;
    boolean hasValue;

    void addValue(String text) {
      hasValue = true;
      types.removeIf(type -> !hasType(text, type));
      if (types.contains(LONG_INTEGER)) {
        maxDigitCount = Math.max(maxDigitCount, new BigDecimal(text).precision());
      }
    }

    DataType getType() {
      if (!hasValue) {
        return options.getUnknownType(DataType.VARCHAR);
      }
      DataType type = types.isEmpty() ? DataType.VARCHAR : types.getFirst();
      return type.isDecimal() ? DataType.decimal(maxDigitCount, 0) : type;
    }
  }

  private final FileOptions options;
  private final DeclaredValues values;
  private final List<Column> columns = new ArrayList<>();
  private List<String> names = List.of();

  DeclaredCsvSchemaBuilder(FileOptions options) {
    this.options = options;
    values = new DeclaredValues(options, ZoneOffset.UTC, /* usesLegacyPatterns= */ false);
  }

  private boolean hasType(String text, DataType type) {
    boolean hasSpelling =
        switch (type.kind()) {
          case DECIMAL -> INTEGER.matcher(text).matches();
          case DATE ->
              options.getFlag("preferdate", true)
                  && (values.hasPattern(type) || ISO_DATE.matcher(text).matches());
          case TIMESTAMP_NTZ -> options.getTimestampType().equals(type);
          // Spark takes a year alone for a number, which has no common type with a timestamp.
          case TIMESTAMP -> values.hasPattern(type) || !INTEGER.matcher(text).matches();
          default -> true;
        };
    return hasSpelling && values.tryParse(type, text) != null;
  }

  @Override
  public Sample sampleFile(DataFile file, TextFile content, long maxChars) throws IOException {
    boolean hasHeader = options.getFlag("header", false);
    boolean infersTypes = options.getFlag("inferschema", false);
    String nullText = options.get("nullvalue").orElse("");
    try (TextInput text = content.openText()) {
      DeclaredCsvRecords records = new DeclaredCsvRecords(text, options);
      String[] fields = records.readFields();
      if (fields != null && names.isEmpty()) {
        names = CsvHeader.createNames(Arrays.asList(fields), hasHeader);
        names.forEach(_ -> columns.add(new Column()));
      }
      String[] header = hasHeader ? fields : null;
      fields = hasHeader && fields != null ? records.readFields() : fields;
      long rowCount = 0;
      for (; fields != null; fields = records.readFields()) {
        if (text.getCharCount() > maxChars) {
          return new Sample(text.estimateTotalRecords(rowCount), !infersTypes);
        }
        boolean isTyped = infersTypes && !Arrays.equals(fields, header);
        for (int index = 0; isTyped && index < Math.min(fields.length, names.size()); index++) {
          if (fields[index] != null
              && !fields[index].isEmpty()
              && !fields[index].equals(nullText)) {
            columns.get(index).addValue(fields[index]);
          }
        }
        rowCount++;
      }
      return new Sample(rowCount, true);
    }
  }

  @Override
  public Schema buildSchema() {
    return new Schema(
        IntStream.range(0, names.size())
            .mapToObj(index -> new Field(names.get(index), columns.get(index).getType()))
            .toList());
  }
}
