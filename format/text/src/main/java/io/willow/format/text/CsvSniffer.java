package io.willow.format.text;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.format.text.CsvDialect.Quoting;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Detects the dialect of an attached CSV file from its start, and refuses to guess. */
final class CsvSniffer {
  /** An option with the quoting of files whose start has no escaped quote. */
  static final String DEFAULT_QUOTING = "default-quoting";

  /** The value of {@link #DEFAULT_QUOTING} for a table whose files prove different quotings. */
  static final String MIXED_QUOTING = "mixed";

  /** An option with the delimiters for files without a header in which two are equally regular. */
  static final String DEFAULT_DELIMITER = "default-delimiter";

  /** An option of a table that an earlier release attached, with its number of fields. */
  static final String EARLIER_FIELD_COUNT = "earlier-field-count";

  /** An option with names from the table's first header, on a line each. */
  static final String HEADER_NAMES = "header-names";

  private static final int SAMPLE_CHARS = 128 << 10;
  private static final int SAMPLE_RECORDS = 200;

  /** More skipped lines than these, each half as wide as the header, may be rows. */
  private static final int MAX_WIDE_TITLES = 3;

  /** Few records show how quotes are escaped. */
  private static final int MAX_QUOTED_SAMPLE_RECORDS = 5_000;

  /** Hive's text tables have no header and no quotes, and write NULL as {@code \N}. */
  private static final char HIVE_DELIMITER = '\1';

  /** In order of preference: commas occur inside the values of the other dialects. */
  private static final String DELIMITERS = HIVE_DELIMITER + "\t;,|";

  private static final Pattern NON_DECIMAL_COMMA = Pattern.compile("(?<!\\d),|,(?!\\d)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d[\\d.,]*");
  private static final Pattern SPARK_FILE_NAME = Pattern.compile("/part-\\d{5,}[^/]*$");

  /** The start of a file under one dialect; {@code width} is its most frequent field count. */
  private record Candidate(
      char delimiter, Quoting quoting, List<CsvRecord> records, int width, boolean isMalformed) {
    /** Returns the index of the first record that is not a title or a note above the table. */
    int findTableStart() {
      for (int index = 0; index < records.size(); index++) {
        List<String> fields = records.get(index).getFields();
        long usedCount = countFilledFields(records.get(index));
        // pandas leaves the name of its index column empty.
        boolean isIndexHeader =
            fields.getFirst().isEmpty()
                && (width == 2
                    || (width == 3
                        && records.stream().allMatch(row -> CsvRecords.countUsedFields(row) <= 2)));
        if (2 * usedCount > width || isIndexHeader) {
          return index;
        }
      }
      return 0;
    }

    Stream<String> streamFields() {
      return records.stream().flatMap(record -> record.getFields().stream());
    }

    long countQuotes() {
      return streamFields()
          .flatMapToInt(String::chars)
          .filter(character -> character == '"')
          .count();
    }

    long countNumbers() {
      return streamFields().filter(NUMBER.asMatchPredicate()).count();
    }

    long countRegularRecords() {
      return width == 1 ? 0 : records.stream().filter(r -> r.getFieldCount() == width).count();
    }
  }

  private final FileOptions options;
  private final Candidate best;
  private final boolean isHive;
  private final boolean hasQuotedLoneBackslash;
  private final boolean mayEscapeWithBackslashes;
  private final boolean followsDoubledQuoting;
  private final boolean followsEscapes;

  /** How this file has its backslashes, if it escapes its quotes. */
  private final Quoting escapes;

  private final boolean hasHeader;

  /** The records from the header on. */
  private final List<CsvRecord> table;

