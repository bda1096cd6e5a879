package io.willow.format.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.text.ColumnProfile.Example;
import io.willow.format.text.CsvDialect.Quoting;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Infers the columns of attached CSV files. Each has its own dialect; all share one notation. */
final class CsvSchemaBuilder implements TextSchemaBuilder {
  private static final int MAX_RECORDED_NAMES = 8;

  private final FileOptions options;
  private final Map<String, DataType> declaredTypes;
  private final Map<String, ColumnProfile> columns = new LinkedHashMap<>();
  private final Set<String> namedColumns = new HashSet<>();
  private final Map<String, String> detectedOptions = new HashMap<>();
  private final BadRecords badRecords;
  private boolean hasSemicolons;
  private boolean hasOtherDelimiters;
  private boolean hasDoubledQuoting;
  private boolean hasDoubledQuote;
  private @Nullable String escapes;
  private List<String> warnings = List.of();

  CsvSchemaBuilder(FileOptions options) {
    this.options = options;
    declaredTypes = options.getColumnTypes();
    badRecords = new BadRecords(options, Schema.of());
  }

  @Override
  public Sample sampleFile(DataFile file, TextFile content, long maxChars) throws IOException {
    CsvDialect dialect;
    CsvHeader header;
    try (TextInput text = content.openText()) {
      CsvSniffer sniffer = new CsvSniffer(text, file, options.withDefaults(detectedOptions));
      dialect = sniffer.detectDialect();
      header = sniffer.getHeader();
      hasDoubledQuoting |= sniffer.provesDoubledQuoting();
      recordQuoting(sniffer);
    }
    recordDialect(dialect, header);
    List<ColumnProfile> profiles = header.names().stream().map(this::getOrAddColumn).toList();
    try (TextInput text = content.openText()) {
      CsvRecords records = dialect.openRecords(text, true);
      if (dialect.hasHeader()) {
        var _ = records.readRecord();
      }
      long rowCount = 0;
      for (CsvRecord record; (record = header.readDataRecord(records)) != null; rowCount++) {
        if (header.checkFieldCount(record, badRecords)) {
          addRecord(file, dialect, record, profiles);
        }
        if (text.getCharCount() > maxChars) {
          return new Sample(text.estimateTotalRecords(rowCount), false);
        }
      }
      return new Sample(rowCount, true);
    }
  }

  /** The start of the writer's other files may have no quote. */
  private void recordQuoting(CsvSniffer sniffer) {
    hasDoubledQuote |= sniffer.hasDoubledQuote();
    if (sniffer.getProvenOptions().get(CsvSniffer.DEFAULT_QUOTING) instanceof String quoting
        && Quoting.parseOption(quoting).escapesQuotes()
        // A file of the same writer may lack the backslash that tells the two kinds apart.
        && !Quoting.BACKSLASH_QUOTES.formatOption().equals(escapes)) {
      escapes = quoting;
    }
    if (escapes != null) {
      detectedOptions.put(
          CsvSniffer.DEFAULT_QUOTING, hasDoubledQuote ? CsvSniffer.MIXED_QUOTING : escapes);
    }
  }

  private void recordDialect(CsvDialect dialect, CsvHeader header) {
    hasOtherDelimiters |= dialect.delimiter() != ';' && header.names().size() > 1;
    hasSemicolons |= dialect.delimiter() == ';';
    header.names().stream()
        .limit(header.requiredCount())
        .forEach(name -> namedColumns.add(HivePartitions.toKey(name)));
    if (!dialect.hasHeader() && header.names().size() > 1) {
      detectedOptions.merge(
          CsvSniffer.DEFAULT_DELIMITER,
          String.valueOf(dialect.delimiter()),
          (known, added) -> known.contains(added) ? known : known + added);
    }
    if (dialect.hasHeader() && !header.names().isEmpty()) {
      detectedOptions.putIfAbsent(
          CsvSniffer.HEADER_NAMES,
          header.names().stream()
              .limit(MAX_RECORDED_NAMES)
              .map(HivePartitions::toKey)
              .collect(Collectors.joining("\n")));
    }
  }

  private void addRecord(
      DataFile file, CsvDialect dialect, CsvRecord record, List<ColumnProfile> profiles) {
    for (int index = 0; index < Math.min(profiles.size(), record.getFieldCount()); index++) {
      String value = record.getField(index);
      if (value.contains("\n")) {
        detectedOptions.put("split", "false");
      }
      if (!value.isEmpty() && !value.equals(dialect.nullText())) {
        profiles.get(index).addValue(new Example(file, record.getStartingLineNumber(), value));
      }
    }
  }

  private ColumnProfile getOrAddColumn(String name) {
    return columns.computeIfAbsent(
        HivePartitions.toKey(name),
        key -> new ColumnProfile(name, declaredTypes.get(key), options));
  }

  @Override
  public Schema buildSchema() {
    // A delimiter at the end of each line adds no column.
    columns
        .entrySet()
        .removeIf(entry -> !namedColumns.contains(entry.getKey()) && entry.getValue().isEmpty());
    List<ColumnProfile.Inference> inferences =
        columns.values().stream()
            .map(column -> column.inferType(hasSemicolons, hasSemicolons && hasOtherDelimiters))
            .toList();
    for (String option : List.of("decimal", "date-order")) {
      decideNotation(option, inferences);
    }
    // Recorded after the last file, which might have proven backslashes.
    if (hasDoubledQuoting) {
      detectedOptions.putIfAbsent(CsvSniffer.DEFAULT_QUOTING, "doubled");
    }
    detectedOptions.put(
        DecimalPadding.PADDED_COLUMNS,
        columns.values().stream().map(ColumnProfile::encodePadding).collect(Collectors.joining()));
    warnings = inferences.stream().flatMap(inference -> inference.warning().stream()).toList();
    List<Field> fields = new ArrayList<>();
    inferences.forEach(inference -> fields.add(inference.field()));
    if (BadRecords.getMode(options) == BadRecords.Mode.PERMISSIVE) {
      fields.add(new Field(BadRecords.getTextColumnName(options), DataType.VARCHAR));
    }
    return new Schema(fields);
  }

  /** Each column has proven its own notation, and they must agree. */
  private void decideNotation(String option, List<ColumnProfile.Inference> inferences) {
    Map<String, String> columnsByValue = new TreeMap<>();
    for (ColumnProfile.Inference inference : inferences) {
      if (inference.options().get(option) instanceof String value) {
        columnsByValue.putIfAbsent(value, inference.field().name());
      }
    }
    if (!columnsByValue.containsKey("comma")) {
      columnsByValue.remove(ColumnProfile.PLAIN_POINT);
    }
    if (columnsByValue.size() > 1) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "The CSV columns %s use different notations; set option %s, or option types=NAME:string"
              .formatted(columnsByValue.values(), option));
    }
    columnsByValue.keySet().forEach(value -> detectedOptions.put(option, value));
  }

  @Override
  public List<String> listWarnings() {
    return warnings;
  }

  @Override
  public Map<String, String> getDetectedOptions() {
    return detectedOptions;
  }
}
