package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.InferredSchema;
import io.willow.format.MalformedDataException;
import io.willow.format.text.TextSchemaBuilder.Sample;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Infers the schema of text files from their first records. */
public final class TextSampler {
  /** The text that is sampled from all files together. Inference is far faster for JSON. */
  private static final long CSV_SAMPLE_CHARS = 4 << 20;

  private static final long JSON_SAMPLE_CHARS = 16 << 20;
  private static final long MIN_FILE_SAMPLE_CHARS = 48 << 10;

  /** Covers the parsers' buffers and the detection of a dialect. */
  static final int EXTRA_PREFETCH_BYTES = 192 << 10;

  private TextSampler() {}

  public static long getDefaultSampleChars(FileOptions options) {
    return options.getFormat().equals("json") ? JSON_SAMPLE_CHARS : CSV_SAMPLE_CHARS;
  }

  /**
   * Samples about {@code totalChars} of {@code files}, and a minimum of each.
   *
   * @param hasAllFiles whether the table has no other files
   */
  public static InferredSchema inferSchema(
      FileOpener opener,
      List<DataFile> files,
      boolean hasAllFiles,
      FileOptions options,
      long totalChars) {
    TextSchemaBuilder builder = createBuilder(options);
    long fileChars = Math.max(MIN_FILE_SAMPLE_CHARS, totalChars / Math.max(1, files.size()));
    long maxChars = options.has("sample") ? Long.MAX_VALUE : fileChars;
    List<Sample> samples =
        ConcurrentIo.map(
                files.stream(),
                file ->
                    Map.entry(
                        file,
                        BufferedInputFile.readRange(
                            opener, file, 0, (int) fileChars + EXTRA_PREFETCH_BYTES)))
            .map(entry -> sampleFile(builder, entry.getKey(), entry.getValue(), options, maxChars))
            .toList();
    Schema schema = builder.buildSchema();
    Map<String, String> detected = new HashMap<>(builder.getDetectedOptions());
    boolean isExact =
        (hasAllFiles && samples.stream().allMatch(Sample::isComplete))
            || (options.isSparkDialect()
                && !options.getFormat().equals("json")
                && !options.getFlag("inferschema", false));
    if (!isExact) {
      // Spark infers from all records, so a value that does not fit must not become NULL.
      detected.put("mode", "FAILFAST");
      detected.put(JsonRecordReader.REJECTS_UNKNOWN_KEYS, "true");
    }
    long rowCount = samples.stream().mapToLong(Sample::estimatedRowCount).sum();
    return new InferredSchema(
        schema, options.withDefaults(detected), rowCount, builder.listWarnings());
  }

  private static TextSchemaBuilder createBuilder(FileOptions options) {
    return switch (options.getFormat()) {
      case "json" -> new JsonSchemaBuilder(options);
      case "csv" ->
          options.isSparkDialect()
              ? new DeclaredCsvSchemaBuilder(options)
              : new CsvSchemaBuilder(options);
      default -> new LineSchemaBuilder();
    };
  }

  private static Sample sampleFile(
      TextSchemaBuilder builder,
      DataFile file,
      InputFile input,
      FileOptions options,
      long maxChars) {
    try (input) {
      return builder.sampleFile(file, new TextFile(file, input, options), maxChars);
    } catch (MalformedDataException e) {
      throw e.toUserError(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Spark's format {@code text} has one column with each line. */
  private static final class LineSchemaBuilder implements TextSchemaBuilder {
    @Override
    public Sample sampleFile(DataFile file, TextFile content, long maxChars) throws IOException {
      try (TextInput text = content.openText()) {
        LineReader lines = new LineReader(text);
        boolean hasLine = true;
        while (hasLine && text.getCharCount() <= maxChars) {
          hasLine = lines.readLine() != null;
        }
        return new Sample(text.estimateTotalRecords(lines.getLineNumber()), true);
      }
    }

    @Override
    public Schema buildSchema() {
      return Schema.of(new Field("value", DataType.VARCHAR));
    }
  }
}