  CsvSniffer(Reader input, DataFile file, FileOptions options) throws IOException {
    this.options = options;
    StringWriter start = new StringWriter();
    IOUtils.copyLarge(input, start, 0, SAMPLE_CHARS);
    String sample = start.toString();
    List<Candidate> candidates =
        options
            .get("delimiter")
            .map(delimiter -> delimiter.equals("tab") ? "\t" : delimiter)
            .orElse(DELIMITERS)
            .chars()
            .filter(
                delimiter ->
                    delimiter == ',' || options.has("delimiter") || sample.indexOf(delimiter) >= 0)
            .mapToObj(delimiter -> parseCandidate(sample, (char) delimiter))
            .toList();
    Candidate preferred =
        candidates.stream()
            .max(
                Comparator.comparingLong(Candidate::countRegularRecords)
                    .thenComparing(candidate -> candidate.width == 1 && candidate.delimiter == ','))
            .orElseThrow();
    best = options.getFlag("header", true) ? preferred : resolveTie(sample, preferred, candidates);
    hasQuotedLoneBackslash = hasQuotedLoneBackslash(sample);
    mayEscapeWithBackslashes =
        !hasQuotedLoneBackslash || sample.contains("\\\"") || sample.length() == SAMPLE_CHARS;
    boolean isSparkFile = SPARK_FILE_NAME.matcher(file.location()).find();
    // Spark escapes with backslashes, and ends its lines with LF rather than RFC 4180's CRLF.
    followsDoubledQuoting =
        !isSparkFile
            && (hasDefaultQuoting("doubled")
                || (options.has(EARLIER_FIELD_COUNT) && endsFirstLineWithCrlf(sample)));
    followsEscapes =
        hasDefaultQuoting(Quoting.BACKSLASH.formatOption())
            || hasDefaultQuoting(Quoting.BACKSLASH_QUOTES.formatOption())
            || (isSparkFile && hasDefaultQuoting(MIXED_QUOTING));
    isHive = best.delimiter == HIVE_DELIMITER && !options.has("delimiter");
    hasHeader = options.getFlag("header", !isHive);
    escapes = detectEscapes(sample, isSparkFile);
    int titleCount = hasHeader && !options.has("skip-lines") ? best.findTableStart() : 0;
    table = best.records.subList(titleCount, best.records.size());
  }

  private Quoting detectEscapes(String sample, boolean isSparkFile) {
    if (best.quoting == Quoting.BACKSLASH_QUOTES
        || BackslashEvidence.hasUnescapedBackslash(sample)) {
      return Quoting.BACKSLASH_QUOTES;
    }
    if (isSparkFile) {
      return Quoting.BACKSLASH;
    }
    if (hasDefaultQuoting(Quoting.BACKSLASH_QUOTES.formatOption())) {
      return hasHeader == BackslashEvidence.isQuotedAsByR(sample, best.delimiter)
          ? Quoting.BACKSLASH_QUOTES
          : Quoting.UNKNOWN_BACKSLASH;
    }
    return hasHeader && BackslashEvidence.isQuotedAsByR(sample, best.delimiter)
        ? Quoting.UNKNOWN_BACKSLASH
        : Quoting.BACKSLASH;
  }

  private boolean hasDefaultQuoting(String value) {
    return options.get(DEFAULT_QUOTING).orElse("").equals(value);
  }

  /**
   * Without a header, a character that each row has once in a value is as regular as the delimiter.
   */
  private Candidate resolveTie(String sample, Candidate preferred, List<Candidate> candidates) {
    if (preferred.width == 1 || Character.isISOControl(preferred.delimiter)) {
      return preferred;
    }
    boolean hasDecimalCommas =
        preferred.delimiter == ';'
            && preferred.streamFields().noneMatch(NON_DECIMAL_COMMA.asPredicate());
    // A wrong delimiter leaves the enclosing quotes in its fields.
    List<Candidate> tied =
        candidates.stream()
            .filter(other -> other.countRegularRecords() == preferred.countRegularRecords())
            .filter(other -> other.delimiter != ',' || !hasDecimalCommas)
            .collect(groupingBy(Candidate::countQuotes, TreeMap::new, toList()))
            .firstEntry()
            .getValue();
    String tableDelimiters = options.get(DEFAULT_DELIMITER).orElse("");
    List<Candidate> proven =
        tied.stream()
            .filter(other -> tied.size() == 1 || tableDelimiters.indexOf(other.delimiter) >= 0)
            .toList();
    if (proven.size() == 1) {
      if (options.has(EARLIER_FIELD_COUNT) && proven.getFirst().delimiter != preferred.delimiter) {
        // Only the file itself overrules the earlier release, and only within the stored columns.
        if (tied.size() > 1 || !hasEarlierFieldCount(proven.getFirst())) {
          throw newDelimiterError(preferred, proven.getFirst());
        }
      }
      return proven.getFirst();
    }
    // Earlier releases took the preferred delimiter, and their tables keep it if it fits best.
    if (hasEarlierFieldCount(preferred)
        && tied.stream()
            .allMatch(
                other ->
                    other.delimiter == preferred.delimiter
                        || fitsBetter(sample, preferred, other))) {
      return preferred;
    }
    throw newDelimiterError(tied.getFirst(), tied.getLast());
  }

