package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.format.text.ColumnProfile.Example;
import io.willow.format.text.ColumnProfile.Hypothesis;
import io.willow.format.text.TextSchemaBuilder.Sample;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import io.willow.plan.FileFormat.Csv;
import io.willow.plan.FileFormat.Notation;
import io.willow.plan.FileFormat.Quoting;
import io.willow.plan.FileFormat.TextEncoding;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Infers the columns of CSV files. Each file has its own dialect; all share one notation. */
public final class CsvSchemaBuilder implements TextSchemaBuilder {
  private final FileOptions options;
  private final Map<String, DataType> declaredTypes;
  private final Map<String, ColumnProfile> columns = new LinkedHashMap<>();
  private boolean hasSemicolons;
  private boolean hasBackslashEscapes;
  private Notation notation = Notation.DEFAULT;

  public CsvSchemaBuilder(FileOptions options) {
    this.options = options;
    declaredTypes = options.getColumnTypes();
  }

  @Override
  public Sample sampleFile(DataFile file, InputFile input, long maxChars) throws IOException {
    TextEncoding encoding = TextInput.detectEncoding(input, file.length(), options);
    Csv format;
    try (TextInput text = new TextInput(input, 0, file.length(), encoding)) {
      format = CsvSniffer.detectFormat(text, encoding, options);
    }
    try (TextInput text = new TextInput(input, 0, file.length(), encoding)) {
      CsvRecords records =
          new CsvRecords(text, format.delimiter(), format.quoting(), format.skippedLines());
      CsvRecord record = records.readRecord();
      CsvHeader header = CsvHeader.of(record, format.hasHeader());
      List<ColumnProfile> profiles = header.names().stream().map(this::getOrAddColumn).toList();
      long rowCount = 0;
      record = format.hasHeader() ? header.readDataRecord(records) : record;
      while (record != null) {

        for (int index = 0; index < profiles.size(); index++) {
          String value = record.getField(index);
          encoding = value.contains("\n") ? encoding.withoutSplitting() : encoding;
          if (!value.isEmpty() && !value.equals(format.nullText())) {
            profiles.get(index).addValue(new Example(file, record.getStartingLineNumber(), value));
          }
        }
        rowCount++;
        record = text.getCharCount() > maxChars ? null : header.readDataRecord(records);
      }
      hasSemicolons |= format.delimiter() == ';';
      hasBackslashEscapes |= format.quoting() == Quoting.BACKSLASH;
      return new Sample(
          format.with(encoding, format.quoting(), notation), text.estimateTotalRecords(rowCount));
    }
  }

  private ColumnProfile getOrAddColumn(String name) {
    return columns.computeIfAbsent(
        HivePartitions.toKey(name), key -> new ColumnProfile(name, declaredTypes.get(key)));
  }

  @Override
  public Schema buildSchema() {
    notation =
        new Notation(
            isEuropean(DataType::isNumeric, "decimal", "point", "comma"),
            isEuropean(type -> !type.isNumeric(), "date-order", "mdy", "dmy"));
    return new Schema(columns.values().stream().map(c -> c.inferField(notation)).toList());
  }

  @Override
  public List<String> listWarnings() {
    return columns.values().stream()
        .flatMap(column -> column.findWarning(notation).stream())
        .toList();
  }

  /** Decides one aspect of the notation, from an option or the columns that it affects. */
  private boolean isEuropean(
      Predicate<DataType> isAffected, String option, String defaultValue, String europeanValue) {
    if (options.has(option)) {
      return options.get(option).orElseThrow().equals(europeanValue);
    }
    boolean needsDefault = false;
    boolean needsEuropean = false;
    Example ambiguity = null;
    for (ColumnProfile column : columns.values()) {
      Hypothesis evidence = column.getEvidence();
      if (evidence != null && isAffected.test(evidence.type)) {
        needsDefault |= evidence.europeanFailures > 0;
        needsEuropean |= evidence.defaultFailures > 0;
        if (evidence.ambiguity != null && !isOrdinaryFraction(evidence.ambiguity)) {
          ambiguity = evidence.ambiguity;
        }
      }
    }
    String remedy =
        "set option %s=%s or %s=%s".formatted(option, defaultValue, option, europeanValue);
    if (needsDefault && needsEuropean) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH, "The CSV columns use different notations; " + remedy);
    }
    if (!needsDefault && !needsEuropean && ambiguity != null) {
      throw new MalformedDataException(
              "'%s' in line %d is ambiguous; %s"
                  .formatted(ambiguity.text(), ambiguity.line(), remedy))
          .toUserError(ambiguity.file());
    }
    return needsEuropean;
  }

  /** 1.234 is only in doubt where semicolons suggest a locale with a decimal comma. */
  private boolean isOrdinaryFraction(Example value) {
    return !hasSemicolons && value.text().matches("-?\\d+\\.\\d+([eE].*)?");
  }

  @Override
  public FileFormat completeFormat(FileFormat.Text format) {
    Csv csv = (Csv) format;
    // The samples of a writer's other files may have no quote.
    return csv.with(
        csv.encoding(),
        hasBackslashEscapes && csv.quoting() == Quoting.ASSUMED_DOUBLED
            ? Quoting.BACKSLASH
            : csv.quoting(),
        notation);
  }
}
