package io.willow.format.text;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.columnar.DataType;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.plan.FileFormat.Csv;
import io.willow.plan.FileFormat.Notation;
import io.willow.plan.FileFormat.Quoting;
import io.willow.plan.FileFormat.TextEncoding;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.io.IOUtils;

/** Detects the delimiter of a CSV file, and the line at which its table starts. */
final class CsvSniffer {
  private static final int SAMPLE_CHARS = 128 << 10;
  private static final int SAMPLE_RECORDS = 200;

  /** Few records show how quotes are escaped. */
  private static final int MAX_QUOTED_SAMPLE_RECORDS = 5_000;

  /** Hive's text tables have no header and no quotes, and write NULL as {@code \N}. */
  private static final char HIVE_DELIMITER = '\1';

  /** In order of preference: commas occur inside the values of the other dialects. */
  private static final String DELIMITERS = HIVE_DELIMITER + "\t;,|";

  /** The start of a file under one dialect; {@code width} is its most frequent field count. */
  private record Candidate(
      char delimiter, Quoting quoting, List<CsvRecord> records, int width, boolean isMalformed) {
    /** Returns the index of the first record that is not a title or a note above the table. */
    int findTableStart() {
      for (int index = 0; index < records.size(); index++) {
        List<String> fields = records.get(index).getFields();
        long usedCount = fields.stream().filter(field -> !field.isEmpty()).count();
        // pandas leaves the name of its index column empty.
        boolean isIndexHeader = width == 2 && fields.getFirst().isEmpty();
        if (2 * usedCount > width || isIndexHeader) {
          return index;
        }
      }
      return 0;
    }

    long countRegularRecords() {
      return width == 1 ? 0 : records.stream().filter(r -> r.getFieldCount() == width).count();
    }
  }

  private CsvSniffer() {}

  static Csv detectFormat(Reader input, TextEncoding encoding, FileOptions options)
      throws IOException {
    char[] buffer = new char[SAMPLE_CHARS];
    String sample = new String(buffer, 0, IOUtils.read(input, buffer));
    int skippedLines = options.get("skip-lines").map(Integer::valueOf).orElse(0);
    Candidate best =
        options
            .get("delimiter")
            .map(delimiter -> delimiter.equals("tab") ? "\t" : delimiter)
            .orElse(DELIMITERS)
            .chars()
            .mapToObj(
                delimiter ->
                    options
                        .get("quoting")
                        .map(
                            name ->
                                parseSample(
                                    sample,
                                    (char) delimiter,
                                    Quoting.valueOf(name.toUpperCase(Locale.ROOT)),
                                    skippedLines))
                        .orElseGet(() -> detectQuoting(sample, (char) delimiter, skippedLines)))
            .max(
                Comparator.comparingLong(Candidate::countRegularRecords)
                    .thenComparing(candidate -> candidate.width == 1 && candidate.delimiter == ','))
            .orElseThrow();
    boolean isHive = best.delimiter == HIVE_DELIMITER && !options.has("delimiter");
    boolean hasHeader = options.get("header").map(Boolean::valueOf).orElse(!isHive);
    String nullText = options.get("null").orElse(isHive ? "\\N" : "");
    int preambleLines = skippedLines;
    if (hasHeader && !best.records.isEmpty()) {
      CsvRecord header = best.records.get(options.has("skip-lines") ? 0 : best.findTableStart());
      preambleLines = (int) header.getStartingLineNumber() - 1;
      if (!options.has("header")) {
        checkLooksLikeHeader(header);
      }
    }
    // Only the first split skips lines, so it must contain the start of the table.
    return new Csv(
        best.records.isEmpty() ? encoding.withoutSplitting() : encoding,
        best.delimiter,
        isHive && !options.has("quoting") ? Quoting.NONE : best.quoting,
        preambleLines,
        hasHeader,
        nullText,
        Notation.DEFAULT);
  }

  /** Departs from RFC 4180 only if the sample violates it. */
  private static Candidate detectQuoting(String sample, char delimiter, int skippedLines) {
    Candidate standard = parseSample(sample, delimiter, Quoting.DOUBLED, skippedLines);
    if (standard.isMalformed) {
      // A sample that is cut inside quotes lacks one record.
      int minRecordCount = standard.records.size() + (sample.length() == SAMPLE_CHARS ? 2 : 1);
      Candidate escaped = parseSample(sample, delimiter, Quoting.BACKSLASH, skippedLines);
      if (escaped.records.size() >= minRecordCount) {
        return escaped;
      }

      Candidate unquoted = parseSample(sample, delimiter, Quoting.NONE, skippedLines);
      if (Character.isISOControl(delimiter)
          && !sample.startsWith("\"")
          && unquoted.countRegularRecords() >= minRecordCount) {
        return unquoted;
      }
    }
    return new Candidate(
        delimiter, Quoting.ASSUMED_DOUBLED, standard.records, standard.width, standard.isMalformed);
  }

  private static Candidate parseSample(
      String sample, char delimiter, Quoting quoting, int skippedLines) {
    List<CsvRecord> records = new ArrayList<>();
    CsvRecords parser = new CsvRecords(new StringReader(sample), delimiter, quoting, skippedLines);
    int maxRecordCount =
        sample.indexOf(delimiter) >= 0 && sample.contains("\"")
            ? MAX_QUOTED_SAMPLE_RECORDS
            : SAMPLE_RECORDS;
    boolean isMalformed = false;
    try {
      for (CsvRecord record = parser.readRecord();
          record != null && records.size() < maxRecordCount;
          record = parser.readRecord()) {
        records.add(record);
      }
    } catch (MalformedDataException _) {
      // The dialect is wrong or the sample ends inside quotes; the records so far are the score.
      isMalformed = true;
    }
    int width =
        records.stream()
            .collect(groupingBy(CsvRecord::getFieldCount, counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .orElse(1);
    return new Candidate(delimiter, quoting, records, width, isMalformed);
  }

  private static void checkLooksLikeHeader(CsvRecord header) {
    for (String name : header.getFields()) {
      if (TextValues.tryParse(DataType.DOUBLE, name, Notation.DEFAULT) != null
          || TextValues.tryParse(DataType.TIMESTAMP, name, Notation.DEFAULT) != null) {
        throw new MalformedDataException(
            "line %d may be a header or data, because it has %s; set option header=true or header=false"
                .formatted(header.getStartingLineNumber(), RecordReader.abbreviate(name)));
      }
    }
  }
}