  private boolean hasEarlierFieldCount(Candidate candidate) {
    return options.get(EARLIER_FIELD_COUNT).orElse("").equals(Integer.toString(candidate.width));
  }

  private static AmbiguousDialectException newDelimiterError(Candidate first, Candidate second) {
    return new AmbiguousDialectException(
        "the fields may be separated by '%c' or by '%c'; set option delimiter"
            .formatted(first.delimiter, second.delimiter));
  }

  /** Punctuation is followed by a space, and a wrong delimiter joins numbers to other values. */
  private static boolean fitsBetter(String sample, Candidate first, Candidate second) {
    boolean isSecondPunctuation = isPunctuation(sample, second.delimiter);
    return isPunctuation(sample, first.delimiter) == isSecondPunctuation
        ? first.width >= second.width && first.countNumbers() > second.countNumbers()
        : isSecondPunctuation;
  }

  private static boolean isPunctuation(String sample, char character) {
    return IntStream.range(1, sample.length())
        .noneMatch(index -> sample.charAt(index - 1) == character && sample.charAt(index) != ' ');
  }

  private static boolean endsFirstLineWithCrlf(String sample) {
    return sample.startsWith("\r\n", sample.indexOf('\n') - 1);
  }

  /** Returns what this file proves about the dialect of its table. */
  Map<String, String> getProvenOptions() {
    Map<String, String> proven = new HashMap<>();
    if (!hasHeader && best.width > 1) {
      proven.put(DEFAULT_DELIMITER, String.valueOf(best.delimiter));
    }
    if (best.quoting.escapesQuotes()) {
      proven.put(DEFAULT_QUOTING, best.quoting.formatOption());
    } else if (provesDoubledQuoting()) {
      proven.put(DEFAULT_QUOTING, "doubled");
    }
    return proven;
  }

  /** Unlike a lone backslash, a doubled quote rules out that a later quote is escaped. */
  boolean hasDoubledQuote() {
    return provesDoubledQuoting() && best.countQuotes() > 0;
  }

  boolean provesDoubledQuoting() {
    return best.quoting == Quoting.ASSUMED_DOUBLED
        && !best.isMalformed
        && (best.countQuotes() > 0 || hasQuotedLoneBackslash);
  }

  private int getDeclaredSkippedLines() {
    return options.get("skip-lines").map(Integer::valueOf).orElse(0);
  }

  private Candidate parseCandidate(String sample, char delimiter) {
    return options
        .get("quoting")
        .map(Quoting::parseOption)
        .map(quoting -> parseSample(sample, delimiter, quoting, getDeclaredSkippedLines()))
        .orElseGet(() -> detectQuoting(sample, delimiter, getDeclaredSkippedLines()));
  }

  CsvDialect detectDialect() {
    int skippedLines = getDeclaredSkippedLines();
    if (hasHeader && !table.isEmpty()) {
      skippedLines = (int) table.getFirst().getStartingLineNumber() - 1;
      checkHeader();
    }
    Quoting quoting = best.quoting;
    if (isHive && !options.has("quoting")) {
      quoting = Quoting.NONE;
    } else if (quoting.escapesQuotes() && !options.has("quoting")) {
      quoting = escapes;
    } else if (quoting == Quoting.ASSUMED_DOUBLED
        // A quote in a value shows that this file doubles its quotes.
        && best.countQuotes() == 0) {
      if (mayEscapeWithBackslashes && followsEscapes) {
        quoting = escapes;
      } else if (!hasQuotedLoneBackslash && !followsDoubledQuoting) {
        quoting = Quoting.UNKNOWN;
      }
    }
    return new CsvDialect(
        best.delimiter,
        quoting,
        skippedLines,
        hasHeader,
        options.get("null").orElse(isHive ? "\\N" : ""));
  }

