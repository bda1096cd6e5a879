package io.willow.format.text;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;

/** Finds the dialect that the files of an attached CSV table prove, for its ambiguous files. */
public final class CsvTableDialect {
  private static final int CONCURRENT_FILE_COUNT = 8;
  private static final int MAX_CACHED_FILE_COUNT = 1024;

  private record FileKey(DataFile file, FileOptions options) {}

  private final FileOpener opener;
  private final Cache<FileKey, Map<String, String>> provenOptions =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  public CsvTableDialect(FileOpener opener) {
    this.opener = opener;
  }

  /** Returns whether {@link #addProvenOptions} may resolve {@code failure} of an inference. */
  public static boolean isAmbiguity(WillowException failure) {
    return failure.getCause() instanceof AmbiguousDialectException;
  }

  /** Returns whether the stored {@code options} are from a release that guessed at ambiguities. */
  public static boolean isFromEarlierRelease(FileOptions options) {
    return !options.isSparkDialect()
        && options.getFormat().equals("csv")
        && !options.has(DecimalPadding.PADDED_COLUMNS);
  }

  /** Marks {@code options} as those of a table to which such a release gave {@code dataColumns}. */
  public static FileOptions markEarlierRelease(FileOptions options, Schema dataColumns) {
    int fieldCount = options.removeCorruptColumn(dataColumns).size();
    return options.withDefaults(
        Map.of(CsvSniffer.EARLIER_FIELD_COUNT, Integer.toString(fieldCount)));
  }

  /** Adds each delimiter that one of {@code files} proves, and the quoting if they agree on it. */
  public FileOptions addProvenOptions(List<DataFile> files, FileOptions options) {
    // An earlier release's guess is no proof.
    FileOptions given = options.without(CsvSniffer.EARLIER_FIELD_COUNT);
    List<Map<String, String>> proofs =
        files.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_FILE_COUNT, file -> getProvenOptions(new FileKey(file, given))))
            .toList();
    Map<String, String> defaults = new HashMap<>();
    List<String> delimiters = listValues(proofs, CsvSniffer.DEFAULT_DELIMITER);
    if (!delimiters.isEmpty()) {
      defaults.put(CsvSniffer.DEFAULT_DELIMITER, String.join("", delimiters));
    }
    List<String> quotings = listValues(proofs, CsvSniffer.DEFAULT_QUOTING);
    // An earlier release read backslashes as escapes only if it recorded that in the options.
    if (options.has(CsvSniffer.EARLIER_FIELD_COUNT)
        ? quotings.equals(List.of("doubled"))
        : quotings.size() == 1) {
      defaults.put(CsvSniffer.DEFAULT_QUOTING, quotings.getFirst());
    }
    return options.withDefaults(defaults);
  }

  private static List<String> listValues(List<Map<String, String>> proofs, String option) {
    return proofs.stream()
        .map(proof -> proof.get(option))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private Map<String, String> getProvenOptions(FileKey key) {
    Map<String, String> proven = provenOptions.getIfPresent(key);
    if (proven != null) {
      return proven;
    }
    try (InputFile input =
            BufferedInputFile.readRange(opener, key.file, 0, TextSampler.EXTRA_PREFETCH_BYTES);
        TextInput text = new TextFile(key.file, input, key.options).openText()) {
      proven = new CsvSniffer(text, key.file, key.options).getProvenOptions();
    } catch (MalformedDataException _) {
      proven = Map.of();
    } catch (WillowException _) {
      // A missing or unreadable file fails only the queries that read it.
      return Map.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    provenOptions.put(key, proven);
    return proven;
  }
}