  CsvHeader getHeader() {
    return CsvHeader.of(table, hasHeader, options);
  }

  private void checkHeader() {
    CsvRecord header = table.getFirst();
    List<String> names = getHeader().names().stream().map(HivePartitions::toKey).toList();
    List<String> knownNames = options.get(HEADER_NAMES).orElse("").lines().toList();
    int titleCount = best.records.size() - table.size();
    checkTitles(best.records.subList(0, titleCount), header);
    if (names.containsAll(knownNames) && !knownNames.isEmpty()) {
      return;
    }
    HeaderEvidence evidence = HeaderEvidence.of(table);
    long line = header.getStartingLineNumber();
    if (!options.has("header") && evidence instanceof HeaderEvidence.Doubtful doubt) {
      throw newHeaderError(line, "it has " + RecordReader.abbreviate(doubt.field()));
    }
    if (evidence instanceof HeaderEvidence.Proven) {
      return;
    }
    // Only a header that reads like none of the data, or an empty line, sets titles apart.
    if (titleCount > 0 && best.records.get(titleCount - 1).getStartingLineNumber() == line - 1) {
      throw new MalformedDataException(
          ("line %d may be a title above the header, or the header itself; set option"
                  + " skip-lines=%d or skip-lines=0, and option delimiter")
              .formatted(line - 1, line - 1));
    }
    if (!options.has("header") && !knownNames.isEmpty()) {
      if (2 * knownNames.stream().filter(names::contains).count() <= knownNames.size()) {
        throw newHeaderError(line, "other files start with " + knownNames);
      }
    }
  }

  /** A note beside a table makes its row the first that fills most of the sheet's width. */
  private static void checkTitles(List<CsvRecord> titles, CsvRecord header) {
    long nameCount = countFilledFields(header);
    long similarCount =
        titles.stream().filter(title -> 2 * countFilledFields(title) >= nameCount).count();
    if (similarCount > MAX_WIDE_TITLES
        || titles.stream()
            .anyMatch(
                title ->
                    2 * countFilledFields(title) > nameCount && countFilledFields(title) > 1)) {
      long line = header.getStartingLineNumber();
      throw new MalformedDataException(
          "the lines above line %d may be titles or rows; set option skip-lines=%d or skip-lines=0"
              .formatted(line, line - 1));
    }
  }

  /** A writer that escapes with backslashes doubles each one inside quotes. */
  private static boolean hasQuotedLoneBackslash(String sample) {
    // The sample may end between the two.
    String[] parts = sample.replace("\\\\", "").replaceFirst("\\\\\\z", "").split("\"", -1);
    return IntStream.range(0, parts.length)
        .anyMatch(index -> index % 2 == 1 && parts[index].contains("\\"));
  }

  private static long countFilledFields(CsvRecord record) {
    return record.getFields().stream().filter(field -> !field.isEmpty()).count();
  }

  private static MalformedDataException newHeaderError(long line, String reason) {
    return new MalformedDataException(
        "line %d may be a header or data, because %s; set option header=true or header=false"
            .formatted(line, reason));
  }

  /** Departs from RFC 4180 only if the sample violates it. */
  private static Candidate detectQuoting(String sample, char delimiter, int skippedLines) {
    Candidate standard = parseSample(sample, delimiter, Quoting.DOUBLED, skippedLines);
    if (standard.isMalformed) {
      // A sample that is cut inside quotes lacks one record.
      int minRecordCount = standard.records.size() + (sample.length() == SAMPLE_CHARS ? 2 : 1);
      Quoting quoting =
          BackslashEvidence.hasUnescapedBackslash(sample)
              ? Quoting.BACKSLASH_QUOTES
              : Quoting.BACKSLASH;
      Candidate escaped = parseSample(sample, delimiter, quoting, skippedLines);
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
    if (sample.length() == SAMPLE_CHARS
        && !isMalformed
        && records.size() > 2
        && records.size() < maxRecordCount) {
      // The sample ends inside this record.
      records.removeLast();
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
}
